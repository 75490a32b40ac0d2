/** Copies the state store from one replica to another that is empty or far behind, and verifies the copy. */
package dev.troth.node.transfer;
