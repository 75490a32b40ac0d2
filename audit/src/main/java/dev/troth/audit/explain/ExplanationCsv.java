package dev.troth.audit.explain;

import static dev.troth.audit.SpreadsheetCsv.printRow;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.TimelineEntry;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Json;
import dev.troth.protocol.json.Times;
import java.io.IOException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** Writes an explanation's two tables as RFC 4180 CSV. */
public final class ExplanationCsv {
    private ExplanationCsv() {}

    public static void writePledges(RoundExplanation explanation, Appendable output) throws IOException {
        CSVPrinter csv = CSVFormat.RFC4180.print(output);
        csv.printRecord(
                "round_id",
                "pledge_id",
                "resource",
                "kw",
                "escrow",
                "condition",
                "price_per_mwh",
                "answered_at",
                "refusal",
                "disposition",
                "committed_kw",
                "reason",
                "applied_at",
                "effect_response",
                "effect_state",
                "condition_lost",
                "complete_before",
                "warning",
                "window_start",
                "window_end",
                "group",
                "day_cause");
        for (PledgeExplanation pledge : explanation.getPledgesList()) {
            PledgeTerms terms = pledge.getTerms();
            Window window = terms.hasWindow()
                    ? terms.getWindow()
                    : explanation.getTerms().getWindow();
            printRow(
                    csv,
                    explanation.getRoundId(),
                    pledge.getId(),
                    terms.getResource(),
                    terms.getKw(),
                    formatEnum(terms.getEscrow()),
                    terms.hasCondition() ? Json.print(terms.getCondition()) : "",
                    terms.getPricePerMwh(),
                    formatTime(pledge.getAnsweredAtMillis()),
                    formatEnum(pledge.getRefusal().getCode()),
                    formatEnum(pledge.getDisposition()),
                    pledge.getCommittedKw(),
                    pledge.getReason(),
                    formatTime(pledge.getAppliedAtMillis()),
                    formatEnum(pledge.getEffectResponse()),
                    formatEnum(pledge.getEffectState()),
                    pledge.getConditionLost(),
                    formatTime(explanation.getCompleteBeforeMillis()),
                    formatEnum(pledge.getWarning()),
                    formatTime(window.getStartMillis()),
                    formatTime(window.getEndMillis()),
                    terms.getGroup().getName(),
                    pledge.getDayCause());
        }
    }

    public static void writeTimeline(RoundExplanation explanation, Appendable output) throws IOException {
        CSVPrinter csv = CSVFormat.RFC4180.print(output);
        csv.printRecord(
                "round_id",
                "sequence",
                "time",
                "height",
                "key_epoch",
                "rules_version",
                "organization_id",
                "kind",
                "description");
        for (TimelineEntry entry : explanation.getTimelineList()) {
            printRow(
                    csv,
                    explanation.getRoundId(),
                    entry.getSequence(),
                    formatTime(entry.getTimeMillis()),
                    entry.getHeight(),
                    entry.getKeyEpoch(),
                    entry.getRulesVersion(),
                    entry.getOrganizationId(),
                    entry.getKind(),
                    entry.getDescription());
        }
    }

    private static String formatTime(long millis) {
        return millis == 0 ? "" : Times.formatTime(millis);
    }
}
