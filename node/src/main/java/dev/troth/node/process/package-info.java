/** The {@code Environment} of a real process: threads, Netty with mutual TLS, local files and RocksDB. */
package dev.troth.node.process;
