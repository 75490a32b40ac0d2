/** Synthetic work that makes the JIT compiler optimize a new process before its first burst. */
package dev.troth.node.warmup;
