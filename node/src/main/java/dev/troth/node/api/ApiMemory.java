package dev.troth.node.api;

import java.util.List;

/**
 * The pools that bound the API's memory. A call is charged to its token in one of them from its first byte until its
 * response has left the process. They are separate so that a token that fills one still gets its refusals through the
 * others. Thread-safe.
 */
public final class ApiMemory {
    /** The part of the request pool that reads leave free, so that they cannot crowd out pledges. */
    static final long COMMAND_RESERVE_BYTES = 32 << 20;

    /** The part of the connection pool that connections without a valid token leave free. */
    private static final long AUTHENTICATED_RESERVE_BYTES = 48 << 20;

    private static final long LARGE_RESPONSE_CAPACITY_BYTES = 128 << 20;

    /** The sum of the pools other than that of long polls. */
    private static final double TOTAL_CAPACITY_BYTES = 480 << 20;

    /** Of each of the two pools that idle clients use. */
    private static final long CLIENT_CAPACITY_BYTES = 96 << 20;

    private static final double MAX_CLIENT_GROWTH = 4;

    private volatile double usableFraction = 1;
    private volatile double clientFraction = 1;

    private final AdmissionControl bodies = createPool("partial request bodies", 64 << 20);
    private final AdmissionControl requests = createPool("requests in flight", 128 << 20);
    private final AdmissionControl smallResponses = createPool("unread small responses", 64 << 20);
    private final AdmissionControl largeResponses = createPool("unread responses", LARGE_RESPONSE_CAPACITY_BYTES);
    private final AdmissionControl polls =
            new AdmissionControl("long polls", CLIENT_CAPACITY_BYTES, () -> clientFraction);
    private final List<AdmissionControl> pools = List.of(bodies, requests, polls, smallResponses, largeResponses);

    /** Shared among connections, and not among tokens. */
    private final AdmissionControl connections =
            new AdmissionControl("open streams", CLIENT_CAPACITY_BYTES, () -> clientFraction);

    private AdmissionControl createPool(String contents, long capacityBytes) {
        return new AdmissionControl(contents, capacityBytes, () -> usableFraction);
    }

    /** Shrinks all pools in proportion, if their sum exceeds {@code bytes}. Otherwise those of polls and connections grow. */
    void setMaxTotalBytes(long bytes) {
        usableFraction = Math.min(1, bytes / TOTAL_CAPACITY_BYTES);
        clientFraction = Math.min(MAX_CLIENT_GROWTH, bytes / TOTAL_CAPACITY_BYTES);
    }

    /** Throws {@link ApiException} with OVERLOADED if the connection would exceed its share. */
    public Charge chargeConnection(String connectionName, long bytes, boolean isAuthenticated) {
        return new Charge(connections, connectionName, bytes, isAuthenticated ? 0 : AUTHENTICATED_RESERVE_BYTES);
    }

    public BodyAccount createBodyAccount() {
        return new BodyAccount(bodies);
    }

    /** Throws {@link ApiException} with OVERLOADED if the token would exceed its share. */
    public Charge chargeSmallResponse(String tokenName, long bytes) {
        return new Charge(smallResponses, tokenName, bytes);
    }

    /** As {@link #chargeSmallResponse}. The charge is capped, so that even the largest block can be read. */
    public Charge chargeLargeResponse(String tokenName, long bytes) {
        return new Charge(largeResponses, tokenName, Math.min(bytes, LARGE_RESPONSE_CAPACITY_BYTES / 3));
    }

    /** Returns whether large unread responses hold less than half of their pool. */
    boolean hasSpareResponseCapacity() {
        return largeResponses.getUsedBytes() < usableFraction * LARGE_RESPONSE_CAPACITY_BYTES / 2;
    }

    /** Returns what calls hold, without their connections. */
    public long getUsedBytes() {
        return pools.stream().mapToLong(AdmissionControl::getUsedBytes).sum();
    }

    long getRefusedCount() {
        return connections.getRefusedCount()
                + pools.stream().mapToLong(AdmissionControl::getRefusedCount).sum();
    }

    AdmissionControl getBodyPool() {
        return bodies;
    }

    AdmissionControl getPollPool() {
        return polls;
    }

    AdmissionControl getRequestPool() {
        return requests;
    }
}
