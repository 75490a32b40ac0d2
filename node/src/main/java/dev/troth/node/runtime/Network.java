package dev.troth.node.runtime;

import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Mutually authenticated connections between replicas, within and across organizations. */
public interface Network {
    /** The largest frame. A peer that sends a larger one is disconnected. */
    int MAX_FRAME_BYTES = 128 << 20;

    /** Sets the organizations whose certificate authorities are trusted for new connections. */
    void setFederation(Federation federation);

    /** Returns {@code federation} with the CAs that have replaced its own since the replica read its configuration. */
    default Federation applyCaOverrides(Federation federation) {
        return federation;
    }

    /** Returns the replicas of this group, among this one and those that it has dialed, that the CAs of {@code own} would exclude. */
    default List<String> listUncertifiedMembers(Organization own) {
        return List.of();
    }

    /** Returns why this network could not use the CAs of {@code organization}, or null. */
    default @Nullable String findCaDefect(Organization organization) {
        return null;
    }

    /**
     * Supplies the group's time in milliseconds, for a network whose certificates expire. {@code isMajority} returns whether
     * a set of replica IDs contains a majority of the members.
     */
    default void setGroupClock(Supplier<OptionalLong> clock, Predicate<Set<String>> isMajority) {}

    /** Starts to accept connections. {@code acceptor} is called on an I/O thread once the peer is authenticated. */
    void listen(Function<Connection, Connection.Listener> acceptor);

    /**
     * Connects to {@code address}, which must authenticate as the given replica. A failure or a connect timeout is
     * reported through {@link Connection.Listener#onClosed}, never thrown.
     */
    Connection connect(String organizationId, String replicaId, String address, Connection.Listener listener);
}
