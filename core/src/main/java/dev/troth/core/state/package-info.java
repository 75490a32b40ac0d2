/** The layout of the state machine's rows, and the collections that keep memory consistent with the store. */
package dev.troth.core.state;
