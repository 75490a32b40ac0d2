/** What an owner holds of its resources. */
package dev.troth.core.owner.resource;
