/** The escrow actors, one per resource: capacity over time, holds, locks, commitments and effects. */
package dev.troth.core.escrow;
