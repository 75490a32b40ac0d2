package dev.troth.checker;

import static dev.troth.checker.Check.DECLINES;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.NOTICES;
import static dev.troth.checker.Check.SETTLEMENT;

import dev.troth.proto.EffectReport;
import dev.troth.proto.Notice;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Vote;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Follows the declines, notices and activations of a version 2 round at its home. */
final class SettlementModel {
    /** The {@code remaining_kw} of each notice, in order. */
    final List<Long> remainingAmountsKw = new ArrayList<>();

    /** The block time of the last notice. */
    long noticeMillis;

    private final RoundModel round;
    private final Violations violations;
    private boolean noticeDue;

    SettlementModel(RoundModel round, Violations violations) {
        this.round = round;
        this.violations = violations;
    }

    void apply(RoundEvent event, String sender, long timeMillis) {
        switch (event.getKindCase()) {
            case EFFECT_REPORTED -> applyReport(event.getEffectReported(), sender);
            case DECIDED ->
                noticeDue = round.pledges.stream().anyMatch(pledge -> pledge.isCommitted() && pledge.cancelled);
            case STANDBY_CALLED -> noticeDue = true;
            case ACKNOWLEDGEMENT_TIMED_OUT ->
                event.getAcknowledgementTimedOut().getNumbersList().stream()
                        .map(round::findPledge)
                        .filter(Objects::nonNull)
                        .forEach(this::cancelPledge);
            case NOTICE_SENT -> applyNotice(event.getNoticeSent(), timeMillis);
            case APPLIED -> markUnissued(event.getApplied().getUnissuedList());
            case ACTIVATION_APPLIED -> {
                event.getActivationApplied().getNumbersList().forEach(number -> applyActivated(number, sender));
                markUnissued(event.getActivationApplied().getUnissuedList());
            }
            case SETTLED -> checkSettled();
            default -> {}
        }
    }

    boolean isNoticeDue() {
        return noticeDue;
    }

    void checkNoticeIsSent(String step) {
        if (noticeDue) {
            noticeDue = false;
            violations.add(NOTICES, "round %s %s without a notice for a declined or expired effect", round.id, step);
        }
    }

    private void applyReport(EffectReport report, String sender) {
        HomePledge pledge = round.findPledge(report.getNumber());
        if (pledge == null || !pledge.organizationId.equals(sender)) {
            violations.add(DECLINES, "round %s took a report from %s about a foreign number", round.id, sender);
            return;
        }
        if (!Terms.isCancelling(report.getResponse()) || pledge.timedOut) {
            return;
        }
        if (pledge.awaitsOwnReport) {
            pledge.awaitsOwnReport = false;
            return;
        }
        if (pledge.cancelled) {
            violations.add(EXACTLY_ONCE, "round %s logged two declines of %s", round.id, pledge.getId());
        }
        cancelPledge(pledge);
        HomePledge successor = round.findPledge(pledge.successorNumber);
        if (successor != null && !successor.cancelled) {
            successor.awaitsOwnReport = true;
            cancelPledge(successor);
        }
    }

    void cancelPledge(HomePledge pledge) {
        pledge.cancelled = true;
        if (round.outcome != null) {
            noticeDue |= pledge.isCommitted();
        } else if (!pledge.withdrawn) {
            pledge.leftOut = !round.precommitted || (pledge.shared && pledge.vote != Vote.VOTE_READY);
        }
    }

    private void applyNotice(Notice notice, long timeMillis) {
        RoundSolver solver = round.getSolver();
        BitSet withheld = solver.selectWithheld();
        if (!noticeDue && withheld.isEmpty()) {
            violations.add(NOTICES, "round %s sent a notice without a new decline", round.id);
            return;
        }
        noticeDue = false;
        BitSet holding = solver.solveCalled(pledge -> pledge.isLive() && !withheld.get(pledge.number - 1));
        List<Integer> lostNumbers = new ArrayList<>();
        for (HomePledge pledge : round.pledges) {
            if (pledge.isCommitted() && !pledge.cancelled && !pledge.lost && !holding.get(pledge.number - 1)) {
                pledge.lost = true;
                lostNumbers.add(pledge.number);
            }
        }
        long remainingKw = solver.sumCalledKw(holding);
        if (notice.getRemainingKw() != remainingKw
                || !notice.getIntervalRemainingKwList().equals(solver.listIntervalKw(holding))
                || !notice.getLostNumbersList().equals(lostNumbers)) {
            violations.add(
                    NOTICES,
                    "round %s sent remaining_kw=%d and lost_numbers=%s, expected %d and %s",
                    round.id,
                    notice.getRemainingKw(),
                    notice.getLostNumbersList(),
                    remainingKw,
                    lostNumbers);
        }
        remainingAmountsKw.add(remainingKw);
        noticeMillis = timeMillis;
    }

    private void applyActivated(int number, String sender) {
        HomePledge pledge = round.findPledge(number);
        if (pledge == null || !pledge.organizationId.equals(sender) || !pledge.activated || pledge.activationApplied) {
            violations.add(SETTLEMENT, "round %s took Activated for number %d, which awaits none", round.id, number);
        } else {
            pledge.activationApplied = true;
            pledge.reportedUnissued = false;
        }
    }

    private void markUnissued(List<Integer> numbers) {
        numbers.stream()
                .map(round::findPledge)
                .filter(Objects::nonNull)
                .forEach(pledge -> pledge.reportedUnissued = true);
    }

    private void checkSettled() {
        checkNoticeIsSent("settled");
        round.pledges.stream()
                .filter(pledge -> !round.retiredIds.contains(pledge.organizationId))
                .filter(pledge -> !round.appliedBy.contains(pledge.organizationId)
                        || (pledge.activated
                                ? !pledge.activationApplied
                                : pledge.deferred && !pledge.cancelled && !pledge.lost))
                .findFirst()
                .ifPresent(pledge -> violations.add(
                        SETTLEMENT,
                        "round %s settled before the effect or release of %s was acknowledged",
                        round.id,
                        pledge.getId()));
    }
}
