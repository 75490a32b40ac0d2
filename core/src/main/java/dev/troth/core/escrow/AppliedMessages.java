package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.Streams;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.ledger.hash.AppliedHasher;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.Applied;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Mutation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;

/**
 * Answers each outcome with Applied. In a burst it postpones those for which nothing waits, because the homes are still
 * deciding other rounds. A checkpoint's block sends them all, so they need no stored state.
 */
final class AppliedMessages {
    private static final long DELAY_MILLIS = 1_600;

    /** The postponed work that one block does, in pledges. */
    private static final long WORK_PER_BLOCK = 10_000;

    private static final long WORK_PER_ROUND = 10;

    record Answer(Participation round, ByteString logHash, boolean hasDeferredEffects, long timeMillis) {}

    private final Streams streams;
    private final int maxImmediateCount;

    /** Oldest first. It can list answers that were sent early, but never starts with one. */
    private final Deque<Answer> postponed = new ArrayDeque<>();

    /** Of the windows of the answers since {@link #postponed} was last empty. */
    private long earliestStartMillis;

    // Of the executing block.
    private int outcomeCount;
    private boolean hasSentDue;

    AppliedMessages(Streams streams, int maxImmediateCount) {
        this.maxImmediateCount = maxImmediateCount;
        this.streams = streams;
    }

    /** Takes the fields of the round's {@code outcome_applied} event. */
    void answerOutcome(Participation round, ByteString logHash, boolean hasDeferredEffects, long timeMillis) {
        if (round.isAbandoned()) {
            return;
        }
        if (round.getPledges().getAcceptedCount() == 0 || Mutation.OWNER_CERTIFIES_NO_PLEDGE.isActive()) {
            certifyNoPledge(round);
        }
        if (round.getPledges().getAcceptedCount() == 0) {
            return;
        }
        Answer answer = new Answer(round, logHash, hasDeferredEffects, timeMillis);
        if ((++outcomeCount > maxImmediateCount || continuesBurst(round)) && !hasSentDue && canPostpone(answer)) {
            earliestStartMillis = Math.min(
                    postponed.isEmpty() ? Long.MAX_VALUE : earliestStartMillis,
                    round.getWindow().getStartMillis());
            postponed.addLast(answer);
            round.postponedAnswer = answer;
        } else {
            sendAnswer(answer);
        }
    }

    /** Call it before any other message of {@code round} is sent. */
    void sendPostponed(Participation round) {
        Answer answer = postponed.isEmpty() ? null : round.postponedAnswer;
        if (answer != null) {
            round.postponedAnswer = null;
            while (!postponed.isEmpty() && postponed.getFirst().round().postponedAnswer == null) {
                postponed.removeFirst();
            }
            sendAnswer(answer);
        }
    }

    /** The rest of the block postpones nothing. */
    void sendDue(long nowMillis, boolean isCheckpoint, LongUnaryOperator postponePastClosing) {
        long work = 0;
        while (!postponed.isEmpty()
                && (isCheckpoint || (getNextDueMillis(postponePastClosing) <= nowMillis && work < WORK_PER_BLOCK))) {
            Participation round = postponed.getFirst().round();
            work += WORK_PER_ROUND + round.getPledges().getOfferedCount();
            sendPostponed(round);
        }
        hasSentDue = true;
    }

    void endBlock() {
        outcomeCount = 0;
        hasSentDue = false;
    }

    /** Since version 6, an answer also waits while its deadline is still closing, but not past the start of a window. */
    long getNextDueMillis(LongUnaryOperator postponePastClosing) {
        Answer first = postponed.peekFirst();
        if (first == null) {
            return TimerQueue.NEVER;
        }
        long dueMillis = first.timeMillis() + DELAY_MILLIS;
        long extendedMillis = postponePastClosing.applyAsLong(dueMillis);
        return first.round().getRules().has(Feature.HASHED_APPLIED) && extendedMillis < earliestStartMillis
                ? extendedMillis
                : dueMillis;
    }

