package dev.troth.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.checker.evidence.Evidence;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EvidenceTest {
    private final RecordedRun run = new RecordedRun(Rules.NEWEST);

    @TempDir
    Path directory;

    private Evidence evidence;

    @BeforeEach
    void addHistory() throws IOException {
        run.recordFeed("east", List::of);
        run.history.record(createReply("east:a", "east:a"));
        evidence = new Evidence(directory);
        evidence.addHistory(run.history, run.getTimeMillis());
    }

    @Test
    void givesTheVerdictOfTheCheckInMemory() throws IOException {
        writeLogs(List.of());

        assertThat(checkEvidence())
                .hasToString(
                        run.createChecker().check(run.history, run.getLogs()).toString())
                .returns(true, CheckReport::isCorrect)
                .returns(1L, CheckReport::receiptCount);
    }

    @Test
    void checksEveryHistoryAndReplica() throws IOException {
        History second = new History();
        second.record(createReply("east:a", "east:stored"));
        evidence.addHistory(second, Long.MIN_VALUE);
        writeLogs(List.of(new ReplicaLog("east", "forked", run.getBlocks("west").subList(1, 2))));

        assertThat(checkEvidence().violationCounts()).containsOnlyKeys(Check.RECEIPTS, Check.VERIFIABLE_LOG);
    }

    @Test
    void completesTheCutWithBlocksThatWereCertifiedDuringTheExport() throws IOException {
        evidence.writeLogs(
                run.getFederation(),
                (id, height) -> {
                    List<ArchivedBlock> blocks = run.getBlocks(id);
                    return blocks.subList((int) height - 1, id.equals("east") && height == 1 ? 3 : blocks.size())
                            .iterator();
                },
                List.of());
        CheckReport report = evidence.check(checker -> checker.withSettledBy(RecordedRun.START_MILLIS - 1));

        assertThat(report.violationCounts()).doesNotContainKeys(Check.DURABILITY, Check.NO_DOUBLE_COUNT);
        assertThat(report.pledgeCount())
                .isEqualTo(run.createChecker().check(run.history, run.getLogs()).pledgeCount());
    }

    @Test
    void refusesAHistoryThatIsNewerThanTheLogs() throws IOException {
        writeLogs(List.of());
        evidence.addHistory(new History(), Long.MIN_VALUE);

        assertThatThrownBy(this::checkEvidence).hasMessageContaining("changed since its logs were exported");
    }

    @Test
    void namesATruncatedOrDamagedFile() throws IOException {
        writeLogs(List.of());
        Path file = directory.resolve("logs/east/blocks");
        byte[] bytes = Files.readAllBytes(file);
        byte[] damaged = bytes.clone();
        damaged[bytes.length / 2] ^= 1;

        // The last 4 bytes are the end mark, without which the file ends between two records.
        for (byte[] content : List.of(damaged, Arrays.copyOf(bytes, bytes.length - 4), new byte[0])) {
            Files.write(file, content);
            assertThatThrownBy(this::checkEvidence)
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("cannot read " + file);
        }
    }

    private Observation createReply(String pledgeId, String receiptPledgeId) {
        return new Observation.PledgeReply(
                "east",
                run.getRequest(pledgeId),
                PledgeStatus.PLEDGE_STATUS_ACCEPTED,
                ErrorCode.ERROR_CODE_UNSPECIFIED,
                run.getReceipt(receiptPledgeId));
    }

    private void writeLogs(List<ReplicaLog> replicaLogs) throws IOException {
        evidence.writeLogs(
                run.getFederation(), (id, height) -> run.getBlocks(id).listIterator((int) height - 1), replicaLogs);
    }

    private CheckReport checkEvidence() throws IOException {
        return evidence.check(checker -> checker);
    }
}
