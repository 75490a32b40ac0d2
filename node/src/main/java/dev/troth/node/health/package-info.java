/** Moves leadership away from a replica that is slow, or is about to stop. */
package dev.troth.node.health;
