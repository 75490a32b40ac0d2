/** The pooled grants of rules version 6 at the owner of a resource: their counters, their allocation and their reports. */
package dev.troth.core.owner.grant;
