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

    HomePledge(String organizationId, String name, int number, long fingerprint) {
        this.organizationId = organizationId;
        this.name = name;
        this.number = number;
        this.fingerprint = fingerprint;
    }

    String getId() {
        return Identifiers.join(organizationId, name);
    }
}
