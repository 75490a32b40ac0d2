package dev.troth.core.escrow;

import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_HOME_UNREACHABLE;
import static dev.troth.proto.WarningReason.WARNING_REASON_PARTLY_ABANDONED;
import static dev.troth.proto.WarningReason.WARNING_REASON_STAND_DOWN;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_UNACKNOWLEDGED;

import dev.troth.core.actor.EventLog;
import dev.troth.core.day.IntervalTotals;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.WarningUpdates;
import dev.troth.core.view.IssuedWarning;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Warning;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an organization warns its agents of in one round. The feed's warnings are the differences between two states.
 *
 * @param warning the home's last one, with every pledge that is not assured
 * @param standDownAtMillis 0 without a stand-down
 */
record WarningState(
        @Nullable Warning warning, boolean homeUnreachable, long standDownAtMillis, List<String> abandonedBy) {
    static final WarningState NONE = new WarningState(null, false, 0, List.of());

    /** Each of a round's feed entries repeats them. */
    private static final int MAX_LISTED_ORGANIZATION_COUNT = 8;

    /** Returns an entry for each live effect whose reason, stand-down or organizations differ from {@code previous}. */
    List<IssuedWarning> listChanges(Participation round, WarningState previous, EventLog log) {
        boolean isLate = log.getRules().has(Feature.CHECKED_DEADLINES)
                && log.getTimeMillis() >= round.getWindow().getEndMillis();
        if (round.getStandDownMillis() == 0 && !isLate) {
            // An immediate stand-down gives every effect a notice at once, unless it arrives after the window.
            return List.of();
        }
        EffectWarning.Builder shared = EffectWarning.newBuilder()
                .setRoundId(round.getId())
                .setWindow(round.getWindow())
                .setTargetKw(round.getTerms().getTargetKw())
                .setStandDownAtMillis(standDownAtMillis)
                .addAllUnconfirmedOrganizations(listOrganizations());
        if (warning != null) {
            shared.setAssuredKw(round.getAssuredKw());
        }
        IntervalTotals remaining = round.findRemainingTotals();
        IntervalTotals assured =
                remaining == null || warning == null ? remaining : remaining.withCurrentKw(round.listAssuredKw());
        Map<WarningReason, EffectWarning> sharedByReason = new EnumMap<>(WarningReason.class);
        boolean hasOtherOrganizations = !listOrganizations().equals(previous.listOrganizations());
        List<IssuedWarning> entries = new ArrayList<>();
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (!pledge.isCommitted() || isCancelled(pledge)) {
                continue;
            }
            Window window = pledge.getWindow();
            WarningReason reason = findReason(round, pledge.getNumber(), window);
            if (reason != previous.findReason(round, pledge.getNumber(), window)
                    || getStandDownAtMillis(window) != previous.getStandDownAtMillis(window)
                    || (hasOtherOrganizations && reason != getReasonWithoutRisk(window))) {
                entries.add(new IssuedWarning(
                        assured == null
                                ? sharedByReason.computeIfAbsent(
                                        reason, _ -> shared.setReason(reason).build())
                                : describeInterval(shared.setReason(reason), assured, window),
                        pledge.getResourceId(),
                        pledge.getName(),
                        pledge.getCommittedKw()));
            }
        }
        return entries;
    }

    private EffectWarning describeInterval(EffectWarning.Builder entry, IntervalTotals assured, Window window) {
        if (warning != null) {
            entry.setAssuredKw(assured.getCurrentKw(window));
        }
        return entry.setWindow(window)
                .setTargetKw(assured.getTargetKw(window))
                .setStandDownAtMillis(getStandDownAtMillis(window))
                .build();
    }

    /** A stand-down does not concern an effect that ends before it. */
    private long getStandDownAtMillis(Window window) {
        return standDownAtMillis < window.getEndMillis() ? standDownAtMillis : 0;
    }

    /** Returns whether the warning's {@code assured_kw} counts {@code pledge} although that is cancelled. */
    boolean isOutdatedBy(OwnPledge pledge) {
        return warning != null
                && pledge.isCommitted()
                && isCancelled(pledge)
                && WarningUpdates.getNumberLists(warning).stream()
                        .allMatch(numbers -> Collections.binarySearch(numbers, pledge.getNumber()) < 0);
    }

    private static boolean isCancelled(OwnPledge pledge) {
        return pledge.isDeclined() || pledge.isExpired() || pledge.hasLostCondition();
    }

    /** Returns the entries that are in force for the effects that a call has just issued. */
    List<IssuedWarning> listForCall(Participation round, List<PledgeChange> changes, EventLog log) {
        Set<String> calledNames = new HashSet<>();
        for (PledgeChange change : changes) {
            if (change.event() instanceof PledgeEvent.Issued && change.pledge().isSet(PledgeField.RETAINED)) {
                calledNames.add(change.pledge().getName());
            }
        }
        return calledNames.isEmpty()
                ? List.of()
                : listChanges(round, NONE, log).stream()
                        .filter(entry -> calledNames.contains(entry.pledgeName()))
                        .toList();
    }

    private WarningReason findReason(Participation round, int number, Window window) {
        if (!abandonedBy.isEmpty()) {
            return WARNING_REASON_PARTLY_ABANDONED;
        }
        if (homeUnreachable) {
            return WARNING_REASON_HOME_UNREACHABLE;
        }
        if (warning == null || warning.getUnconfirmedOrganizationsCount() == 0) {
            return getReasonWithoutRisk(window);
        }
        if (Collections.binarySearch(warning.getUnacknowledgedNumbersList(), number) >= 0) {
            return WARNING_REASON_UNACKNOWLEDGED;
        }
        if (Collections.binarySearch(warning.getAtRiskNumbersList(), number) >= 0) {
            return WARNING_REASON_CONDITION_AT_RISK;
        }
        IntervalTotals totals = round.findRemainingTotals();
        boolean missesTarget = totals == null
                ? warning.getAssuredKw() < round.getTerms().getTargetKw()
                : totals.withCurrentKw(warning.getIntervalAssuredKwList()).missesTarget(window);
        return missesTarget ? WARNING_REASON_TARGET_AT_RISK : getReasonWithoutRisk(window);
    }

    private WarningReason getReasonWithoutRisk(Window window) {
        return getStandDownAtMillis(window) == 0 ? WARNING_REASON_CLEARED : WARNING_REASON_STAND_DOWN;
    }

    private List<String> listOrganizations() {
        List<String> ids =
                warning == null || !abandonedBy.isEmpty() ? abandonedBy : warning.getUnconfirmedOrganizationsList();
        return ids.subList(0, Math.min(ids.size(), MAX_LISTED_ORGANIZATION_COUNT));
    }
}
