/** The stored form of the events of a block, and the Merkle tree that certifies them. */
package dev.troth.ledger.event;
