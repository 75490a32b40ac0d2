package dev.troth.node.replication;

import dev.troth.proto.KeySet;

/**
 * What the members that have answered hold, while a replica is recovering.
 *
 * @param lastHeight the last height in any log or archive
 * @param certifiedHeight the last height with which any member has started that is known to be certified
 * @param keySet the latest that any of them knows
 * @param hasKeptDisk whether this replica started with its log, which may be that of a snapshot
 * @param hasMajority whether a majority of the voters has answered, including this replica
 * @param mayLackBlocks whether a majority of the voters is silent or has lost its disk
 */
public record RemainingHistory(
        long lastHeight,
        long certifiedHeight,
        KeySet keySet,
        boolean hasKeptDisk,
        boolean hasMajority,
        boolean mayLackBlocks) {}
