package dev.troth.core.round;

import static dev.troth.core.round.PledgeChunk.CAPACITY;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;

import dev.troth.core.view.PledgeRange;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.Offer;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Pledge;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The pledges in [{@code firstIndex}, {@code endIndex}) at the home. Capturing them visits chunks, and no pledge. */
public final class AcceptedRange implements PledgeRange {
    private final String roundId;
    private final Audience audience;
    private final @Nullable OutcomeSummary outcome;
    private final int firstIndex;
    private final int endIndex;
    /** Bit 0 is the pledge at {@link #firstIndex}. */
    private final BitSet deferred;

    private final BitSet lost;

    private final List<Supplier<PledgeChunk>> chunks;

    AcceptedRange(RoundActor round, int firstIndex, int endIndex) {
        roundId = round.getId();
        audience = round.getAudience();
        outcome = round.getOutcome();
        this.firstIndex = firstIndex;
        this.endIndex = endIndex;
        deferred = round.getOutcome() == null
                ? new BitSet()
                : round.getSettlement().getDeferred().get(firstIndex, endIndex);
        lost = round.getOutcome() == null
                ? new BitSet()
                : round.getSettlement().getLost().get(firstIndex, endIndex);
        chunks = PledgeRange.captureChunks(
                CAPACITY, firstIndex, endIndex, MAX_LARGE_CHUNK_BYTES, round.getPledges()::captureChunk);
    }

    /** Returns the end of the captured pledges, which precedes {@code endIndex} if their conditions are large. */
    public int getCapturedEndIndex() {
        return Math.min(endIndex, (firstIndex / CAPACITY + chunks.size()) * CAPACITY);
    }

    @Override
    public Page listPledges(Predicate<String> resourceFilter, long maxTermsBytes) {
        return PledgeRange.readChunks(chunks, CAPACITY, firstIndex, endIndex, maxTermsBytes, (chunk, index) -> {
            Offer offer = chunk.parseOffer(index % CAPACITY);
            return resourceFilter.test(offer.getTerms().getResource()) ? describePledge(chunk, index, offer) : null;
        });
    }

    private Pledge describePledge(PledgeChunk chunk, int index, Offer offer) {
        AcceptedPledgeState state = chunk.getState(index % CAPACITY);
        String ownerId = audience.getOrganizationId(chunk.getOwnerIndex(index % CAPACITY));
        Pledge.Builder view = Pledge.newBuilder()
                .setId(Identifiers.join(ownerId, offer.getName()))
                .setRoundId(roundId)
                .setStatus(state.getWithdrawn() ? PLEDGE_STATUS_WITHDRAWN : PLEDGE_STATUS_ACCEPTED)
                .setTerms(offer.getTerms())
                .setReplacedBy(state.getReplacedBy())
                .setDisposition(PledgeDispositions.getDisposition(state, outcome))
                .setCommittedKw(PledgeDispositions.getCommittedKw(
                        state, outcome, offer.getTerms().getKw()))
                .setDeferred(deferred.get(index - firstIndex))
                .setConditionLost(lost.get(index - firstIndex))
                .addAllTakenBy(state.getDetail().getTakenByList())
                .setReason(state.getDetail().getReason())
                .setEffectResponse(state.getEffectResponse())
                .setCalled(state.getDetail().getCalled())
                .setDeclineCause(state.getDeclineCause())
                .setDeclineReason(state.getDeclineReason())
                .setOtherProduct(!chunk.hasFlag(index % CAPACITY, PledgeChunk.COUNTED));
        return (state.hasDeliveredKwh() ? view.setDeliveredKwh(state.getDeliveredKwh()) : view).build();
    }
}
