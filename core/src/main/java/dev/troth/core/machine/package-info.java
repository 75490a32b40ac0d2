/** The deterministic state machine of one organization, which runs all of its actors over a sequence of blocks. */
package dev.troth.core.machine;
