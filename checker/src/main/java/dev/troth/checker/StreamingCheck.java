package dev.troth.checker;

import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.checker.history.History;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Checks the logs in two passes. The first verifies them and finds each round's last mention. The second applies them one
 * epoch of block time after another, and then checks and releases the rounds that no later block mentions.
 */
final class StreamingCheck {
    private record Log(OrganizationModel model, Iterator<ArchivedBlock> blocks) {}

    private final Map<String, OrganizationModel> models;
    private final FinalChecks checks;
    private final long epochBytes;

    StreamingCheck(Map<String, OrganizationModel> models, FinalChecks checks, long epochBytes) {
        this.models = models;
        this.checks = checks;
        this.epochBytes = epochBytes;
    }

    /** {@code readLogs} makes the first pass. */
    void checkLogs(History history, Function<LogReader.ConsumerFactory, List<LogReader>> readLogs) {
        try {
            Path directory = Files.createTempDirectory("troth-check");
            try {
                checkLogs(history, readLogs, directory);
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot use the temporary directory: " + exception.getMessage(), exception);
        }
    }

    private void checkLogs(
            History history, Function<LogReader.ConsumerFactory, List<LogReader>> readLogs, Path directory) {
        List<LogReader> readers;
        Epochs epochs;
        try (RoundIndex index = new RoundIndex(directory, epochBytes)) {
            readers = readLogs.apply(model -> index.createIndexer(model.log));
            epochs = index.planEpochs();
        }
        ObservationSpill observations = new ObservationSpill(directory, epochs);
        observations.write(history);
        applyEpochs(
                readers.stream()
                        .map(reader -> new Log(
                                Objects.requireNonNull(models.get(reader.summary.organizationId)),
                                reader.rereadBlocks()))
                        .toList(),
                epochs,
                observations);
    }

    private void applyEpochs(List<Log> logs, Epochs epochs, ObservationSpill observations) {
        for (int index = 0; index < epochs.getCount(); index++) {
            int epoch = index;
            ParallelMapper.forEachInOwnTask(logs, log -> applyEpoch(log, epochs, epoch));
            Set<String> roundIds = new HashSet<>(epochs.listRoundIds(epoch));
            checks.checkRounds(
                    new FederationModel(models, roundIds), visitor -> observations.visitInParallel(epoch, visitor));
            ParallelMapper.forEachInOwnTask(logs, log -> log.model().releaseRounds(roundIds));
        }
    }

    private static void applyEpoch(Log log, Epochs epochs, int epoch) {
        LogSummary summary = log.model().log;
        int blockCount =
                epochs.getEndHeight(epoch, summary) - (epoch == 0 ? 0 : epochs.getEndHeight(epoch - 1, summary));
        int appliedCount = 0;
        var blocks = new ParallelMapper<>(
                Iterators.limit(log.blocks(), blockCount),
                ArchivedBlock::getSerializedSize,
                StreamingCheck::decodeBlock);
        for (; blocks.hasNext(); appliedCount++) {
            log.model().apply(blocks.next());
        }
        if (appliedCount != blockCount) {
            throw new IllegalStateException(
                    "the log of " + summary.organizationId + " is shorter than at its first read");
        }
    }

    private static DecodedBlock decodeBlock(ArchivedBlock block) {
        try {
            return DecodedBlock.decode(Certificates.getTrustedHeader(block.getCertificate()), block);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("a block has changed since its first read", exception);
        }
    }
}
