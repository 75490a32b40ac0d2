package dev.troth.node.group;

/** The kinds of traffic between the replicas of one organization. Each {@code code} is part of the wire format. */
public enum GroupChannel {
    RAFT(1),
    RECOVERY(2),
    CLOCK(3),
    CERTIFICATION(4),
    COMMANDS(5),
    BLOCK_TRANSFER(6),
    PEER_STATUS(7),
    READ_INDEX(8),
    KEY_SET(9),
    PEER_TUNNEL(10),
    RULES(11),
    /** Each message is a certificate that ends a key epoch. It is also accepted from a revoked replica. */
    KEY_HISTORY(12),
    FAILURE_DETECTION(13),
    MEMBERSHIP(20),
    STATE_TRANSFER(21);

    private final int code;

    GroupChannel(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }
}
