/** Detects stalls, and decides whether a replica may serve clients and lead. */
package dev.troth.node.replica.health;
