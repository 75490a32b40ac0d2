package dev.troth.cli.audit;

import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.cli.day.DayText;
import dev.troth.client.MarketDays;
import dev.troth.proto.DayFindings;
import dev.troth.proto.DayResult;
import dev.troth.proto.OrganizationFinding;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.Times;
import java.io.PrintWriter;

/** Prints a day's logged result beside the audit's own. */
final class DayFindingsText {
    private DayFindingsText() {}

    static void printResult(RoundExplanation explanation, PrintWriter out) {
        RoundTerms terms = explanation.getTerms();
        out.println();
        out.println("As the home logged it: " + DayText.formatCost(terms, explanation.getDay()));
        if (explanation.hasDayFindings()) {
            printFindings(terms, explanation.getDayFindings(), out);
        }
    }

    private static void printFindings(RoundTerms terms, DayFindings findings, PrintWriter out) {
        DayResult result = findings.getResult();
        out.println("At the audit's prices: " + DayText.formatCost(terms, result));
        out.println(
                findings.getCheapestCost().equals(result.getCost())
                        ? "The audit's solver found no cheaper selection."
                        : "The audit's solver found a selection that costs "
                                + DayText.formatMoney(terms, findings.getCheapestCost()) + ".");
        if (findings.getHomeFavored()) {
            out.println(
                    "WARNING: the selection favors the home. Its own pledges account for most of the excess cost, and it is paid less in the cheaper one.");
        }
        if (findings.getExcludedOrganizationsCount() > 0) {
            out.println("NOTE: the home left out declined or unconfirmed pledges of "
                    + Text.sanitize(String.join(", ", findings.getExcludedOrganizationsList()))
                    + ". The bound covers them, and the audit's solver leaves them out too.");
        }
        var organizations = new Table("ORGANIZATION", "PAID", "PAID IN THE CHEAPEST", "SHARE OF THE GAP");
        for (OrganizationFinding own : findings.getOrganizationsList()) {
            organizations.addRow(
                    own.getOrganization(),
                    DayText.formatMoney(terms, own.getPayment()),
                    DayText.formatMoney(terms, own.getCheapestPayment()),
                    DayText.formatMoney(terms, own.getGapShare()));
        }
        out.println();
        organizations.print(out);
        var intervals = new Table("START", "TARGET KW", "COMMITTED KW", "AUDIT'S PRICE");
        for (int index = 0; index < findings.getIntervalPricesCount(); index++) {
            intervals.addRow(
                    Times.formatTime(
                            MarketDays.getIntervalWindow(terms, index, 1).getStartMillis()),
                    terms.getIntervals().getTargetKw(index),
                    result.getCommittedKw(index),
                    findings.getIntervalPrices(index));
        }
        out.println();
        intervals.print(out);
    }
}
