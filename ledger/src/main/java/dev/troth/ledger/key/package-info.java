/** Ed25519 keys, key epochs and majority certificates. */
package dev.troth.ledger.key;
