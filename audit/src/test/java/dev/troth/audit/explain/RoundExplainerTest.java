package dev.troth.audit.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.audit.ScriptedFederation;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.TimelineEntry;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;

class RoundExplainerTest {
    private static final ScriptedFederation HISTORY = ScriptedFederation.run();

    @Test
    void saysWhyEachOfferDidOrDidNotCount() throws Exception {
        assertThat(explain(ScriptedFederation.FINALIZED_ROUND).getPledgesList())
                .extracting(
                        PledgeExplanation::getId,
                        PledgeExplanation::getCommittedKw,
                        pledge -> pledge.getReason().replaceFirst("( at |: ).*", ""))
                .containsExactly(
                        tuple("a:own", 10L, "it had no condition"),
                        tuple("b:first", 0L, "replaced by b:second"),
                        tuple("b:regretted", 0L, "withdrawn"),
                        tuple("c:shared", 70L, "it had no condition"),
                        tuple("d:unmet", 0L, "its condition was false"),
                        tuple("b:second", 30L, "its condition held"),
                        tuple("d:late", 0L, "refused"));
        assertThat(explain(ScriptedFederation.ABORTED_ROUND).getPledges(0).getReason())
                .isEqualTo("its shared capacity was taken by a:evening-peak");
        assertThat(explain(ScriptedFederation.CANCELLED_ROUND).getPledges(0).getReason())
                .isEqualTo("the round aborted on cancellation");
    }

    @Test
    void listsWhoActedUnderWhichKeys() throws Exception {
        List<TimelineEntry> timeline =
                explain(ScriptedFederation.FINALIZED_ROUND).getTimelineList();
        assertThat(List.of(timeline.getFirst(), timeline.getLast()))
                .extracting(TimelineEntry::getOrganizationId, TimelineEntry::getKeyEpoch, TimelineEntry::getDescription)
                .containsExactly(
                        tuple("a", 0L, "=admin (token admin) opened the round for 100 kW"),
                        tuple("c", 1L, "reported the effect of c:shared as ACKNOWLEDGED"));
    }

    @Test
    void writesCsvWhoseCellsStayText() throws Exception {
        RoundExplanation explanation = explain(ScriptedFederation.FINALIZED_ROUND);
        StringBuilder timeline = new StringBuilder();
        StringBuilder pledges = new StringBuilder();
        ExplanationCsv.writeTimeline(explanation, timeline);
        ExplanationCsv.writePledges(explanation, pledges);

        assertThat(parseCsv(timeline).getFirst().get("description")).startsWith("'=admin");
        assertThat(parseCsv(pledges)).hasSize(7).allMatch(CSVRecord::isConsistent);
        assertThat(parseCsv(pledges).get(5).toMap())
                .containsEntry("condition", "{\"total_at_least_kw\":100}")
                .containsEntry("disposition", "COMMITTED")
                .containsEntry("complete_before", parseCsv(timeline).getLast().get("time"));
    }

    private static List<CSVRecord> parseCsv(CharSequence text) throws IOException {
        return CSVFormat.RFC4180
                .builder()
                .setHeader()
                .get()
                .parse(new StringReader(text.toString()))
                .getRecords();
    }

    private static RoundExplanation explain(String roundId) throws VerificationException {
        return RoundExplainer.explain(BundleVerifier.verify(HISTORY.getFederation(), HISTORY.exportRound(roundId)));
    }
}
