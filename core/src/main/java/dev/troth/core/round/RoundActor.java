package dev.troth.core.round;

import dev.troth.core.actor.Actor;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.state.ChunkedList;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.ClosingRow;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Offer;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipantRow;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundRow;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of a round at its home. A pledge's index is its number minus 1. */
public final class RoundActor extends Actor {
    private record PledgeFormat(StateReader store, RoundActor round) implements ChunkedList.Format<HomePledge> {
        @Override
        public List<HomePledge> readChunk(int chunkIndex, int firstIndex) {
            return Table.ACCEPTED_PLEDGE_CHUNK
                    .getRow(store, AcceptedPledgeChunk.parser(), round.getId(), chunkIndex)
                    .getPledgesList()
                    .stream()
                    .map(row -> HomePledge.fromRow(row, round.product))
                    .toList();
        }

        @Override
        public RowSource captureChunk(int chunkIndex, List<HomePledge> pledges) {
            String roundId = round.getId();
            return output -> {
                AcceptedPledgeChunk.Builder chunk = AcceptedPledgeChunk.newBuilder();
                pledges.forEach(pledge -> chunk.addPledges(pledge.toRow()));
                output.accept(Table.ACCEPTED_PLEDGE_CHUNK.encodeRow(chunk.build(), roundId, chunkIndex));
            };
        }
    }

    private final String name;
    private final ChunkedList<HomePledge> pledges;
    /** Ascending by id. Filled at the decision with the organizations that have a pledge. */
    private final NavigableMap<String, ParticipantRow> participants = new TreeMap<>();

    private final BitSet deferred;
    /** Present until closing starts. */
    private @Nullable PledgeIndex pledgeIndex;

    private RoundTerms terms;

    // Copies of two fields of the terms, which every offer reads. All rounds share the interned product.
    private long deadlineMillis;
    private String product;

    private String openerSubject;
    private List<String> audience;
    private long pledgedKw;
    private long offerBytes;
    /** Present from the first attempt until no effect is deferred. */
    private @Nullable Closing closing;

    private @Nullable OutcomeSummary outcome;
    private boolean settled;
    private long evaluateAtMillis;

    /** Creates an actor whose first event must be {@code opened}. */
    RoundActor(String roundId, StateReader store) {
        this(RoundRow.newBuilder().setRoundId(roundId).build(), store);
    }

    RoundActor(RoundRow row, StateReader store) {
        super(row.getRoundId(), row.getLog());
        name = Identifiers.getName(row.getRoundId());
        pledges = new ChunkedList<>(new PledgeFormat(store, this), row.getPledgeCount());
        row.getParticipantsList()
                .forEach(participant -> participants.put(participant.getOrganizationId(), participant));
        deferred = PledgeSets.decode(row.getDeferred());
        setTerms(row.getTerms());
        openerSubject = row.getOpenerSubject();
        audience = row.getAudienceList();
        pledgedKw = row.getPledgedKw();
        outcome = row.hasOutcome() ? row.getOutcome() : null;
        settled = row.getSettled();
        evaluateAtMillis = row.hasEvaluateAtMillis() ? row.getEvaluateAtMillis() : TimerQueue.NEVER;
        if (row.hasClosing()) {
            closing = new Closing(terms, pledges.toList(), row.getClosing());
        } else if (!row.hasOutcome()) {
            pledgeIndex = new PledgeIndex(this::getPledgeId);
            for (HomePledge pledge : pledges.toList()) {
                indexPledge(pledge, pledge.parseOffer());
            }
        }
    }

