package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_PRECOMMITTED;
import static dev.troth.proto.LockState.LOCK_STATE_SUBSCRIBED;
import static dev.troth.proto.LockState.LOCK_STATE_UNLOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_UNSPECIFIED;

import dev.troth.core.actor.Streams;
import dev.troth.core.actor.WireBody;
import dev.troth.proto.Applied;
import dev.troth.proto.EffectReport;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.Offer;
import dev.troth.proto.Recall;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.proto.Withdraw;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Derives the messages to a round's home from escrow events, and combines the votes and recalls of each round. */
final class EscrowMessages {
    private static final class PendingVotes {
        final Votes.Builder votes = Votes.newBuilder();
        final Recall.Builder recall = Recall.newBuilder();
        /** New requests. One that is answered before the votes are sent is never reported as BUSY. */
        final Set<Integer> busy = new LinkedHashSet<>();
    }

    private final Streams streams;
    private final Map<Participation, PendingVotes> pendingByRound = new LinkedHashMap<>();

    EscrowMessages(Streams streams) {
        this.streams = streams;
    }

    void sendOffer(Participation round, SubmitPledgeRequest request, ResourceActor resource) {
        WireBody message = fields -> {
            fields.writeString(StreamMessage.ROUND_NAME_FIELD_NUMBER, round.getName());
            int mark = fields.beginMessage(StreamMessage.OFFER_FIELD_NUMBER);
            fields.writeString(Offer.NAME_FIELD_NUMBER, request.getName());
            PledgeOptions.writeTerms(fields, Offer.TERMS_FIELD_NUMBER, request.getTerms());
            fields.writeString(Offer.PRODUCT_FIELD_NUMBER, resource.getProduct());
            fields.writeString(Offer.ZONE_FIELD_NUMBER, resource.getZone());
            fields.endMessage(mark);
        };
        streams.send(round.getHomeId(), round.getId(), message, /* urgent= */ true);
    }

    /** Requires that {@code event} was applied, and changed the pledge from {@code previousState}. */
    void sendMessages(OwnPledge pledge, PledgeEvent event, LockState previousState) {
        Participation round = pledge.getRound();
        int number = pledge.getNumber();
        switch (event) {
            case PledgeEvent.WithdrawalRequested _ ->
                sendToHome(
                        round,
                        StreamMessage.newBuilder()
                                .setWithdraw(Withdraw.newBuilder().setNumber(number)));
            case PledgeEvent.Responded(EffectResponded response) ->
                sendToHome(
                        round,
                        StreamMessage.newBuilder()
                                .setEffectReport(EffectReport.newBuilder()
                                        .setNumber(number)
                                        .setResponse(response.getResponse())));
            case PledgeEvent.LockStateChanged(LockChanged change) -> addVote(round, number, previousState, change);
            default -> {}
        }
    }

    /** A firm pledge is held already, so its vote needs no event. */
    void confirmFirmPledge(Participation round, int number) {
        getPending(round).votes.addReady(number);
    }

    void sendVotes() {
        pendingByRound.forEach((round, pending) -> {
            Votes votes = pending.votes.addAllBusy(pending.busy).build();
            if (votes.getSerializedSize() > 0) {
                sendToHome(round, StreamMessage.newBuilder().setVotes(votes));
            }
            // The recall follows the votes, which may report the very lock that it recalls.
            if (pending.recall.getNumbersCount() > 0) {
                sendToHome(round, StreamMessage.newBuilder().setRecall(pending.recall));
            }
        });
        pendingByRound.clear();
    }

    void sendApplied(Participation round, Applied applied, boolean urgent) {
        StreamMessage message = StreamMessage.newBuilder()
                .setRoundName(round.getName())
                .setApplied(applied)
                .build();
        streams.send(round.getHomeId(), round.getId(), message, urgent);
    }

    private void sendToHome(Participation round, StreamMessage.Builder message) {
        streams.send(
                round.getHomeId(),
                round.getId(),
                message.setRoundName(round.getName()).build());
    }

    private void addVote(Participation round, int number, LockState previousState, LockChanged change) {
        PendingVotes pending = getPending(round);
        switch (change.getState()) {
            case LOCK_STATE_QUEUED -> {
                if (previousState == LOCK_STATE_UNSPECIFIED || previousState == LOCK_STATE_UNLOCKED) {
                    pending.busy.add(number);
                }
            }
            case LOCK_STATE_LOCKED -> {
                pending.busy.remove(number);
                pending.votes.addReady(number);
            }
            case LOCK_STATE_TAKEN -> {
                pending.busy.remove(number);
                pending.votes.addTaken(TakenVote.newBuilder().setNumber(number).addAllTakenBy(change.getTakenByList()));
            }
            case LOCK_STATE_UNLOCKED -> {
                if (previousState == LOCK_STATE_SUBSCRIBED) {
                    pending.busy.remove(number);
                    pending.votes.addIdle(number);
                }
            }
            case LOCK_STATE_RECALLED -> pending.recall.addNumbers(number);
            case LOCK_STATE_SUBSCRIBED, LOCK_STATE_PRECOMMITTED, LOCK_STATE_UNSPECIFIED, UNRECOGNIZED -> {}
        }
    }

    private PendingVotes getPending(Participation round) {
        return pendingByRound.computeIfAbsent(round, _ -> new PendingVotes());
    }
}
