package dev.troth.checker;

import dev.troth.proto.Disposition;
import dev.troth.proto.Vote;
import dev.troth.protocol.Identifiers;

/** An accepted pledge as the log of its round's home shows it. */
final class HomePledge {
    final String organizationId;
    final String name;
    final int number;
    final long fingerprint;

    boolean withdrawn;
    Vote vote = Vote.VOTE_IDLE;
    Disposition disposition = Disposition.DISPOSITION_UNSPECIFIED;
    long committedKw;
    boolean deferred;
    boolean activated;
    boolean activationApplied;
    /** The home of a version 2 round knows that the pledge is declined or has expired. */
    boolean cancelled;
    /** The decline came in time to exclude the pledge from the outcome. */
    boolean leftOut;
    /** A notice has named the pledge. */
    boolean lost;

    HomePledge(String organizationId, String name, int number, long fingerprint) {
        this.organizationId = organizationId;
        this.name = name;
        this.number = number;
        this.fingerprint = fingerprint;
    }

    boolean isCommitted() {
        return disposition == Disposition.DISPOSITION_COMMITTED;
    }

    String getId() {
        return Identifiers.join(organizationId, name);
    }
}
