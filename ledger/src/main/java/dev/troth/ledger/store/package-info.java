/** Stores of immutable objects outside a replica's data directory. */
package dev.troth.ledger.store;
