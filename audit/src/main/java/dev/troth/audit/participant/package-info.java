/** Exports and verifies what one participant and a round's home have certified to each other. */
package dev.troth.audit.participant;
