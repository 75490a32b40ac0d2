package dev.troth.node.replication;

/**
 * What the members that have answered hold, while a replica waits with a lost disk.
 *
 * @param lastHeight the last height in any log or archive
 * @param certifiedHeight the last height with which any member has started that is known to be certified
 * @param mayLackBlocks whether a majority of the voters is silent or has lost its disk
 */
public record RemainingHistory(long lastHeight, long certifiedHeight, boolean mayLackBlocks) {}
