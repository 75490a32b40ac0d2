/** Certified streams between organizations: the sender's batches, the receiver's cursors, and receipts. */
package dev.troth.ledger.stream;
