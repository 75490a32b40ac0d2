/** The certified log's building blocks. {@code docs/formats.md} specifies every byte that they hash, sign or store. */
package dev.troth.ledger;
