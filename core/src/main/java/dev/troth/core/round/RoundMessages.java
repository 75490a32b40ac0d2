package dev.troth.core.round;

import dev.troth.proto.Activate;
import dev.troth.proto.Announce;
import dev.troth.proto.Dispositions;
import dev.troth.proto.LocksReleased;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.Outcome;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.Prepare;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Derives the messages that a round sends from its events. */
final class RoundMessages {
    private final RoundActor round;
    private final BiConsumer<String, StreamMessage> sink;

    /** @param sink takes the receiver's organization id and the message */
    RoundMessages(RoundActor round, BiConsumer<String, StreamMessage> sink) {
        this.round = round;
        this.sink = sink;
    }

    /** Requires that the round has applied {@code event}. */
    void sendMessages(RoundEvent event, long timeMillis) {
        String sender = event.getCause().getSender();
        switch (event.getKindCase()) {
            case OPENED -> {
                StreamMessage announce = newMessage()
                        .setAnnounce(Announce.newBuilder().setTerms(round.getTerms()))
                        .build();
                round.getAudience().forEach(receiver -> sink.accept(receiver, announce));
            }
            case OFFER_ANSWERED ->
                sink.accept(
                        sender,
                        newMessage()
                                .setPledgeAnswer(toAnswer(event.getOfferAnswered(), timeMillis))
                                .build());
            case WITHDRAW_ANSWERED ->
                sink.accept(
                        sender,
                        newMessage()
                                .setWithdrawAnswer(event.getWithdrawAnswered())
                                .build());
            case VOTES_REQUESTED -> {
                Closing closing = round.getClosing();
                sendToOwners(
                        event.getVotesRequested().getNumbersList(),
                        closing::needsPrepare,
                        numbers -> newMessage()
                                .setPrepare(Prepare.newBuilder()
                                        .addAllNumbers(numbers)
                                        .setGraceMillis(closing.getGraceMillis())));
            }
            case LOCKS_RELEASED -> {
                LocksReleased released = event.getLocksReleased();
                BitSet firm = round.getClosing().getFirm();
                sendToOwners(
                        released.getNumbersList(),
                        index -> !firm.get(index),
                        numbers -> newMessage()
                                .setReleaseLocks(ReleaseLocks.newBuilder()
                                        .addAllNumbers(numbers)
                                        .setRequeue(released.getRequeue())));
            }
            case DECIDED -> sendOutcome(event.getDecided());
            case ACTIVATED ->
                sendToOwners(
                        event.getActivated().getNumbersList(),
                        _ -> true,
                        numbers ->
                                newMessage().setActivate(Activate.newBuilder().addAllNumbers(numbers)));
            case ATTEMPT_STARTED,
                    VOTES_RECEIVED,
                    RECALL_RECEIVED,
                    GRACE_RESTARTED,
                    GRACE_ELAPSED,
                    PARKED,
                    APPLIED,
                    SETTLED,
                    EFFECT_REPORTED,
                    KIND_NOT_SET -> {}
        }
    }

    private static PledgeAnswer toAnswer(OfferAnswered answered, long timeMillis) {
        PledgeAnswer.Builder answer = PledgeAnswer.newBuilder()
                .setName(answered.getOffer().getName())
                .setTerms(answered.getOffer().getTerms())
                .setTimeMillis(timeMillis);
        return (answered.hasNumber()
                        ? answer.setNumber(answered.getNumber())
                        : answer.setRefusal(answered.getRefusal()))
                .build();
    }

    /** Sends one message to each organization that owns one of the pledges whose index passes {@code filter}. */
    private void sendToOwners(
            List<Integer> numbers, IntPredicate filter, Function<List<Integer>, StreamMessage.Builder> factory) {
        Map<String, List<Integer>> numbersByOwner = new LinkedHashMap<>();
        for (Integer number : numbers) {
            if (filter.test(number - 1)) {
                numbersByOwner
                        .computeIfAbsent(round.getPledge(number - 1).organizationId(), _ -> new ArrayList<>())
                        .add(number);
            }
        }
        numbersByOwner.forEach((owner, ownNumbers) ->
                sink.accept(owner, factory.apply(ownNumbers).build()));
    }

    private void sendOutcome(RoundDecided decision) {
        Map<String, Dispositions.Builder> dispositionsByOwner = new HashMap<>();
        for (int index = 0; index < round.getPledgeCount(); index++) {
            HomePledge pledge = round.getPledge(index);
            Dispositions.Builder dispositions =
                    dispositionsByOwner.computeIfAbsent(pledge.organizationId(), _ -> Dispositions.newBuilder());
            dispositions.addNumbers(index + 1).addDispositions(pledge.disposition());
            if (pledge.detail() != null) {
                dispositions.addDetails(pledge.detail());
            }
        }
        for (String receiver : round.getAudience()) {
            Outcome.Builder outcome = Outcome.newBuilder().setSummary(decision.getSummary());
            Dispositions.Builder dispositions = dispositionsByOwner.get(receiver);
            if (dispositions != null) {
                outcome.setDispositions(dispositions);
            }
            sink.accept(receiver, newMessage().setOutcome(outcome).build());
        }
    }

    private StreamMessage.Builder newMessage() {
        return StreamMessage.newBuilder().setRoundName(round.getName());
    }
}
