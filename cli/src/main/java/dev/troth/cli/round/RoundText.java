package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.cli.day.DayText;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StandDown;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Times;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints rounds and pledges for a terminal. */
public final class RoundText {
    static final String ABANDONMENT = "the home is retired, and the outcome is unknown";

    private RoundText() {}

    /** Returns one line that says where the round stands, as {@code organizationId} reported it. */
    public static String summarize(Round round, String organizationId) {
        var line = new StringBuilder(round.getId() + " " + formatEnum(round.getStatus()) + ": ");
        String target = (round.getTerms().hasIntervals() ? "up to " : "")
                + formatPower(round.getTerms().getTargetKw());
        switch (round.getStatus()) {
            case ROUND_STATUS_FINALIZED ->
                line.append(
                        round.hasDay()
                                ? DayText.summarizeResult(round) + formatRemainder(round)
                                : formatPower(round.getCommittedKw()) + " committed" + formatRemainder(round)
                                        + ", target " + target);
            case ROUND_STATUS_ABANDONED -> line.append(ABANDONMENT + ", target " + target);
            case ROUND_STATUS_ABORTED -> {
                line.append(formatEnum(round.getAbortReason()));
                if (round.getSmallestSelectionKw() > 0 && !round.getSearchLimited()) {
                    line.append(", the smallest selection that meets " + target + " has "
                            + formatPower(round.getSmallestSelectionKw()) + ", above the maximum");
                } else if (round.getShortfallKw() > 0 && RoundOptions.needsSolver(round.getTerms())) {
                    line.append(", no selection meets every target within the limits; at least "
                            + formatPower(round.getShortfallKw()) + " short");
                } else if (round.getShortfallKw() > 0) {
                    line.append(", " + formatPower(round.getShortfallKw()) + " short of " + target);
                }
            }
            default -> {
                line.append(formatPledged(round) + " pledged" + formatPledgedScope(round, organizationId) + ", ");
                if (round.hasHoldingKw()) {
                    line.append(formatPower(round.getHoldingKw()) + " with conditions met, ");
                }
                line.append("target " + target);
            }
        }
        if (round.getSearchLimited() && !round.hasDay()) {
            line.append(
                    round.getStatus() == RoundStatus.ROUND_STATUS_ABORTED
                            ? "; the search gave up at its step limit, so a selection that meets " + target
                                    + " may exist"
                            : "; the search gave up at its step limit, so a better selection may exist");
        }
        if (round.getOmittedOrganizationsCount() > 0) {
            line.append("; not in the audience, because not known to have rules version 4: "
                    + String.join(", ", round.getOmittedOrganizationsList()));
        }
        if (round.getUnannouncedOrganizationsCount() > 0) {
            line.append("; cannot pledge yet, because unreachable or without memory for more rounds: "
                    + String.join(", ", round.getUnannouncedOrganizationsList()));
        }
        if (round.getUnreachableOrganizationsCount() > 0) {
            line.append("; cannot pledge, because unreachable or not having admitted the home: "
                    + String.join(", ", round.getUnreachableOrganizationsList()));
        }
        if (round.getWaitingForCount() > 0) {
            line.append("; waiting for " + String.join(", ", round.getWaitingForList()));
        }
        line.append(formatStandDown(round)).append(formatWarnings(round));
        return Text.sanitize(line.toString());
    }

    /** Returns what declines have left of a finalized round, or nothing if there were none. */
    static String formatRemainder(Round round) {
        if (!round.hasRemainingKw()) {
            return "";
        }
        if (round.getTerms().hasIntervals()) {
            long lostCount = hasStoodDown(round) ? 0 : DayText.countLostIntervals(round);
            return " (up to " + formatPower(round.getRemainingKw()) + " remain"
                    + (lostCount > 0 ? ", " + lostCount + " intervals BELOW TARGET)" : ")");
        }
        boolean isBelowTarget = !hasStoodDown(round)
                && round.getRemainingKw() < round.getTerms().getTargetKw();
        return " (" + formatPower(round.getRemainingKw()) + " remain" + (isBelowTarget ? ", BELOW TARGET)" : ")");
    }

    /** The target counts until the time of a stand-down. */
    private static boolean hasStoodDown(Round round) {
        StandDown order = round.getStandDown();
        return round.hasStandDown()
                && order.getAtMillis() <= Math.max(order.getOrderedAtMillis(), System.currentTimeMillis());
    }

    /** Returns what a decided round has committed, and what has happened to that since. */
    static String formatCommitment(Round round) {
        return round.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED
                ? ABANDONMENT
                : formatPower(round.getCommittedKw())
                        + formatRemainder(round)
                        + formatStandDown(round)
                        + formatWarnings(round);
    }

    static String formatStandDown(Round round) {
        if (!round.hasStandDown()) {
            return "";
        }
        StandDown order = round.getStandDown();
        return "; STAND-DOWN at " + Times.formatTime(order.getAtMillis())
                + (order.getEndedBy().isEmpty() ? "" : " by " + order.getEndedBy()) + " (" + order.getReason() + ")"
                + (round.getStandDownUnconfirmedCount() == 0
                        ? ""
                        : ", not confirmed by " + String.join(", ", round.getStandDownUnconfirmedList()));
    }

    /** Returns nothing unless a warning is in force. */
    static String formatWarnings(Round round) {
        return (round.getUnconfirmedOrganizationsCount() == 0
                        ? ""
                        : "; WARNING: " + formatPower(round.getAssuredKw())
                                + " assured, not acknowledged or not reachable: "
                                + String.join(", ", round.getUnconfirmedOrganizationsList()))
                + (round.getAbandonedByCount() == 0
                        ? ""
                        : "; WARNING: abandoned by " + String.join(", ", round.getAbandonedByList()))
                + (round.getRetiredParticipantsCount() == 0
                        ? ""
                        : "; retired: " + String.join(", ", round.getRetiredParticipantsList()))
                + (round.getHomeUnreachable() ? "; WARNING: the home is unreachable" : "");
    }

