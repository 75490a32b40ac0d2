package dev.troth.core.round;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.PeerConfirmationRow;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A home's Confirm messages to one organization, which all of its rounds share, and the latest answer. */
final class PeerConfirmation {
    /** {@code sequence} and {@code height} locate the Confirmed. All are 0 before the first one. */
    record Answer(long requestMillis, long roundTripMillis, long sequence, long height) {}

    /** The time of each planned request, and until when it is then repeated. */
    private final NavigableMap<Long, Long> repeatUntilByPlannedMillis = new TreeMap<>();

    /** The closing rounds, by the earliest request whose answer they await. Some may have stopped waiting. */
    private final NavigableMap<Long, Set<RoundActor>> waitingRounds = new TreeMap<>();

    private long requestMillis;
    private long repeatUntilMillis;
    private Answer answer;

    PeerConfirmation(PeerConfirmationRow row) {
        requestMillis = row.getRequestMillis();
        repeatUntilMillis = row.getRepeatUntilMillis();
        answer = new Answer(
                row.getAnsweredRequestMillis(), row.getRoundTripMillis(), row.getSequence(), row.getHeight());
        row.getPlannedList()
                .forEach(plan -> repeatUntilByPlannedMillis.put(plan.getTimeMillis(), plan.getRepeatUntilMillis()));
    }

    /** Ensures that a request is sent at {@code timeMillis} or later, and repeated until {@code untilMillis}. */
    void planRequest(long timeMillis, long untilMillis) {
        if (timeMillis > requestMillis) {
            repeatUntilByPlannedMillis.merge(timeMillis, untilMillis, Math::max);
        } else {
            repeatUntil(untilMillis);
        }
    }

    void repeatUntil(long untilMillis) {
        repeatUntilMillis = Math.max(repeatUntilMillis, untilMillis);
    }

    long getDueMillis(long repeatIntervalMillis) {
        long repeatMillis = requestMillis + repeatIntervalMillis;
        return Math.min(
                repeatMillis <= repeatUntilMillis ? repeatMillis : TimerQueue.NEVER,
                repeatUntilByPlannedMillis.isEmpty() ? TimerQueue.NEVER : repeatUntilByPlannedMillis.firstKey());
    }

    void recordRequest(long nowMillis) {
        requestMillis = nowMillis;
        var served = repeatUntilByPlannedMillis.headMap(nowMillis, true);
        served.values().forEach(this::repeatUntil);
        served.clear();
    }

    /** Returns the rounds that waited for this answer. */
    List<RoundActor> recordAnswer(InboundMessage inbound, long nowMillis, long height) throws InvalidMessageException {
        long answeredMillis = inbound.message().getConfirmed().getRequestTimeMillis();
        if (answeredMillis <= answer.requestMillis() || answeredMillis > requestMillis) {
            throw new InvalidMessageException(
                    "request_time_millis=" + answeredMillis + " is not the time of an unanswered Confirm");
        }
        answer = new Answer(answeredMillis, nowMillis - answeredMillis, inbound.sequence(), height);
        List<RoundActor> rounds = new ArrayList<>();
        var served = waitingRounds.headMap(answeredMillis, true);
        served.values().forEach(rounds::addAll);
        served.clear();
        return rounds;
    }

    void addWaitingRound(RoundActor round, long requiredRequestMillis) {
        waitingRounds
                .computeIfAbsent(requiredRequestMillis, _ -> new LinkedHashSet<>())
                .add(round);
    }

    Answer getAnswer() {
        return answer;
    }

    PeerConfirmationRow toRow(String peerId) {
        PeerConfirmationRow.Builder row = PeerConfirmationRow.newBuilder()
                .setPeerId(peerId)
                .setRequestMillis(requestMillis)
                .setRepeatUntilMillis(repeatUntilMillis)
                .setAnsweredRequestMillis(answer.requestMillis())
                .setRoundTripMillis(answer.roundTripMillis())
                .setSequence(answer.sequence())
                .setHeight(answer.height());
        repeatUntilByPlannedMillis.forEach((timeMillis, untilMillis) ->
                row.addPlannedBuilder().setTimeMillis(timeMillis).setRepeatUntilMillis(untilMillis));
        return row.build();
    }
}