    void applyEvent(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case OPENED -> {
                setTerms(event.getOpened().getTerms());
                openerSubject = event.getOpened().getOpener().getSubject();
                audience = List.copyOf(event.getOpened().getAudienceList());
            }
            case OFFER_ANSWERED -> {
                if (event.getOfferAnswered().hasNumber()) {
                    addPledge(
                            event.getCause().getSender(),
                            event.getOfferAnswered().getOffer());
                }
            }
            case WITHDRAW_ANSWERED -> {
                if (!event.getWithdrawAnswered().hasRefusal()) {
                    withdrawPledge(event.getWithdrawAnswered().getNumber() - 1, "");
                }
            }
            case ATTEMPT_STARTED -> {
                if (closing == null) {
                    closing = new Closing(terms, pledges.toList(), ClosingRow.getDefaultInstance());
                    pledgeIndex = null;
                }
                closing.startAttempt(event.getAttemptStarted(), timeMillis);
            }
            case VOTES_REQUESTED ->
                getClosing().requestVotes(event.getVotesRequested().getNumbersList());
            case VOTES_RECEIVED -> {
                getClosing().addVotes(event.getVotesReceived());
                requestEvaluation(timeMillis);
            }
            case RECALL_RECEIVED -> {
                getClosing().addRecall(event.getRecallReceived().getNumbersList());
                requestEvaluation(timeMillis);
            }
            case LOCKS_RELEASED -> getClosing().releaseLocks(event.getLocksReleased());
            case GRACE_RESTARTED ->
                getClosing().restartGrace(event.getGraceRestarted().getStartMillis());
            case GRACE_ELAPSED -> getClosing().endGrace();
            case PARKED -> getClosing().park();
            case DECIDED -> {
                applyDecision(event.getDecided());
                requestEvaluation(timeMillis);
            }
            case APPLIED -> {
                participants.compute(
                        event.getCause().getSender(),
                        (_, row) -> row.toBuilder().setApplied(true).build());
                requestEvaluation(timeMillis);
            }
            case ACTIVATED ->
                deferred.andNot(PledgeSets.fromNumbers(event.getActivated().getNumbersList()));
            case SETTLED -> settled = true;
            case EFFECT_REPORTED -> {
                int index = event.getEffectReported().getNumber() - 1;
                EffectResponse response = event.getEffectReported().getResponse();
                pledges.set(index, pledges.get(index).withEffectResponse(response));
            }
            case KIND_NOT_SET -> throw new InvariantViolation("event without a kind: roundId=" + getId());
        }
        if (outcome != null && deferred.isEmpty()) {
            closing = null;
        }
    }

    /** Prefetches what deciding and applying an offer reads. */
    public void prefetchOffer(String sender, String pledgeName, Prefetcher prefetcher) {
        if (pledgeIndex != null) {
            pledgeIndex.prefetch(sender, pledgeName, prefetcher);
            pledges.prefetchEnd(prefetcher);
            prefetcher.touch(audience.getFirst());
        }
    }

    /** Records that the inputs so far lead to no further event. This affects scheduling only, never a decision. */
    void completeEvaluation() {
        evaluateAtMillis = TimerQueue.NEVER;
    }

    /** Returns when {@link RoundEvaluation} may next have an event for this round. */
    long getDueMillis() {
        if (outcome != null) {
            return evaluateAtMillis;
        }
        if (closing == null) {
            return deadlineMillis;
        }
        long expiryMillis = terms.getDecideByMillis() == 0 ? TimerQueue.NEVER : terms.getDecideByMillis();
        long graceEndMillis = isGraceRunning() ? closing.getGraceEndMillis() : TimerQueue.NEVER;
        return Math.min(evaluateAtMillis, Math.min(expiryMillis, graceEndMillis));
    }

    boolean isGraceRunning() {
        return outcome == null && closing != null && !closing.isGraceElapsed();
    }

    String getName() {
        return name;
    }

    RoundTerms getTerms() {
        return terms;
    }

    long getDeadlineMillis() {
        return deadlineMillis;
    }

    String getOpenerSubject() {
        return openerSubject;
    }

    /** Returns the organization ids in ascending order. */
    List<String> getAudience() {
        return audience;
    }

    int getPledgeCount() {
        return pledges.size();
    }

    HomePledge getPledge(int index) {
        return pledges.get(index);
    }

    List<HomePledge> copyPledges() {
        return pledges.toList();
    }

    /** Returns the index of an accepted pledge, or {@link PledgeIndex#ABSENT}. Requires that closing has not started. */
    int findPledgeIndex(String organizationId, String pledgeName) {
        return Objects.requireNonNull(pledgeIndex).find(organizationId, pledgeName);
    }

    long getPledgedKw() {
        return pledgedKw;
    }

    /** Returns the serialized size of the accepted offers. Valid only before the deadline. */
    long getOfferBytes() {
        return offerBytes;
    }

    boolean hasClosing() {
        return closing != null;
    }

    Closing getClosing() {
        if (closing == null) {
            throw new InvariantViolation("round is not closing: roundId=" + getId());
        }
        return closing;
    }

    @Nullable
    OutcomeSummary getOutcome() {
        return outcome;
    }

    @Nullable
    ParticipantRow findParticipant(String organizationId) {
        return participants.get(organizationId);
    }

    List<String> listParticipantIds(boolean applied) {
        return participants.values().stream()
                .filter(participant -> participant.getApplied() == applied)
                .map(ParticipantRow::getOrganizationId)
                .toList();
    }

    /** Returns the indexes of the committed pledges that wait for Activate. The caller must not change the set. */
    BitSet getDeferred() {
        return deferred;
    }

    @Override
    public boolean isRetired() {
        return settled;
    }

    @Override
    public void captureChanges(List<RowSource> sources) {
        RoundRow.Builder row = RoundRow.newBuilder()
                .setRoundId(getId())
                .setTerms(terms)
                .setOpenerSubject(openerSubject)
                .addAllAudience(audience)
                .setPledgeCount(pledges.size())
                .setPledgedKw(pledgedKw)
                .addAllParticipants(participants.values())
                .setDeferred(PledgeSets.encode(deferred))
                .setSettled(settled);
        if (closing != null) {
            row.setClosing(closing.toRow());
        }
        if (outcome != null) {
            row.setOutcome(outcome);
        }
        if (evaluateAtMillis != TimerQueue.NEVER) {
            row.setEvaluateAtMillis(evaluateAtMillis);
        }
        sources.add(captureRow(log -> row.setLog(log).build(), Table.LIVE_ROUND, Table.RETIRED_ROUND));
        pledges.captureChanges(sources);
    }

    private void setTerms(RoundTerms opened) {
        terms = opened;
        deadlineMillis = opened.getDeadlineMillis();
        product = opened.getProduct().intern();
    }

    private String getPledgeId(int index) {
        HomePledge pledge = pledges.get(index);
        return Identifiers.join(pledge.organizationId(), pledge.parseOffer().getName());
    }

    private void addPledge(String organizationId, Offer offer) {
        HomePledge pledge = HomePledge.fromOffer(organizationId, offer, product);
        pledges.add(pledge);
        indexPledge(pledge, offer);
        pledgedKw += pledge.getCountedKw();
        String replacedId = offer.getTerms().getReplaces();
        if (!replacedId.isEmpty()) {
            withdrawPledge(
                    findPledgeIndex(organizationId, Identifiers.getName(replacedId)),
                    Identifiers.join(organizationId, offer.getName()));
        }
    }

    private void indexPledge(HomePledge pledge, Offer offer) {
        Objects.requireNonNull(pledgeIndex).add(pledge.organizationId(), offer.getName());
        offerBytes += pledge.offerBytes().length;
    }

    private void withdrawPledge(int index, String replacedBy) {
        HomePledge pledge = pledges.get(index);
        pledges.set(index, pledge.withWithdrawal(replacedBy));
        pledgedKw -= pledge.getCountedKw();
    }

    private void applyDecision(RoundDecided decision) {
        outcome = decision.getSummary();
        pledgeIndex = null;
        Dispositions dispositions = decision.getDispositions();
        Map<String, Integer> pledgeCounts = new LinkedHashMap<>();
        for (int index = 0; index < pledges.size(); index++) {
            HomePledge pledge = pledges.get(index);
            pledges.set(index, pledge.withDisposition(dispositions.getDispositions(index), null));
            pledgeCounts.merge(pledge.organizationId(), 1, Integer::sum);
        }
        for (DispositionDetail detail : dispositions.getDetailsList()) {
            int index = detail.getNumber() - 1;
            pledges.set(index, pledges.get(index).withDisposition(dispositions.getDispositions(index), detail));
            deferred.set(index, detail.getDeferred());
        }
        pledgeCounts.forEach((organizationId, pledgeCount) -> participants.put(
                organizationId,
                ParticipantRow.newBuilder()
                        .setOrganizationId(organizationId)
                        .setPledgeCount(pledgeCount)
                        .build()));
    }

    private void requestEvaluation(long timeMillis) {
        evaluateAtMillis = Math.min(evaluateAtMillis, timeMillis);
    }
}
