package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_UNSPECIFIED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.Holders;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.owner.effect.OwnOutcome;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.Limits;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.OutcomeSummary;
import java.util.ArrayList;
import java.util.List;

/** Checks a home's outcome against what this organization pledged and locked. */
final class Resolutions {
    private Resolutions() {}

    /** Returns the effect or release of each of {@code pledges}, which are those that the outcome lists. */
    static List<PledgeEvent.Resolved> checkOutcome(Participation round, OwnOutcome outcome, List<OwnPledge> pledges)
            throws InvalidMessageException {
        OutcomeSummary summary = outcome.summary();
        boolean finalized = summary.getStatus() == ROUND_STATUS_FINALIZED;
        checkSummary(summary);
        List<DispositionDetail> details = outcome.details();
        if (pledges.size() != round.getPledges().getAcceptedCount() || outcome.dispositionCount() != pledges.size()) {
            throw new InvalidMessageException("the outcome does not list the receiver's "
                    + round.getPledges().getAcceptedCount() + " accepted pledges");
        }
        List<PledgeEvent.Resolved> resolutions = new ArrayList<>(pledges.size());
        int detailCount = 0;
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            Disposition disposition =
                    Disposition.forNumber(outcome.dispositions().applyAsInt(position));
            if (disposition == null
                    || disposition == DISPOSITION_UNSPECIFIED
                    || disposition == Disposition.DISPOSITION_ABANDONED
                    || (disposition == DISPOSITION_DECLINED && !pledge.isDeclined())) {
                throw new InvalidMessageException(
                        "pledge number=" + pledge.getNumber() + " has an unknown disposition");
            }
            if (disposition == DISPOSITION_STANDBY
                    && (!finalized
                            || pledge.isWithdrawn()
                            || round.getTerms().getStandbyKw() == 0
                            || !pledge.readStandby())) {
                throw new InvalidMessageException(
                        "pledge number=" + pledge.getNumber() + " cannot be retained as standby");
            }
            DispositionDetail detail = null;
            if (detailCount < details.size() && details.get(detailCount).getNumber() == pledge.getNumber()) {
                detail = requireValid(details.get(detailCount++));
            }
            long committedKw = disposition == DISPOSITION_COMMITTED
                    ? checkCommitment(round, pledge, detail == null ? 0 : detail.getCommittedKw(), finalized)
                    : 0;
            resolutions.add(new PledgeEvent.Resolved(disposition, committedKw, detail));
        }
        if (detailCount != details.size()) {
            throw new InvalidMessageException(
                    "details are out of order or name a pledge that the outcome does not list");
        }
        return resolutions;
    }

    static void checkSummary(OutcomeSummary summary) throws InvalidMessageException {
        if ((summary.getStatus() != ROUND_STATUS_FINALIZED && summary.getStatus() != ROUND_STATUS_ABORTED)
                || summary.getAbortReason() == AbortReason.UNRECOGNIZED
                || summary.getDecidedAtMillis() < 0
                || summary.getDecidedAtMillis() > Limits.MAX_TIME_MILLIS) {
            throw new InvalidMessageException("summary has an invalid status, abort_reason or decided_at");
        }
    }

    /** Returns the kW to commit. A {@code calledKw} of 0 means the whole pledge. */
    static long checkCommitment(Participation round, OwnPledge pledge, long calledKw, boolean finalized)
            throws InvalidMessageException {
        long committedKw = calledKw == 0 ? pledge.getKw() : calledKw;
        String problem;
        if (!finalized) {
            problem = "by an aborted round";
        } else if (pledge.isWithdrawn()) {
            problem = "after its withdrawal";
        } else if (pledge.isShared()
                && !round.getRules().has(Feature.GRANT_CLOSING)
                && !pledge.isLocked()
                && !pledge.isConsumedByDecline()) {
            problem = "without a lock";
        } else if (committedKw != pledge.getKw()
                && (committedKw < getMinimumKw(pledge) || committedKw > pledge.getKw())) {
            problem = "for kw=" + committedKw + ", which is not from " + getMinimumKw(pledge) + " to " + pledge.getKw();
        } else {
            return committedKw;
        }
        throw new InvalidMessageException("pledge number=" + pledge.getNumber() + " is committed " + problem);
    }

    private static long getMinimumKw(OwnPledge pledge) {
        long minKw = pledge.readMinKw();
        return minKw == 0 ? pledge.getKw() : minKw;
    }

    private static DispositionDetail requireValid(DispositionDetail detail) throws InvalidMessageException {
        Holders.requireValid(detail.getTakenByList());
        if (detail.getCalled()) {
            throw new InvalidMessageException("an outcome has called=true");
        }
        if (detail.getReason().length() > Limits.MAX_TEXT_LENGTH) {
            throw new InvalidMessageException("reason is longer than " + Limits.MAX_TEXT_LENGTH + " characters");
        }
        return detail;
    }
}
