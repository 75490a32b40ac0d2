package dev.troth.core.round;

import dev.troth.proto.ConfirmationRow;
import dev.troth.proto.ConfirmationsRow;
import dev.troth.proto.EarlyRequest;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.SharedAnswers;
import java.util.BitSet;

/**
 * How recently each organization has answered a round, by the home's clock alone. An answer shows that its sender was
 * there after the request was sent, so its age counts from the request. Organizations are indexes into the audience.
 */
final class Confirmations {
    /** Without it, a delay of one block would make the answers of nearby organizations stale. */
    private static final long MIN_BOUND_MILLIS = 100;

    /** Without it, one answer after an outage of 14 s would make every other answer of the last 28 s count as fresh. */
    private static final long MAX_FIRST_BOUND_MILLIS = 1_000;

    private static final int MAX_DOUBLING_COUNT = 20;

    /** Also the request time of a message that answers no request. */
    private static final long UNANSWERED = 0;

    private final long deadlineMillis;
    private final Audience audience;
    private final int homeIndex;

    /** When the home sent the latest request that each organization has answered. */
    private final long[] answeredRequestMillis;

    private final long[] roundTripMillis;

    /** For an organization that owes an answer: the earliest request whose answer counts as that. */
    private final long[] requiredRequestMillis;

    /** These owe an answer to the last Confirm, which has not timed out. */
    private final BitSet awaited;

    /** These owe an answer to a Confirm that has timed out. */
    private final BitSet silent;

    private long requestMillis;
    private int requestCount;

    Confirmations(RoundActor round, ConfirmationsRow row) {
        deadlineMillis = round.getDeadlineMillis();
        audience = round.getAudience();
        homeIndex = round.getHomeIndex();
        requiredRequestMillis = new long[audience.size()];
        answeredRequestMillis = new long[audience.size()];
        roundTripMillis = new long[audience.size()];

        for (ConfirmationRow answer : row.getAnswersList()) {
            answeredRequestMillis[answer.getOrganizationIndex()] = answer.getRequestMillis();
            roundTripMillis[answer.getOrganizationIndex()] = answer.getRoundTripMillis();
        }
        awaited = PledgeSets.decode(row.getAwaited());
        silent = PledgeSets.decode(row.getSilent());
        var owing = findOwing().stream().iterator();
        row.getRequiredRequestMillisList().forEach(millis -> requiredRequestMillis[owing.nextInt()] = millis);
        requestMillis = row.getRequestMillis();
        requestCount = row.getRequestCount();
    }

    /** An Applied answers the Outcome, which the home sent at {@code decidedAtMillis}. */
    void applyEvent(RoundEvent event, long decidedAtMillis, long nowMillis) {
        int senderIndex = audience.findIndex(event.getCause().getSender());
        switch (event.getKindCase()) {
            case VOTES_RECEIVED ->
                recordAnswer(senderIndex, event.getVotesReceived().getRequestTimeMillis(), nowMillis);
            case APPLIED -> recordAnswer(senderIndex, decidedAtMillis, nowMillis);
            case ASKED_EARLY -> {
                EarlyRequest request = event.getAskedEarly();
                for (int position = 0; position < request.getOrganizationIdsCount(); position++) {
                    long plannedMillis = deadlineMillis - request.getLeadMillis(position);
                    recordRequest(
                            audience.findIndex(request.getOrganizationIds(position)), plannedMillis, plannedMillis);
                }
            }
            case CONFIRMATION_REQUESTED -> {
                for (String id : event.getConfirmationRequested().getOrganizationIdsList()) {
                    // A Confirm in transit may serve the first request. A later one doubles the bound, so it must take
                    // a
                    // whole round trip, or a backlog of old answers would raise the bound until they count.
                    int index = audience.findIndex(id);
                    recordRequest(
                            index,
                            nowMillis,
                            Math.max(answeredRequestMillis[index] + 1, requestCount == 0 ? 0 : nowMillis));
                }
                requestCount++;
            }
            case CONFIRMED -> {
                SharedAnswers answers = event.getConfirmed();
                for (int position = 0; position < answers.getOrganizationIdsCount(); position++) {
                    int index = audience.findIndex(answers.getOrganizationIds(position));
                    long answeredMillis = nowMillis - answers.getAgeMillis(position);
                    awaited.clear(index);
                    silent.clear(index);
                    recordAnswer(index, answeredMillis, answeredMillis + answers.getRoundTripMillis(position));
                }
            }
            case CONFIRMATION_TIMED_OUT -> {
                silent.or(awaited);
                awaited.clear();
            }
            // The answers were fresh enough for this step, so the next one starts from the first bound again.
            case DECIDED, ACTIVATED -> requestCount = 0;
            default -> {}
        }
    }

