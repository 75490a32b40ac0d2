package dev.troth.audit.history;

import static dev.troth.protocol.json.JsonLayout.formatEnum;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.audit.DeliveryHistory;
import dev.troth.audit.Fixtures;
import dev.troth.audit.ScriptedFederation;
import dev.troth.audit.ScriptedHistory;
import dev.troth.audit.ScriptedOrganization;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.archive.ChainVerifier;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Pledge;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryIndexTest {
    private static final ScriptedFederation VERSION_1 = ScriptedFederation.run();
    private static final DeliveryHistory VERSION_2 = DeliveryHistory.run(Rules.VERSION_2, _ -> {});

    @TempDir
    Path directory;

    @Test
    void agreesWithTheStateOfEveryOrganizationWhenUpdatedInSteps() throws Exception {
        Set<String> observed = new HashSet<>();
        for (ScriptedHistory history : List.of(
                VERSION_1,
                VERSION_2,
                DeliveryHistory.runWithUpgrades(Rules.VERSION_1),
                DeliveryHistory.runWithUpgrades(Rules.VERSION_3),
                DeliveryHistory.run(Rules.VERSION_4, _ -> {}))) {
            for (ScriptedOrganization organization : history.getOrganizations()) {
                Files.deleteIfExists(getFile());
                for (long height = 1; height < organization.getBlocks().size(); height += 7) {
                    HistoryIndexer.updateIndex(getFile(), history.getFederation(), organization::readBlock, height);
                }
                updateIndex(history, organization);
                for (CSVRecord row : query((queries, csv) -> queries.writePledges(null, null, csv))) {
                    Pledge pledge = organization
                            .getQueries()
                            .getPledge(Identifiers.getName(row.get("pledge_id")))
                            .toProto();
                    List<String> states = select(row, "status", "disposition", "response");
                    assertThat(states)
                            .containsExactly(
                                    formatEnum(pledge.getStatus()),
                                    formatEnum(pledge.getDisposition()),
                                    formatEnum(pledge.getEffectResponse()));
                    assertThat(select(row, "round_id", "committed_kw", "price_per_mwh"))
                            .containsExactly(
                                    pledge.getRoundId(),
                                    "" + pledge.getCommittedKw(),
                                    "" + pledge.getTerms().getPricePerMwh());
                    assertThat(row.get("issued_at").isEmpty()).isNotEqualTo(pledge.getEffectIssued());
                    assertThat(row.get("condition_lost_at").isEmpty()).isNotEqualTo(pledge.getConditionLost());
                    observed.addAll(states);
                }
                assertThat(query((queries, csv) -> queries.writeRounds(null, null, null, csv)))
                        .filteredOn(row -> !row.get("status").equals("OPEN"))
                        .map(row -> select(row, "round_id", "status", "committed_kw"))
                        .containsExactlyInAnyOrderElementsOf(
                                organization.getQueries().listRounds(true, "", 100).getRoundsList().stream()
                                        .map(round -> List.of(
                                                round.getId(),
                                                formatEnum(round.getStatus()),
                                                "" + round.getCommittedKw()))
                                        .toList());
            }
        }
        assertThat(observed).contains("REFUSED", "WITHDRAWN", "COMMITTED", "CONDITION_UNMET", "DECLINED", "EXPIRED");
    }

    @Test
    void readsTheIndexOfRelease040() throws Exception {
        checkReleasedIndex(Fixtures.HISTORY_INDEX_FILE);
    }

    @Test
    void readsTheIndexOfRelease050() throws Exception {
        checkReleasedIndex(Fixtures.VERSION_5_INDEX_FILE);
    }

    private void checkReleasedIndex(Path fixtureFile) throws Exception {
        Files.copy(fixtureFile, getFile());

        assertThat(query((queries, csv) -> queries.writePledges(null, null, csv)))
                .filteredOn(row -> row.get("disposition").equals("COMMITTED"))
                .map(row -> select(row, "pledge_id", "committed_kw", "price_per_mwh", "delivered_kwh"))
                .containsExactly(List.of("c:standby-5", "40", "5", "1"));
    }

    @Test
    void refusesAnotherHistoryThatAddsNoBlock() throws Exception {
        DeliveryHistory other = DeliveryHistory.run(Rules.VERSION_3, _ -> {});
        HistoryIndexer.updateIndex(getFile(), VERSION_2.getFederation(), VERSION_2.a::readBlock, 9);

        for (long lastHeight : List.of(8L, 9L)) {
            assertThatThrownBy(() -> HistoryIndexer.updateIndex(
                            getFile(), other.getFederation(), other.a::readBlock, lastHeight))
                    .hasMessageContaining("at height=" + lastHeight);
        }
    }

    /** Release 0.4.0 opens and writes only format 1, and skips the events and messages that it does not know. */
    @Test
    void refusesAnIndexOfVersion5ThatAnEarlierReleaseHasWritten() throws Exception {
        DeliveryHistory history = DeliveryHistory.run(Rules.VERSION_5, _ -> {});
        updateIndex(history, history.a);
        try (var database = new Database(getFile(), /* readOnly= */ false)) {
            assertThat(database.queryLong("PRAGMA user_version")).isEqualTo(5);
            database.executeScript("PRAGMA user_version = 1");
        }

        assertThatThrownBy(() -> updateIndex(history, history.a)).hasMessageContaining("the index is incomplete");
    }

    @Test
    void callsNoShorterArchiveInvalid() throws Exception {
        HistoryIndexer.updateIndex(getFile(), VERSION_2.getFederation(), VERSION_2.a::readBlock, 9);

        assertThatThrownBy(() ->
                        HistoryIndexer.updateIndex(getFile(), VERSION_2.getFederation(), VERSION_2.a::readBlock, 8))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("the index is ahead");
    }

    /** A copy of both files during a transaction that has spilled its cache is what a killed update leaves. */
    @Test
    void readsAnIndexWhoseUpdateWasKilled() throws Exception {
        Path liveFile = directory.resolve("live.db");
        Files.copy(Fixtures.HISTORY_INDEX_FILE, liveFile);
        try (var database = new Database(liveFile, /* readOnly= */ false)) {
            database.executeScript("PRAGMA cache_size = 1; BEGIN IMMEDIATE; DELETE FROM pledges;"
                    + " INSERT INTO block_keys VALUES (hex(zeroblob(500000)), 1)");
            Files.copy(liveFile, getFile());
            Files.copy(Path.of(liveFile + "-journal"), Path.of(getFile() + "-journal"));
        }

        assertThat(query((queries, csv) -> queries.writePledges(null, null, csv)))
                .anyMatch(row -> row.get("pledge_id").equals("c:standby-5"));
    }

    @Test
    void findsRoundsByNameStatusAndTime() throws Exception {
        updateIndex(VERSION_1, VERSION_1.a);
        Window window = getWindow(VERSION_1.a, ScriptedFederation.FINALIZED_ROUND);

        assertThat(findRoundIds(null, "ING-PE")).containsExactly("a:evening-peak");
        assertThat(findRoundIds(null, "w")).containsExactly("a:tomorrow");
        assertThat(List.of("evening_peak", "%", "' OR 1 --"))
                .allSatisfy(text -> assertThat(findRoundIds(null, text)).isEmpty());
        assertThat(findRoundIds(createPeriod(window.getEndMillis() - 1, 1), "peak"))
                .hasSize(1);
        assertThat(findRoundIds(createPeriod(window.getEndMillis(), 1), "peak")).isEmpty();
        assertThat(findRoundIds(createPeriod(window.getStartMillis() - 1, 1), "peak"))
                .isEmpty();
        assertThat(query((queries, csv) -> queries.writeRounds(null, RoundStatus.ROUND_STATUS_ABORTED, "a:", csv)))
                .map(row -> select(row, "round_id", "opened_by", "cancelled_by"))
                .containsExactly(List.of(ScriptedFederation.CANCELLED_ROUND, "'=admin", "'=admin"));
    }

    @Test
    void reportsADeclineWithTheEnergyInsideThePeriod() throws Exception {
        updateIndex(VERSION_2, VERSION_2.b);
        long endMillis = getWindow(VERSION_2.b, DeliveryHistory.DECLINED_ROUND).getEndMillis();

        assertThat(query((queries, csv) ->
                        queries.writeReport(createPeriod(endMillis - 600_000, 600_000), "b:plant", csv)))
                .filteredOn(row -> row.get("round_id").equals(DeliveryHistory.DECLINED_ROUND))
                .map(row -> select(row, "pledge_id", "committed_kwh", "response"))
                .containsExactly(List.of("b:line", "5.000", "DECLINED"), List.of("b:shrunk", "0.166", ""));
    }

    @Test
    void refusesAlteredEventsAndAnotherLogAndKeepsWhatItHad() throws Exception {
        ScriptedOrganization organization = VERSION_1.a;
        HistoryIndexer.updateIndex(getFile(), VERSION_1.getFederation(), organization::readBlock, 1);
        byte[] before = Files.readAllBytes(getFile());

        assertThatThrownBy(() -> HistoryIndexer.updateIndex(
                        getFile(),
                        VERSION_1.getFederation(),
                        height -> organization.readBlock(height).toBuilder()
                                .setEvents(organization
                                        .readBlock(Math.min(height, 9))
                                        .getEvents())
                                .build(),
                        20))
                .hasMessageContaining("height 10 does not match its events_root");
        assertThatThrownBy(() -> updateIndex(VERSION_1, VERSION_1.b)).hasMessageContaining("is an index of a in");
        assertThatThrownBy(() -> updateIndex(VERSION_2, VERSION_2.a)).hasMessageContaining("has another block");
        assertThat(getFile()).hasBinaryContent(before);
    }

    @Test
    void refusesABlockThatRetiredKeysCertifyEvenIfItIsVerifiedAhead() throws Exception {
        ScriptedOrganization organization = VERSION_1.b;
        Certificate epochEnd = organization.getKeyHistory("b").getFirst();
        long height = Certificates.getTrustedHeader(epochEnd).getHeight() + 1;
        ArchivedBlock genuine = organization.readBlock(height);
        BlockHeader header = Certificates.getTrustedHeader(genuine.getCertificate()).toBuilder()
                .setKeyEpoch(0)
                .build();
        ArchivedBlock forged = genuine.toBuilder()
                .setCertificate(organization.certify(
                        header.toByteString(), organization.getPublicPart().getKeySet()))
                .build();
        var chain = new ChainVerifier(VERSION_1.getFederation(), "b", List.of(), 0, Hashes.ZERO);
        ChainVerifier.Candidate candidate = chain.verifyAhead(forged);
        assertThat(candidate.isCertified()).isTrue();
        assertThatThrownBy(() -> chain.verifyNextBlock(candidate)).hasMessageContaining("does not follow");

        while (chain.getHeight() + 1 < height) {
            chain.verifyNextBlock(organization.readBlock(chain.getHeight() + 1));
        }

        assertThatThrownBy(() -> chain.verifyNextBlock(candidate)).hasMessageContaining("was not in force");
    }

    private Path getFile() {
        return directory.resolve("log #1?.index");
    }

    private void updateIndex(ScriptedHistory history, ScriptedOrganization organization) throws Exception {
        HistoryIndexer.updateIndex(
                getFile(),
                history.getFederation(),
                organization::readBlock,
                organization.getBlocks().size());
    }

    private List<String> findRoundIds(Window period, String idPart) throws IOException {
        return query((queries, csv) -> queries.writeRounds(period, null, idPart, csv)).stream()
                .map(row -> row.get("round_id"))
                .toList();
    }

    private List<CSVRecord> query(BiConsumer<HistoryQueries, Appendable> writer) throws IOException {
        var csv = new StringBuilder();
        try (var queries = new HistoryQueries(getFile())) {
            writer.accept(queries, csv);
        }
        return CSVParser.parse(
                        csv.toString(), CSVFormat.RFC4180.builder().setHeader().get())
                .getRecords();
    }

    private static List<String> select(CSVRecord row, String... columns) {
        return Stream.of(columns).map(row::get).toList();
    }

    private static Window getWindow(ScriptedOrganization organization, String roundId) {
        return organization
                .getQueries()
                .getRoundSummary(roundId)
                .toProto()
                .getTerms()
                .getWindow();
    }

    private static Window createPeriod(long startMillis, long lengthMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + lengthMillis)
                .build();
    }
}
