/** The state store of a real process: RocksDB, and the index files of its packed keys. */
package dev.troth.node.store;
