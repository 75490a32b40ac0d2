/** Exports one round's log with its proofs, and verifies it offline. */
package dev.troth.audit.bundle;
