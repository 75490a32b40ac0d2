/** Detects silent and slow replicas inside one organization. Its verdicts affect latency, and never safety. */
package dev.troth.node.health;
