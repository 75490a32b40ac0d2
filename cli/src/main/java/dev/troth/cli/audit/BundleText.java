package dev.troth.cli.audit;

import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.EventDescriptions;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.TimelineEntry;
import dev.troth.protocol.json.Times;
import java.io.PrintWriter;

/** Formats a verified round for a terminal. */
final class BundleText {
    private BundleText() {}

    static String summarize(VerifiedRound round) {
        RoundDecided decision = round.findDecision();
        BlockHeader last = round.events().getLast().header();
        return "round " + round.roundId() + " "
                + (decision == null ? "is undecided" : EventDescriptions.describeOutcome(decision.getSummary()))
                + (round.isSettled() ? " and is settled; " : " and is NOT settled; ")
                + round.events().size() + " events and " + round.certificateCount()
                + " certificates, with every event before height "
                + last.getHeight() + " (" + Times.formatTime(last.getTimeMillis())
                + "); later declines, notices, stand-downs and delivery reports may be missing";
    }

    static void printExplanation(CheckedBundle bundle, RoundExplanation explanation, PrintWriter out) {
        RoundTerms terms = explanation.getTerms();
        out.println(bundle.summary());
        bundle.remarks().forEach(out::println);
        out.println("target " + Quantities.formatPower(terms.getTargetKw()) + ", " + Text.formatTerms(terms));
        if (explanation.hasRemainingKw()) {
            out.println("remaining " + Quantities.formatPower(explanation.getRemainingKw()));
        }

        if (explanation.hasAssuredKw()) {
            out.println("assured " + Quantities.formatPower(explanation.getAssuredKw())
                    + (explanation.getUnconfirmedOrganizationsCount() == 0
                            ? ""
                            : ", unconfirmed: " + String.join(", ", explanation.getUnconfirmedOrganizationsList())));
        }

        if (explanation.hasDay()) {
            DayFindingsText.printResult(explanation, out);
        }
        Table timeline = new Table(
                explanation.getParticipantId().isEmpty() ? "EVENT" : "MESSAGE",
                "TIME",
                "HEIGHT",
                "KEY EPOCH",
                "ORGANIZATION",
                "DESCRIPTION");
        for (TimelineEntry entry : explanation.getTimelineList()) {
            timeline.addRow(
                    entry.getSequence(),
                    Times.formatTime(entry.getTimeMillis()),
                    entry.getHeight(),
                    entry.getKeyEpoch(),
                    entry.getOrganizationId(),
                    entry.getDescription());
        }
        out.println();
        timeline.print(out);

        Table pledges = new Table("PLEDGE", "RESOURCE", "KW", "COMMITTED KW", "RESULT", "EFFECT", "REASON");
        for (PledgeExplanation pledge : explanation.getPledgesList()) {
            pledges.addRow(
                    pledge.getId(),
                    pledge.getTerms().getResource(),
                    pledge.getTerms().getKw(),
                    pledge.getCommittedKw(),
                    formatEnum(pledge.hasRefusal() ? pledge.getRefusal().getCode() : pledge.getDisposition()),
                    formatEnum(pledge.getEffectState()),
                    pledge.getReason());
        }
        out.println();
        pledges.print(out);
    }
}
