/**
 * The replicated log of blocks: MicroRaft with a write-ahead log, a transport and a recovery protocol. Unless a class
 * says otherwise, it is confined to the log's executor.
 */
package dev.troth.node.replication;
