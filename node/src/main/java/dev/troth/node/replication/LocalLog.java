package dev.troth.node.replication;

/** One replica's copy of the log. */
record LocalLog(
        LogOptions options,
        LogStore store,
        MembershipStore membership,
        CommittedBlocks blocks,
        FailureLatch failures) {}
