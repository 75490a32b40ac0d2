/** Domain-separated SHA-256, salted leaves and Merkle trees. */
package dev.troth.ledger.hash;
