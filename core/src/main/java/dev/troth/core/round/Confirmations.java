package dev.troth.core.round;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ConfirmationRow;
import dev.troth.proto.ConfirmationsRow;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import java.util.List;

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

    /** From an answer's arrival. It is below the 3 s after which a peer is reported as unreachable. */
    private static final long ANSWER_LIFETIME_MILLIS = 2_000;

    /** Also the request time of a message that answers no request. */
    private static final long UNANSWERED = 0;

    private final Audience audience;
    private final int homeIndex;

    /** When the home sent the latest request that each organization has answered. */
    private final long[] answeredRequestMillis;

    private final long[] roundTripMillis;

    /** The latest round trip, unless {@link #tracksShortest}. */
    private final long[] shortestRoundTripMillis;

    private final boolean tracksShortest;

    /** These owe an answer to the last Confirm, which has not timed out. */
    private final BitSet awaited;

    /** These owe an answer to a Confirm that has timed out. */
    private final BitSet silent;

    private long requestMillis;
    private int requestCount;

    Confirmations(Audience audience, int homeIndex, Rules rules, ConfirmationsRow row) {
        this.audience = audience;
        this.homeIndex = homeIndex;
        answeredRequestMillis = new long[audience.size()];
        roundTripMillis = new long[audience.size()];
        shortestRoundTripMillis = new long[audience.size()];
        tracksShortest = rules.has(Feature.SHORTEST_ROUND_TRIPS);

        for (ConfirmationRow answer : row.getAnswersList()) {
            answeredRequestMillis[answer.getOrganizationIndex()] = answer.getRequestMillis();
            roundTripMillis[answer.getOrganizationIndex()] = answer.getRoundTripMillis();
            shortestRoundTripMillis[answer.getOrganizationIndex()] = answer.hasShortestRoundTripMillis()
                    ? answer.getShortestRoundTripMillis()
                    : answer.getRoundTripMillis();
        }
        awaited = PledgeSets.decode(row.getAwaited());
        silent = PledgeSets.decode(row.getSilent());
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
            case ASKED_EARLY -> recordRequest(event.getAskedEarly().getOrganizationIdsList(), nowMillis);
            case CONFIRMATION_REQUESTED -> {
                recordRequest(event.getConfirmationRequested().getOrganizationIdsList(), nowMillis);
                requestCount++;
            }
            case CONFIRMED -> {
                awaited.clear(senderIndex);
                silent.clear(senderIndex);
                recordAnswer(senderIndex, event.getConfirmed().getRequestTimeMillis(), nowMillis);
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
    BitSet findStale(Rules blockRules, long nowMillis) {
        boolean hasLifetime = blockRules.has(Feature.ANSWER_LIFETIME);
        long oldestFreshMillis = nowMillis - computeBoundMillis();
        return PledgeSets.select(
                answeredRequestMillis.length,
                index -> index != homeIndex
                        && (owesAnswer(index)
                                || (hasAnswered(index)
                                        && (answeredRequestMillis[index] < oldestFreshMillis
                                                || (hasLifetime && nowMillis > getLifetimeEndMillis(index))))));
    }

    /** Returns the fresh organizations whose next answer could outlast the lifetime of the others' answers. */
    BitSet findSlowAndFresh(Rules blockRules, long nowMillis) {
        BitSet slow = PledgeSets.select(
                roundTripMillis.length,
                index ->
                        blockRules.has(Feature.ANSWER_LIFETIME) && roundTripMillis[index] > ANSWER_LIFETIME_MILLIS / 2);
        return PledgeSets.subtract(slow, findStale(blockRules, nowMillis));
    }

    ConfirmationsRow toRow() {
        ConfirmationsRow.Builder row = ConfirmationsRow.newBuilder()
                .setRequestMillis(requestMillis)
                .setRequestCount(requestCount)
                .setAwaited(PledgeSets.encode(awaited))
                .setSilent(PledgeSets.encode(silent));
        for (int index = 0; index < answeredRequestMillis.length; index++) {
            if (hasAnswered(index)) {
                ConfirmationRow.Builder answer = row.addAnswersBuilder()
                        .setOrganizationIndex(index)
                        .setRequestMillis(answeredRequestMillis[index])
                        .setRoundTripMillis(roundTripMillis[index]);
                if (shortestRoundTripMillis[index] < roundTripMillis[index]) {
                    answer.setShortestRoundTripMillis(shortestRoundTripMillis[index]);
                }
            }
        }
        return row.build();
    }

    private void recordRequest(List<String> organizationIds, long nowMillis) {
        for (String id : organizationIds) {
            awaited.set(audience.findIndex(id));
            requestMillis = nowMillis;
        }
    }

    private void recordAnswer(int index, long requestTimeMillis, long nowMillis) {
        if (requestTimeMillis != UNANSWERED && requestTimeMillis >= answeredRequestMillis[index]) {
            roundTripMillis[index] = nowMillis - requestTimeMillis;
            shortestRoundTripMillis[index] = tracksShortest && hasAnswered(index)
                    ? Math.min(shortestRoundTripMillis[index], roundTripMillis[index])
                    : roundTripMillis[index];
            answeredRequestMillis[index] = requestTimeMillis;
        }
    }

    /** An organization cannot answer more often than once in a round trip. */
    private long getLifetimeEndMillis(int index) {
        return answeredRequestMillis[index]
                + roundTripMillis[index]
                + Math.max(ANSWER_LIFETIME_MILLIS, shortestRoundTripMillis[index]);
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
