package dev.troth.core.legacy;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ClosingRow;
import dev.troth.proto.RoundEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a round's state that exists from its first request until no effect is deferred. */
public final class Voting {
    private final VotingRound round;
    private final VoteTable votes;

    /** Present if the round needs fresh confirmation. */
    private final @Nullable Confirmations confirmations;

    /** Present from the first attempt on. */
    private @Nullable Closing closing;

    public Voting(VotingRound round, ClosingRow row) {
        this.round = round;
        votes = new VoteTable(round.getPledges(), row);
        confirmations = round.getRules().has(Feature.FRESH_CONFIRMATION)
                        && round.getTerms().getConfirmFirmPledges()
                ? new Confirmations(round, round.getHomeIndex(), row.getConfirmations())
                : null;
        closing = row.getAttempt() > 0 ? createClosing(row) : null;
    }

    /** Takes every event of the round, and ignores those that do not concern it. */
    public void applyEvent(RoundEvent event, Rules blockRules, long timeMillis) {
        if (confirmations != null) {
            confirmations.applyEvent(
                    event,
                    blockRules,
                    round.getOutcome() == null ? 0 : round.getOutcome().getDecidedAtMillis(),
                    timeMillis);
        }
        switch (event.getKindCase()) {
            case ASKED_EARLY -> {
                event.getAskedEarly()
                        .getOrganizationIdsList()
                        .forEach(id -> votes.markAskedEarly(round.findAudienceIndex(id)));
                event.getAskedEarly().getNumbersList().forEach(number -> votes.markOutstanding(number - 1));
            }
            case ATTEMPT_STARTED -> {
                if (closing == null) {
                    closing = createClosing(ClosingRow.getDefaultInstance());
                }
                closing.startAttempt(event.getAttemptStarted(), timeMillis);
            }
            case VOTES_REQUESTED -> getClosing().requestVotes(event.getVotesRequested());
            case VOTES_RECEIVED -> votes.addVotes(event.getVotesReceived());
            case RECALL_RECEIVED -> votes.addRecall(event.getRecallReceived().getNumbersList());
            case LOCKS_RELEASED -> votes.releaseLocks(event.getLocksReleased());
            case PRECOMMITTED -> votes.precommit(event.getPrecommitted().getNumbersList());
            case GRACE_RESTARTED ->
                getClosing().restartGrace(event.getGraceRestarted().getStartMillis());
            case GRACE_ELAPSED -> getClosing().endGrace();
            case PARKED -> getClosing().park();
            default -> {}
        }
    }

    /** Applies a decline that precedes the decision, and returns whether the pledge stays in the round. */
    public boolean applyDecline(int index) {
        if (closing == null) {
            votes.removeVote(index);
            return false;
        }
        return closing.applyDecline(index);
    }

    public VoteTable getVotes() {
        return votes;
    }

    @Nullable
    public Confirmations findConfirmations() {
        return confirmations;
    }

    public boolean hasClosing() {
        return closing != null;
    }

    public Closing getClosing() {
        return Objects.requireNonNull(closing);
    }

    public ClosingRow toRow() {
        ClosingRow.Builder row = votes.toRow();
        if (closing != null) {
            closing.writeTo(row);
        }
        return (confirmations == null ? row : row.setConfirmations(confirmations.toRow())).build();
    }

    private Closing createClosing(ClosingRow row) {
        return new Closing(round.getTerms(), round.getRules(), round.getPledges(), votes, row);
    }
}
