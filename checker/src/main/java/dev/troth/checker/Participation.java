package dev.troth.checker;

import com.google.protobuf.ByteString;
import dev.troth.checker.WarningModel.Status;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StandDown;
import dev.troth.proto.Warning;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one organization's log shows of a round in whose audience it is. */
final class Participation implements ReachabilityScan.Round {
    final String roundId;
    final RoundTerms terms;
    final RulesVersion version;

    /** The organization's committed pledges. */
    List<LocalPledge> committed = List.of();

    /** The {@code remaining_kw} of each Notice, in order. */
    List<Long> remainingAmountsKw = List.of();

    /** That of the last Notice in the order of the events. {@link #remainingAmountsKw} grows only at a block's end. */
    long loggedRemainingKw = Long.MAX_VALUE;
    // These are empty without intervals: the outcome's totals, the current ones, and those of each Notice.
    List<Long> committedIntervalKw = List.of();
    List<Long> loggedIntervalKw = List.of();
    List<List<Long>> remainingIntervalKw = List.of();

    List<Warning> warnings = List.of();
    boolean homeUnreachable;
    List<String> abandonedBy = List.of();

    /** For each of {@link #abandonedBy} whose message a block of version 5 or later delivered: that block's height. */
    Map<String, Long> abandonmentHeights = Map.of();

    final AbandonmentModel abandonment = new AbandonmentModel();

    final long announcedMillis;

    /** The {@code assured_kw} and the unconfirmed organizations that each change of the feed's warnings must have. */
    List<Warning> feedTotals = List.of();

    /** The kW of the round that have a condition, and this organization's cancelled kW that have none. */
    long uncertainKw;

    private Map<Integer, Status> statuses = Map.of();

    /** The block time from which the round has stood down here. */
    long standDownMillis = Long.MAX_VALUE;

    @Nullable
    StandDown standDown;

    /** The home has shown that the deadline has passed. */
    boolean closed;

    @Nullable
    OutcomeSummary outcome;

    private @Nullable ByteString termsHash;
    private boolean isFinal;

    Participation(String roundId, RoundTerms terms, RulesVersion version, long announcedMillis) {
        this.announcedMillis = announcedMillis;
        this.roundId = Compaction.intern(roundId);
        this.terms = Compaction.intern(terms);
        this.version = Compaction.intern(version);
    }

    /** Empty in version 1. */
    ByteString getTermsHash() {
        if (termsHash == null) {
            termsHash = version.includesVersion2()
                    ? Compaction.intern(RoundHashes.hashTerms(roundId, terms))
                    : ByteString.EMPTY;
        }
        return termsHash;
    }

    void applyAbandonment(String memberId, BlockContext block) {
        abandonedBy = Compaction.append(abandonedBy, memberId);
        if (block.getVersion().includesVersion5() && version.includesVersion2()) {
            abandonmentHeights = new HashMap<>(abandonmentHeights);
            abandonmentHeights.put(memberId, block.getHeight());
        }
        updateWarningReasons(block);
    }

    @Override
    public String getRoundId() {
        return roundId;
    }

    @Override
    public Window getWindow() {
        return terms.getWindow();
    }

    @Override
    public boolean countsAsReachable(String homeId) {
        return !committed.isEmpty() && !homeUnreachable;
    }

    @Override
    public boolean isFinal() {
        return isFinal;
    }

    void markFinal() {
        isFinal = true;
    }

    void applyWarning(Warning warning, BlockContext block) {
        warnings = Compaction.append(warnings, warning);
        statuses = statuses.isEmpty() ? new HashMap<>(2) : statuses;
        Status.applyWarning(warning, statuses);
        updateWarningReasons(block);
    }

