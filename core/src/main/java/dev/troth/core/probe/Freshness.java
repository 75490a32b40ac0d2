package dev.troth.core.probe;

import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a home's probes show about each organization at one block time. No organization's link affects another. */
public interface Freshness {
    /** Without it, a delay of one block would make the answers of nearby organizations stale. */
    long MIN_AGE_LIMIT_MILLIS = 100;

    /** How much longer than a round trip an answer may take, and how long it stays fresh after that round trip. */
    long TOLERANCE_MILLIS = 1_000;

    static long getAgeLimitMillis(long roundTripMillis) {
        return Math.max(Mutation.OLD_PROBE_COUNTED.isActive() ? 1_000 : MIN_AGE_LIMIT_MILLIS, 2 * roundTripMillis);
    }

    String getHomeId();

    long getTimeMillis();

    /** Returns null if {@code organizationId} has never answered and is not overdue, and for the home. */
    @Nullable
    PeerFreshness findEvidence(String organizationId);

    default boolean isOverdue(String organizationId) {
        PeerFreshness peer = findEvidence(organizationId);
        return peer != null && peer.getOverdue();
    }

    /** Returns when the home sent the latest probe that {@code organizationId} has answered, or 0. */
    default long getAnsweredRequestMillis(String organizationId) {
        PeerFreshness peer = findEvidence(organizationId);
        return peer == null ? 0 : peer.getRequestTimeMillis();
    }

    /** Returns whether a step that became possible at {@code readyMillis} may rest on {@code organizationId} now. */
    default boolean isFresh(String organizationId, long readyMillis) {
        PeerFreshness peer = findEvidence(organizationId);
        if (peer == null || peer.getRequestTimeMillis() == 0) {
            return organizationId.equals(getHomeId());
        }
        long roundTripMillis =
                Mutation.STALE_PROBE_COUNTED.isActive() ? peer.getRequestTimeMillis() : peer.getRoundTripMillis();
        return !peer.getLate()
                && peer.getRequestTimeMillis()
                        >= Math.max(
                                readyMillis - getAgeLimitMillis(roundTripMillis),
                                getTimeMillis() - roundTripMillis - TOLERANCE_MILLIS);
    }

    /** States the evidence of {@code owners}, which are indexes into an audience, in {@code event}. */
    default void addEvidence(RoundEvent.Builder event, BitSet owners, IntFunction<String> getOrganizationId) {
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            PeerFreshness evidence = findEvidence(getOrganizationId.apply(owner));
            if (evidence != null) {
                event.addFreshness(evidence);
            }
        }
    }

    /** Returns what {@link LoggedFreshness} needs to give the same answers for {@code organizationIds}. */
    default List<PeerFreshness> createEvidence(List<String> organizationIds) {
        return organizationIds.stream()
                .map(this::findEvidence)
                .filter(Objects::nonNull)
                .toList();
    }
}