    /** A common deadline's outcomes arrive in many blocks, some of which have few. */
    private boolean continuesBurst(Participation round) {
        return !postponed.isEmpty()
                && round.getRules().has(Feature.HASHED_APPLIED)
                && round.getTerms().getDeadlineMillis()
                        == postponed.getLast().round().getTerms().getDeadlineMillis();
    }

    /** No later event changes the Applied of a round that awaits nothing of its home. One with an own standby pledge does. */
    private static boolean canPostpone(Answer answer) {
        Participation round = answer.round();
        return round.getRules().has(Feature.POSTPONED_APPLIED)
                && !round.awaitsHome()
                && !answer.hasDeferredEffects()
                && (round.getTerms().getStandbyKw() == 0 || round.getRules().has(Feature.HASHED_APPLIED))
                && answer.timeMillis() + DELAY_MILLIS < round.getWindow().getStartMillis();
    }

    /** Takes a round whose outcome this organization has applied without an accepted pledge. */
    void certifyNoPledge(Participation round) {
        if (round.getRules().has(Feature.CLOSURES) && !round.getHomeId().equals(streams.getOrganizationId())) {
            streams.certifyStatement(output -> {
                output.writeIdentifier(
                        StreamMessage.ROUND_NAME_FIELD_NUMBER,
                        round.getId(),
                        round.getHomeId().length() + 1);
                int mark = output.beginMessage(StreamMessage.APPLIED_FIELD_NUMBER);
                output.writeIdentifier(Applied.HOME_ID_FIELD_NUMBER, round.getHomeId());
                output.endMessage(mark);
            });
        }
    }

    private void sendAnswer(Answer answer) {
        Participation round = answer.round();
        Applied.Builder applied = Applied.newBuilder().setTimeMillis(answer.timeMillis());
        if (round.getRules().has(Feature.HASHED_APPLIED)) {
            hashPledges(round, applied);
        } else {
            listPledges(round, applied);
        }
        if (round.getRules().has(Feature.CERTIFIED_TERMS)) {
            applied.setOutcomeHash(RoundHashes.hashOutcome(
                    ByteString.copyFrom(round.getTermsHash()),
                    Objects.requireNonNull(round.getOutcome()),
                    answer.logHash()));
        }
        StreamMessage message = StreamMessage.newBuilder()
                .setRoundName(round.getName())
                .setApplied(applied)
                .build();
        // As bytes, a message to this organization is also read in place.
        streams.send(
                round.getHomeId(),
                round.getId(),
                output -> output.writeFields(message),
                /* urgent= */ answer.hasDeferredEffects());
    }

    private static void hashPledges(Participation round, Applied.Builder applied) {
        List<OwnPledge> pledges = round.getPledges().listPledges();
        AppliedHasher hasher = new AppliedHasher();
        for (OwnPledge pledge : pledges) {
            if (pledge.isCommitted()) {
                hasher.addPledge(pledge.getNumber(), pledge.getCommittedKw(), /* isStandby= */ false);
                if (!pledge.isEffectIssued()) {
                    applied.addUnissued(pledge.getNumber());
                }
            } else if (pledge.wasAccepted()) {
                hasher.addPledge(pledge.getNumber(), 0, pledge.isStandby());
            }
        }
        applied.setPledgesHash(hasher.finish());
    }

    private static void listPledges(Participation round, Applied.Builder applied) {
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (pledge.isCommitted()) {
                applied.addCommitted(pledge.getNumber()).addCommittedKw(pledge.getCommittedKw());
                if (!pledge.isEffectIssued() && round.getRules().has(Feature.CERTIFIED_ISSUANCE)) {
                    applied.addUnissued(pledge.getNumber());
                }
            } else if (pledge.isStandby()) {
                applied.addStandby(pledge.getNumber());
            } else if (pledge.wasAccepted()) {
                applied.addReleased(pledge.getNumber());
            }
        }
    }
}
