package dev.troth.core.round;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.FlowWindows;
import dev.troth.core.actor.RoundBudget;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Feature;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Announces a home's rounds within each member's {@link FlowWindows}. With {@link Feature#DEFERRED_ANNOUNCEMENTS}, a full
 * window delays only that member's announcement, until the window opens or the round is decided.
 */
final class Announcements {
    /** A home may always announce 1,024 undecided rounds, so that a member without memory still learns of them. */
    private static final long MIN_UNDECIDED_BYTES = 512 << 10;

    /** A round that opens this close to its deadline may use a second window, which day-ahead rounds cannot fill. */
    private static final long IMMINENT_MILLIS = 600_000;

    private static final Comparator<RoundActor> BY_PRIORITY = Comparator.comparing(
                    (RoundActor round) -> !round.openedImminent)
            .thenComparingLong(RoundActor::getDeadlineMillis)
            .thenComparing(RoundActor::getId);

    /** The deferred announcements of one member. */
    private static final class Backlog {
        int roundCount;

        /** None of the rounds precedes this one. It only shortens the search. */
        RoundActor lowerBound;

        Backlog(RoundActor lowerBound) {
            this.lowerBound = lowerBound;
        }
    }

    private final EventLog log;
    private final Streams streams;

    /** One entry for each round, however many members lack it. */
    private final NavigableSet<RoundActor> deferred = new TreeSet<>(BY_PRIORITY);

    private final SortedMap<String, Backlog> backlogsByMember = new TreeMap<>();
    private long undecidedBytes;

    // The last rounds that the executing block has decided, whose windows are released together.
    private @Nullable Audience endedAudience;
    private long endedBytes;

    Announcements(EventLog log, Streams streams) {
        this.log = log;
        this.streams = streams;
    }

    void addStoredRound(RoundActor round) {
        if (round.getOutcome() == null) {
            undecidedBytes += RoundBudget.estimateBytes(round.getTerms());
            round.getUnannounced().stream().forEach(memberIndex -> addToBacklog(round, memberIndex));
        }
    }

    /** Returns a member whose full window prevents a new round with {@code audience}, or null. */
    @Nullable
    String findBlockingMember(Audience audience) {
        List<String> memberIds = audience.getOrganizationIds();
        if (undecidedBytes < MIN_UNDECIDED_BYTES
                || streams.selectCommonRules(log.getRules(), memberIds).has(Feature.DEFERRED_ANNOUNCEMENTS)) {
            return null;
        }
        for (String memberId : memberIds) {
            FlowWindows windows = findWindows(memberId);
            if (windows != null && !windows.canSendAnnouncement()) {
                return memberId;
            }
        }
        return null;
    }

    /** Sends or defers the announcement of a round that has just opened. */
    void announceRound(RoundActor round, StreamMessage announce, int peerCount) {
        boolean mayDefer = undecidedBytes >= MIN_UNDECIDED_BYTES && isDeferrable(round);
        int windowCount = round.getDeadlineMillis() - log.getTimeMillis() <= IMMINENT_MILLIS ? 2 : 1;
        long bytes = RoundBudget.estimateBytes(round.getTerms());
        undecidedBytes += bytes;
        List<String> memberIds = round.getAudience().getOrganizationIds();
        List<String> receivers = new ArrayList<>(memberIds.size());
        for (int memberIndex = 0; memberIndex < memberIds.size(); memberIndex++) {
            FlowWindows windows = findWindows(memberIds.get(memberIndex));
            if (mayDefer && windows != null && !windows.hasRoundCredit(windowCount, peerCount)) {
                round.openedImminent = windowCount == 2;
                round.getUnannounced().set(memberIndex);
                addToBacklog(round, memberIndex);
                continue;
            }
            receivers.add(memberIds.get(memberIndex));
            if (windows != null) {
                windows.addSentRound(bytes, isDeferrable(round));
            }
        }
        streams.broadcast(receivers, round.getId(), announce);
    }

    /**
     * Call it before the outcome is sent. A member retires the round with that message, so it needs no window.
     *
     * @param postponesBystanders whether {@link PostponedOutcomes} will release the bystanders' windows
     */
    void endRound(RoundActor round, boolean postponesBystanders) {
        long bytes = RoundBudget.estimateBytes(round.getTerms());
        undecidedBytes -= bytes;
        if (!postponesBystanders && round.getUnannounced().isEmpty()) {
            if (!round.getAudience().equals(endedAudience)) {
                releaseEndedRounds();
                endedAudience = round.getAudience();
            }
            endedBytes += bytes;
            return;
        }
        BitSet owners = round.getPledges().getOwners();
        List<String> memberIds = round.getAudience().getOrganizationIds();
        List<String> uninformedIds = new ArrayList<>(0);
        for (int memberIndex = 0; memberIndex < memberIds.size(); memberIndex++) {
            if (round.getUnannounced().get(memberIndex)) {
                removeFromBacklog(round, memberIndex);
                uninformedIds.add(memberIds.get(memberIndex));
            } else if (!postponesBystanders || owners.get(memberIndex)) {
                releaseWindow(round, memberIds.get(memberIndex));
            }
        }
        if (!uninformedIds.isEmpty()) {
            streams.broadcast(uninformedIds, round.getId(), RoundMessages.createAnnounce(round));
        }
    }

    void releaseWindow(RoundActor round, String memberId) {
        FlowWindows windows = findWindows(memberId);
        if (windows != null) {
            windows.removeSentRounds(RoundBudget.estimateBytes(round.getTerms()));
        }
    }

    /** Sends the deferred announcements that the windows admit: those of imminent rounds first, and then by deadline. */
    void sendDeferred(int peerCount, Consumer<RoundActor> markChanged) {
        for (String memberId : List.copyOf(backlogsByMember.keySet())) {
            Backlog backlog = Objects.requireNonNull(backlogsByMember.get(memberId));
            // A retired member has no windows. Its backlog ends with the rounds' decisions.
            FlowWindows windows = findWindows(memberId);
            while (windows != null && backlog.roundCount > 0 && windows.hasRoundCredit(2, peerCount)) {
                RoundActor round = findFirstDeferred(memberId, backlog.lowerBound);
                backlog.lowerBound = round;
                if (!round.openedImminent && !windows.hasRoundCredit(1, peerCount)) {
                    break;
                }
                removeFromBacklog(round, round.getAudience().findIndex(memberId));
                markChanged.accept(round);
                windows.addSentRound(RoundBudget.estimateBytes(round.getTerms()), /* isDeferrable= */ true);
                streams.send(memberId, round.getId(), RoundMessages.createAnnounce(round), /* urgent= */ true);
            }
        }
    }

    private RoundActor findFirstDeferred(String memberId, RoundActor lowerBound) {
        for (RoundActor round : deferred.tailSet(lowerBound)) {
            int memberIndex = round.getAudience().findIndex(memberId);
            if (memberIndex >= 0 && round.getUnannounced().get(memberIndex)) {
                return round;
            }
        }
        throw new InvariantViolation("the backlog of memberId=" + memberId + " counts a round that is not deferred");
    }

    private void addToBacklog(RoundActor round, int memberIndex) {
        deferred.add(round);
        Backlog backlog = backlogsByMember.computeIfAbsent(
                round.getAudience().getOrganizationId(memberIndex), _ -> new Backlog(round));
        backlog.roundCount++;
        if (BY_PRIORITY.compare(round, backlog.lowerBound) < 0) {
            backlog.lowerBound = round;
        }
    }

    private void removeFromBacklog(RoundActor round, int memberIndex) {
        BitSet unannounced = round.getUnannounced();
        unannounced.clear(memberIndex);
        if (unannounced.isEmpty()) {
            deferred.remove(round);
        }
        backlogsByMember.computeIfPresent(
                round.getAudience().getOrganizationId(memberIndex),
                (_, backlog) -> --backlog.roundCount == 0 ? null : backlog);
    }

    private static boolean isDeferrable(RoundActor round) {
        return round.getRules().has(Feature.DEFERRED_ANNOUNCEMENTS);
    }

    /** Call it before a block ends. */
    void releaseEndedRounds() {
        Audience audience = endedAudience;
        if (audience != null) {
            endedAudience = null;
            for (String memberId : audience.getOrganizationIds()) {
                FlowWindows windows = findWindows(memberId);
                if (windows != null) {
                    windows.removeSentRounds(endedBytes);
                }
            }
            endedBytes = 0;
        }
    }

    private @Nullable FlowWindows findWindows(String memberId) {
        releaseEndedRounds();
        return streams.findFlowWindows(memberId, log.getRules());
    }
}
