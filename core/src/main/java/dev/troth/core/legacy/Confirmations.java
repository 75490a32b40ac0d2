package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ConfirmationRow;
import dev.troth.proto.ConfirmationsRow;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.List;

/**
 * How recently each organization has answered a round, by the home's clock alone. An answer shows that its sender was
 * there after the request was sent, so its age counts from the request. Organizations are indexes into the audience.
 */
public final class Confirmations {
    /** Without it, a delay of one block would make the answers of nearby organizations stale. */
    private static final long MIN_BOUND_MILLIS = 100;

    /** Without it, one answer after an outage of 14 s would make every other answer of the last 28 s count as fresh. */
    private static final long MAX_FIRST_BOUND_MILLIS = 1_000;

    private static final int MAX_DOUBLING_COUNT = 20;

    /** From an answer's arrival. It is below the 3 s after which a peer is reported as unreachable. */
    private static final long ANSWER_LIFETIME_MILLIS = 2_000;

    /** Also the request time of a message that answers no request. */
    private static final long UNANSWERED = 0;

    private final VotingRound round;
    private final int homeIndex;

    /** When the home sent the latest request that each organization has answered. */
    private final long[] answeredRequestMillis;

    private final long[] roundTripMillis;

    /** The shorter of the last two round trips, which one outage does not lengthen. */
    private final long[] shortestRoundTripMillis;

    /** These owe an answer to the last Confirm, which has not timed out. */
    private final BitSet awaited;

    /** These owe an answer to a Confirm that has timed out. */
    private final BitSet silent;

    private long requestMillis;
    private int requestCount;

    Confirmations(VotingRound round, int homeIndex, ConfirmationsRow row) {
        this.round = round;
        this.homeIndex = homeIndex;
        answeredRequestMillis = new long[round.getAudienceSize()];
        roundTripMillis = new long[round.getAudienceSize()];
        shortestRoundTripMillis = new long[round.getAudienceSize()];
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
    void applyEvent(RoundEvent event, Rules blockRules, long decidedAtMillis, long nowMillis) {
        int senderIndex = round.findAudienceIndex(event.getCause().getSender());
        switch (event.getKindCase()) {
            case VOTES_RECEIVED ->
                recordAnswer(senderIndex, event.getVotesReceived().getRequestTimeMillis(), blockRules, nowMillis);
            case APPLIED -> recordAnswer(senderIndex, decidedAtMillis, blockRules, nowMillis);
            case ASKED_EARLY -> recordRequest(event.getAskedEarly().getOrganizationIdsList(), nowMillis);
            case CONFIRMATION_REQUESTED -> {
                recordRequest(event.getConfirmationRequested().getOrganizationIdsList(), nowMillis);
                requestCount++;
            }
            case CONFIRMED -> {
                awaited.clear(senderIndex);
                silent.clear(senderIndex);
                recordAnswer(senderIndex, event.getConfirmed().getRequestTimeMillis(), blockRules, nowMillis);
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

    public boolean owesAnswer(int index) {
        return awaited.get(index) || silent.get(index);
    }

    public boolean hasAnswered(int index) {
        return answeredRequestMillis[index] != UNANSWERED;
    }

    public long getRequestMillis() {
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
        boolean hasLifetime = blockRules.has(Feature.ANSWER_LIFETIME) && !Mutation.STALE_VOTE_COUNTED.isActive();
        long oldestFreshMillis = Mutation.STALE_VOTE_COUNTED.isActive() ? 0 : nowMillis - computeBoundMillis();
        long lifetimeMillis = computeLifetimeMillis();
        return PledgeSets.select(
                answeredRequestMillis.length,
                index -> index != homeIndex
                        && ((owesAnswer(index)
                                        && (!Mutation.UNANSWERED_EARLY_REQUEST_COUNTED.isActive()
                                                || hasAnswered(index)))
                                || (hasAnswered(index)
                                        && (answeredRequestMillis[index] < oldestFreshMillis
                                                || (hasLifetime
                                                        && nowMillis > getArrivalMillis(index) + lifetimeMillis)))));
    }

    /** Returns the longest time that one Confirm is expected to take. */
    long estimateConfirmMillis() {
        return getSlowestRoundTripMillis() * 5 / 4;
    }

    /** Returns the expected time for as many Confirms as the bound needs to exceed a round trip. */
    long estimateRefreshMillis() {
        long confirmMillis = estimateConfirmMillis();
        long totalMillis = confirmMillis;
        for (long boundMillis = MAX_FIRST_BOUND_MILLIS; boundMillis < confirmMillis; boundMillis *= 2) {
            totalMillis += confirmMillis;
        }
        return totalMillis;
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
            awaited.set(round.findAudienceIndex(id));
            requestMillis = nowMillis;
        }
    }

    private void recordAnswer(int index, long requestTimeMillis, Rules blockRules, long nowMillis) {
        if (requestTimeMillis != UNANSWERED && requestTimeMillis >= answeredRequestMillis[index]) {
            // Two round trips that overlap can contain the same outage, so they count as one.
            long previousMillis = requestTimeMillis < getArrivalMillis(index)
                    ? shortestRoundTripMillis[index]
                    : roundTripMillis[index];
            roundTripMillis[index] = nowMillis - requestTimeMillis;
            shortestRoundTripMillis[index] = blockRules.has(Feature.ANSWER_LIFETIME) && hasAnswered(index)
                    ? Math.min(previousMillis, roundTripMillis[index])
                    : roundTripMillis[index];
            answeredRequestMillis[index] = requestTimeMillis;
        }
    }

    private long getArrivalMillis(int index) {
        return answeredRequestMillis[index] + roundTripMillis[index];
    }

    /** The first answer to a Confirm must last until the one over the slowest link arrives. */
    private long computeLifetimeMillis() {
        long lifetimeMillis = ANSWER_LIFETIME_MILLIS;
        for (int index = 0; index < answeredRequestMillis.length; index++) {
            if (answeredRequestMillis[index] == requestMillis) {
                lifetimeMillis = Math.max(lifetimeMillis, shortestRoundTripMillis[index] * 3 / 2);
            }
        }
        return lifetimeMillis;
    }

    /** Each repeated request doubles the bound, so that no link is too slow for a decision. */
    private long computeBoundMillis() {
        return Math.clamp(2 * getSlowestRoundTripMillis(), MIN_BOUND_MILLIS, MAX_FIRST_BOUND_MILLIS)
                << Math.clamp(requestCount - 1, 0, MAX_DOUBLING_COUNT);
    }

    private long getSlowestRoundTripMillis() {
        long slowestMillis = 0;
        for (int index = 0; index < roundTripMillis.length; index++) {
            if (!silent.get(index)) {
                slowestMillis = Math.max(slowestMillis, roundTripMillis[index]);
            }
        }
        return slowestMillis;
    }
}