    /** Requires {@code assured_kw}. */
    static String formatAssured(Round round) {
        return "Assured by acknowledgements: " + formatPower(round.getAssuredKw());
    }

    /** The kW of a day's pledges are for different times, and include every alternative, so their sum means nothing. */
    static String formatPledged(Round round) {
        return round.getTerms().hasIntervals() ? round.getPledgeCount() + " bids" : formatPower(round.getPledgedKw());
    }

    /** Away from the round's home, {@code pledged_kw} covers only the reporting organization's pledges. */
    static String formatPledgedScope(Round round, String organizationId) {
        return Identifiers.getOrganizationId(round.getId()).equals(organizationId) ? "" : " by " + organizationId;
    }

    static void print(Round round, String organizationId, PrintWriter out) {
        out.println(summarize(round, organizationId));
        out.println(Text.formatTerms(round.getTerms()));
        if (!round.getOpenedBy().isEmpty()) {
            out.println(Text.sanitize("Opened by " + round.getOpenedBy()
                    + (round.getCancelledBy().isEmpty() ? "" : ", cancelled by " + round.getCancelledBy())));
        }
        if (round.getTerms().getStandbyKw() > 0
                && round.getCommittedKw() > 0
                && round.getPledgedBy().isEmpty()) {
            out.println("Standby: " + formatPower(round.getCalledKw()) + " called, "
                    + formatPower(round.getAvailableStandbyKw()) + " available");
        }
        if (round.getDeliveryCount() > 0) {
            out.println("Delivered: " + round.getDeliveredKwh() + " kWh; pledges with a report: "
                    + round.getDeliveryCount());
        }
        if (round.hasAssuredKw()) {
            out.println(formatAssured(round));
        }
        if (round.getReceiptWithheld()) {
            out.println(
                    "The outcome is not verified: its receipt has other agents' terms, so this token does not get it.");
        }
        if (round.getTerms().hasIntervals()) {
            DayText.printDay(round, out);
        }
        if (round.getPledgesFiltered()) {
            out.println("Only the pledges of this agent's resources are listed.");
        }
        if (round.getPledgesCount() > 0) {
            printPledges(round.getPledgesList(), out);
        }
    }

    static void printPledges(List<Pledge> pledges, PrintWriter out) {
        if (pledges.stream()
                .anyMatch(pledge ->
                        pledge.getTerms().hasWindow() || pledge.getTerms().hasGroup())) {
            printDayPledges(pledges, out);
            return;
        }
        var table = new Table("PLEDGE", "RESOURCE", "POWER", "ESCROW", "STATUS", "DISPOSITION", "DETAIL");
        for (Pledge pledge : pledges) {
            table.addRow(
                    pledge.getId(),
                    pledge.getTerms().getResource(),
                    formatPower(pledge.getTerms().getKw()),
                    formatEnum(pledge.getTerms().getEscrow()),
                    formatEnum(pledge.getStatus()),
                    formatEnum(pledge.getDisposition()),
                    describeDetails(pledge));
        }
        table.print(out);
    }

    private static void printDayPledges(List<Pledge> pledges, PrintWriter out) {
        var table =
                new Table("PLEDGE", "RESOURCE", "POWER", "WINDOW", "PRICE", "GROUP", "STATUS", "DISPOSITION", "DETAIL");
        for (Pledge pledge : pledges) {
            PledgeTerms terms = pledge.getTerms();
            table.addRow(
                    pledge.getId(),
                    terms.getResource(),
                    formatPower(terms.getKw()),
                    terms.hasWindow() ? Text.formatWindow(terms.getWindow()) : "the round's",
                    terms.getPricePerMwh(),
                    terms.getGroup().getName(),
                    formatEnum(pledge.getStatus()),
                    formatEnum(pledge.getDisposition()),
                    describeDetails(pledge));
        }
        table.print(out);
    }

    private static boolean isAwaitingActivation(Pledge pledge) {
        return pledge.getDeferred()
                && !pledge.getEffectIssued()
                && !pledge.getConditionLost()
                && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
    }

    public static String describeDetails(Pledge pledge) {
        long calledKw = pledge.getCommittedKw();
        return Stream.of(
                        calledKw > 0 && calledKw < pledge.getTerms().getKw()
                                ? "called for " + formatPower(calledKw)
                                : "",
                        pledge.getCalled() ? "called from standby" : "",
                        pledge.getTakenByCount() > 0 ? "taken by " + String.join(", ", pledge.getTakenByList()) : "",
                        pledge.getReplacedBy().isEmpty() ? "" : "replaced by " + pledge.getReplacedBy(),
                        pledge.getChangePending() ? "change pending" : "",
                        pledge.hasWithdrawalRefusal() ? "withdrawal refused" : "",
                        isAwaitingActivation(pledge) ? "effect deferred" : "",
                        pledge.getConditionLost() ? "CONDITION LOST" : "",
                        pledge.getLate() ? "effect late" : "",
                        pledge.getReason(),
                        formatEnum(pledge.getEffectResponse()),
                        hasExpiredAcknowledgement(pledge) ? "ACKNOWLEDGEMENT EXPIRED" : "",
                        pledge.hasDeliveredKwh() ? "delivered " + pledge.getDeliveredKwh() + " kWh" : "",
                        formatEnum(pledge.getDeclineCause()),
                        pledge.getDeclineReason())
                .filter(detail -> !detail.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private static boolean hasExpiredAcknowledgement(Pledge pledge) {
        return pledge.getAcknowledgementExpired()
                && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
    }
}
