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
        WarningReason sharedReason = warning.getUnconfirmedOrganizationsCount() > 0
                        && warning.getAssuredKw() < terms.getTargetKw()
                ? WarningReason.WARNING_REASON_TARGET_AT_RISK
                : standDown == null ? WarningReason.WARNING_REASON_CLEARED : WarningReason.WARNING_REASON_STAND_DOWN;
        boolean countsCancelledEffect = false;
        for (LocalPledge pledge : committed) {
            Status status = statuses.getOrDefault(pledge.number, Status.ASSURED);
            if (pledge.isCancelled() || pledge.invalidatedHeight != 0) {
                countsCancelledEffect |= status == Status.ASSURED;
                continue;
            }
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
            pledge.setWarning(
                    new LocalPledge.FeedWarning(reason, standDown == null ? 0 : standDown.getAtMillis()),
                    block.getHeight());
        }
        if (!warnings.isEmpty()) {
            long cancelledKw = standDownMillis == Long.MAX_VALUE ? uncertainKw : warning.getAssuredKw();
            long assuredKw = Math.max(0, warning.getAssuredKw() - (countsCancelledEffect ? cancelledKw : 0));
            long remainingKw = loggedRemainingKw == Long.MAX_VALUE && outcome != null
                    ? outcome.getCommittedKw()
                    : loggedRemainingKw;
            feedTotals = Compaction.append(
                    feedTotals,
                    Warning.newBuilder()
                            .setAssuredKw(Math.min(assuredKw, remainingKw))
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

    boolean missesTarget() {
        return !remainingAmountsKw.isEmpty() && remainingAmountsKw.getLast() < terms.getTargetKw();
    }
}
