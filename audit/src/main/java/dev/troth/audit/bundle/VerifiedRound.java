package dev.troth.audit.bundle;

import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A round's log from its first event, certified by its home and reproduced by re-execution.
 *
 * <p>No proof shows that a log has no later event, even in its last block. Once a round is settled, a later event can
 * only refuse a late request, report an agent's response or announce a decline, none of which changes the outcome.
 *
 * @param certificateCount the certificates of the home's blocks and of the participants' batches
 */
public record VerifiedRound(String roundId, List<CertifiedEvent> events, int certificateCount) {
    /**
     * An event with the header of its block.
     *
     * @param causeHeader the sender's header that certifies the message that caused the event, or else {@code header}. It
     *     is of the block that sent the message, or of a later one.
     * @param citedFreshness what the event's {@code cited_freshness} selects
     */
    public record CertifiedEvent(
            Event event, BlockHeader header, BlockHeader causeHeader, List<PeerFreshness> citedFreshness) {
        public CertifiedEvent(Event event, BlockHeader header, BlockHeader causeHeader) {
            this(event, header, causeHeader, List.of());
        }

        /** Returns the round's event with the cited elements in its {@code freshness}. */
        public RoundEvent expandFreshness() {
            return citedFreshness.isEmpty()
                    ? event.getRound()
                    : event.getRound().toBuilder()
                            .addAllFreshness(citedFreshness)
                            .build();
        }
    }

    /** Returns null if the log ends before the decision. */
    public @Nullable RoundDecided findDecision() {
        return streamRoundEvents()
                .filter(RoundEvent::hasDecided)
                .map(RoundEvent::getDecided)
                .findFirst()
                .orElse(null);
    }

    public boolean isSettled() {
        return streamRoundEvents().anyMatch(RoundEvent::hasSettled);
    }

    private Stream<RoundEvent> streamRoundEvents() {
        return events.stream().map(certified -> certified.event().getRound());
    }
}