    boolean isAwaiting() {
        return !awaited.isEmpty();
    }

    boolean owesAnswer(int index) {
        return awaited.get(index) || silent.get(index);
    }

    boolean hasAnswered(int index) {
        return answeredRequestMillis[index] != UNANSWERED;
    }

    /** Returns whether the answer to a Confirm of {@code confirmMillis} is the one that is owed, or renews an earlier one. */
    boolean acceptsAnswer(int index, long confirmMillis) {
        return owesAnswer(index)
                ? confirmMillis >= requiredRequestMillis[index]
                : hasAnswered(index) && confirmMillis > answeredRequestMillis[index];
    }

    /** Requires that the organization owes an answer. */
    long getRequiredRequestMillis(int index) {
        return requiredRequestMillis[index];
    }

    long getRequestMillis() {
        return requestMillis;
    }

    /** The caller must not change the set. */
    BitSet getSilent() {
        return silent;
    }

    BitSet findOwing() {
        return PledgeSets.unite(awaited, silent);
    }

    /** Returns the organizations that owe an answer, or whose answer is old. The home is never one of them. */
    BitSet findStale(long nowMillis) {
        long oldestFreshMillis = nowMillis - computeBoundMillis();
        return PledgeSets.select(
                answeredRequestMillis.length,
                index -> index != homeIndex
                        && (owesAnswer(index)
                                || (hasAnswered(index) && answeredRequestMillis[index] < oldestFreshMillis)));
    }

    ConfirmationsRow toRow() {
        ConfirmationsRow.Builder row = ConfirmationsRow.newBuilder()
                .setRequestMillis(requestMillis)
                .setRequestCount(requestCount)
                .setAwaited(PledgeSets.encode(awaited))
                .setSilent(PledgeSets.encode(silent));
        for (int index = 0; index < answeredRequestMillis.length; index++) {
            if (owesAnswer(index)) {
                row.addRequiredRequestMillis(requiredRequestMillis[index]);
            }
            if (hasAnswered(index)) {
                row.addAnswers(ConfirmationRow.newBuilder()
                        .setOrganizationIndex(index)
                        .setRequestMillis(answeredRequestMillis[index])
                        .setRoundTripMillis(roundTripMillis[index]));
            }
        }
        return row.build();
    }

    private void recordRequest(int index, long sendMillis, long requiredMillis) {
        if (index != homeIndex) {
            awaited.set(index);
            requiredRequestMillis[index] = requiredMillis;
            requestMillis = Math.max(requestMillis, sendMillis);
        }
    }

    private void recordAnswer(int index, long requestTimeMillis, long arrivalMillis) {
        if (requestTimeMillis != UNANSWERED && requestTimeMillis >= answeredRequestMillis[index]) {
            answeredRequestMillis[index] = requestTimeMillis;
            roundTripMillis[index] = arrivalMillis - requestTimeMillis;
        }
    }

    /** Each repeated request doubles the bound, so that no link is too slow for a decision. */
    private long computeBoundMillis() {
        long slowestMillis = 0;
        for (int index = 0; index < roundTripMillis.length; index++) {
            if (!silent.get(index)) {
                slowestMillis = Math.max(slowestMillis, roundTripMillis[index]);
            }
        }
        return Math.clamp(2 * slowestMillis, MIN_BOUND_MILLIS, MAX_FIRST_BOUND_MILLIS)
                << Math.clamp(requestCount - 1, 0, MAX_DOUBLING_COUNT);
    }
}
