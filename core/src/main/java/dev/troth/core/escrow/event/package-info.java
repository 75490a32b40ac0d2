/** The frequent events of a resource, as records that cost less than generated messages. */
package dev.troth.core.escrow.event;
