/** Writes Protocol Buffers fields without building messages. */
package dev.troth.core.wire;
