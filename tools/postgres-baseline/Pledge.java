/** A planned pledge, and its reply. Its id is its index in the workload. */
final class Pledge {
    enum Status {
        PENDING,
        ACKNOWLEDGED,
        NO_CAPACITY,
        LATE
    }

    int id;
    int organizationId;
    int resourceId;
    int kw;
    Round round;
    long sendNanos;
    long replyNanos;
    Status status = Status.PENDING;
}
