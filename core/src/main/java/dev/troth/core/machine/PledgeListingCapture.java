package dev.troth.core.machine;

import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationHost;
import dev.troth.core.escrow.ParticipationViews;
import dev.troth.core.view.PledgeListing;
import dev.troth.core.view.RoundPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;

/**
 * Captures one {@link PledgeListing}. A cursor is a round and the index of its next pledge, joined by a slash. An undecided
 * round is named by its {@link RoundPriority}, and a decided one by its position.
 */
final class PledgeListingCapture {
    /** In pledges captured, or undecided rounds visited. */
    private static final int MAX_WORK = 2_000;

    /** A decided round costs up to three reads of the store. */
    private static final int WORK_PER_DECIDED_ROUND = 20;

    private static final int MAX_LARGE_BYTES_PER_ROUND = 256 << 10;

    private final Actors actors;
    private final ParticipationHost rounds;
    private final List<PledgeListing.Segment> segments = new ArrayList<>();
    private int work;
    private String cursor = "";

    PledgeListingCapture(Actors actors) {
        this.actors = actors;
        rounds = actors.participations;
    }

    PledgeListing captureListing(String after, boolean includesDecided) {
        boolean isComplete;
        int separator = after.lastIndexOf('/');
        if (after.isEmpty()) {
            isComplete = addUndecidedRounds(rounds.getUndecided())
                    && (!includesDecided || addDecidedRounds(rounds.getDecidedCount(), 0));
        } else if (separator < 0) {
            throw Queries.createCursorException();
        } else {
            String roundCursor = after.substring(0, separator);
            int index = (int) Queries.parseCursor(after.substring(separator + 1), Integer.MAX_VALUE);
            RoundPriority priority = RoundPriority.parseCursor(roundCursor);
            if (priority != null) {
                isComplete = continueUndecidedRounds(priority, index)
                        && (!includesDecided || addDecidedRounds(rounds.getDecidedCount(), 0));
            } else {
                isComplete = addDecidedRounds(Queries.parseCursor(roundCursor, rounds.getDecidedCount()), index);
            }
        }
        return new PledgeListing(segments, isComplete ? "" : cursor);
    }

    // Each of these returns false if the work has reached its limit first.

    private boolean continueUndecidedRounds(RoundPriority priority, int index) {
        Participation round = rounds.getTable().peek(priority.roundId());
        return (round == null || !rounds.getUndecided().contains(round) || addRound(round, priority.toCursor(), index))
                && addUndecidedRounds(rounds.getUndecidedAfter(priority.deadlineMillis(), priority.roundId()));
    }

    private boolean addUndecidedRounds(NavigableSet<Participation> undecided) {
        for (Participation round : undecided) {
            work++;
            boolean isSkipped = work < MAX_WORK && ParticipationViews.getOfferedCount(round) == 0;
            if (!isSkipped
                    && !addRound(round, new RoundPriority(round.getDeadlineMillis(), round.getId()).toCursor(), 0)) {
                return false;
            }
        }
        return true;
    }

    private boolean addDecidedRounds(long firstPosition, int firstIndex) {
        for (long position = firstPosition; position > 0; position--) {
            work += WORK_PER_DECIDED_ROUND;
            if (!addRound(
                    rounds.peekDecided(position),
                    Long.toString(position),
                    position == firstPosition ? firstIndex : 0)) {
                return false;
            }
        }
        return true;
    }

    private boolean addRound(Participation round, String roundCursor, int firstIndex) {
        int count = Math.clamp(
                ParticipationViews.getOfferedCount(round) - (long) firstIndex, 0, Math.max(0, MAX_WORK - work));
        String cursorPrefix = roundCursor + '/';
        if (count > 0) {
            segments.add(new PledgeListing.Segment(
                    cursorPrefix,
                    firstIndex + count,
                    ParticipationViews.captureOfferedPledges(
                            actors.resources, round, firstIndex, firstIndex + count, MAX_LARGE_BYTES_PER_ROUND)));
        }
        work += count;
        cursor = cursorPrefix + (firstIndex + count);
        return work < MAX_WORK;
    }
}
