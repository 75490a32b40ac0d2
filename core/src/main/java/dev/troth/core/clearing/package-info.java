/** Decides which pledges of a round hold together, and which of them a capped round calls. */
package dev.troth.core.clearing;
