package dev.troth.node.replication;

/** The last report to {@link ReplicatedLog#setExecutionStatus}. */
record ExecutionStatus(long certifiedHeight, boolean fit) {
    static final ExecutionStatus UNREPORTED = new ExecutionStatus(Long.MAX_VALUE, true);
}