    /** Records each reason that the feed must give for a live effect from {@code block} on. */
    void updateWarningReasons(BlockContext block) {
        boolean isLate = block.getVersion().includesVersion5()
                && block.getTimeMillis() >= terms.getWindow().getEndMillis();
        if (standDown != null && standDown.getAtMillis() == standDown.getOrderedAtMillis() && !isLate) {
            return;
        }
        Warning warning = warnings.isEmpty() ? Warning.getDefaultInstance() : warnings.getLast();
        boolean countsCancelledEffect = false;
        for (LocalPledge pledge : committed) {
            Status status = statuses.getOrDefault(pledge.number, Status.ASSURED);
            if (pledge.isCancelled() || pledge.invalidatedHeight != 0) {
                countsCancelledEffect |= status == Status.ASSURED;
                continue;
            }
            long standDownAtMillis = standDown != null && standDown.getAtMillis() < pledge.window.getEndMillis()
                    ? standDown.getAtMillis()
                    : 0;
            WarningReason sharedReason = warning.getUnconfirmedOrganizationsCount() > 0
                            && missesTarget(pledge, warning.getAssuredKw(), warning.getIntervalAssuredKwList())
                    ? WarningReason.WARNING_REASON_TARGET_AT_RISK
                    : standDownAtMillis == 0
                            ? WarningReason.WARNING_REASON_CLEARED
                            : WarningReason.WARNING_REASON_STAND_DOWN;
            WarningReason reason = switch (status) {
                case UNACKNOWLEDGED -> WarningReason.WARNING_REASON_UNACKNOWLEDGED;
                case AT_RISK -> WarningReason.WARNING_REASON_CONDITION_AT_RISK;
                case CANCELLED, ASSURED -> sharedReason;
            };
            if (!abandonedBy.isEmpty()) {
                reason = WarningReason.WARNING_REASON_PARTLY_ABANDONED;
            } else if (homeUnreachable) {
                reason = WarningReason.WARNING_REASON_HOME_UNREACHABLE;
            }
            pledge.setWarning(new LocalPledge.FeedWarning(reason, standDownAtMillis), block.getHeight());
        }
        if (!warnings.isEmpty()) {
            long cancelledKw = standDownMillis == Long.MAX_VALUE ? uncertainKw : warning.getAssuredKw();
            long assuredKw = Math.max(0, warning.getAssuredKw() - (countsCancelledEffect ? cancelledKw : 0));
            long remainingKw = loggedRemainingKw == Long.MAX_VALUE && outcome != null
                    ? outcome.getCommittedKw()
                    : loggedRemainingKw;
            long deductedKw = countsCancelledEffect ? cancelledKw : 0;
            List<Long> intervalKw = IntStream.range(0, warning.getIntervalAssuredKwCount())
                    .mapToObj(interval -> Math.clamp(
                            warning.getIntervalAssuredKw(interval) - deductedKw, 0, loggedIntervalKw.get(interval)))
                    .toList();
            feedTotals = Compaction.append(
                    feedTotals,
                    Warning.newBuilder()
                            .setAssuredKw(Math.min(assuredKw, remainingKw))
                            .addAllIntervalAssuredKw(intervalKw)
                            .addAllUnconfirmedOrganizations(warning.getUnconfirmedOrganizationsList())
                            .build());
        }
    }

    boolean isAbandoned() {
        return outcome != null && outcome.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED;
    }

    /** Returns the home's outcome, whether the home or another member delivered it. */
    @Nullable
    OutcomeSummary findHomeOutcome() {
        return isAbandoned() ? abandonment.learnedOutcome : outcome;
    }

    /** Returns whether the last Notice is below the target that concerns {@code pledge}. */
    boolean missesTarget(LocalPledge pledge) {
        return !remainingAmountsKw.isEmpty()
                && missesTarget(
                        pledge,
                        remainingAmountsKw.getLast(),
                        remainingIntervalKw.isEmpty() ? List.of() : remainingIntervalKw.getLast());
    }

    /** {@code intervalKw} replaces {@code totalKw} unless it is empty. */
    boolean missesTarget(LocalPledge pledge, long totalKw, List<Long> intervalKw) {
        return intervalKw.isEmpty()
                ? totalKw < terms.getTargetKw()
                : new DayIntervals(terms).missesTarget(pledge.window, committedIntervalKw, intervalKw);
    }

    /** Returns whether an entry of the feed for {@code window} states the interval of {@code intervalKw} with the least margin. */
    boolean statesWorstInterval(Window window, long statedKw, long statedTargetKw, List<Long> intervalKw) {
        var intervals = new DayIntervals(terms);
        int worst = intervals.findWorstInterval(window, committedIntervalKw, intervalKw);
        return statedKw == intervalKw.get(worst) && statedTargetKw == intervals.getTargetKw(worst);
    }

    /** Returns the intervals of {@code window} whose target is {@code targetKw}. */
    IntStream streamIntervalsWithTarget(Window window, long targetKw) {
        var intervals = new DayIntervals(terms);
        return intervals.streamIntervals(window).filter(interval -> intervals.getTargetKw(interval) == targetKw);
    }
}
