package dev.troth.checker;

import static dev.troth.checker.Check.VERIFIABLE_LOG;

import com.google.common.collect.Iterators;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Verifies one organization's blocks and gives them to a consumer. It stops at the first block that does not verify. */
final class LogReader {
    /** Chooses what receives an organization's verified blocks and their sizes in bytes. */
    interface ConsumerFactory {
        ObjIntConsumer<DecodedBlock> createConsumer(OrganizationModel model);
    }

    /** {@code keySet} is that of the block's epoch if all earlier blocks verify. */
    private record UnverifiedBlock(ArchivedBlock archived, KeySet keySet) {}

    private sealed interface Verdict {}

    private record Verified(ArchivedBlock archived, DecodedBlock decoded) implements Verdict {}

    private record Failed(String reason) implements Verdict {}

    final LogSummary summary;

    private final List<ReplicaLog> logs;
    private final HistoryChecker.BlockSource laterBlocks;
    private final @Nullable ChainChecker chain;
    private final ObjIntConsumer<DecodedBlock> consumer;
    private final Violations violations;
    private HistoryChecker.@Nullable Replay replay;
    private @Nullable Iterator<Verdict> laterVerdicts;
    private int initialHeight;
    private boolean failed;

    /**
     * @param logs the longest log, and then those to compare with it
     * @param chain null if the blocks have no certificates
     * @param consumer receives each block after {@code summary}, with its size in bytes
     */
    LogReader(
            LogSummary summary,
            List<ReplicaLog> logs,
            HistoryChecker.BlockSource laterBlocks,
            @Nullable ChainChecker chain,
            HistoryChecker.@Nullable Replay replay,
            ObjIntConsumer<DecodedBlock> consumer,
            Violations violations) {
        this.summary = summary;
        this.logs = logs;
        this.laterBlocks = laterBlocks;
        this.chain = chain;
        this.replay = replay;
        this.consumer = consumer;
        this.violations = violations;
    }

    /** Reads the longest log, and compares the others with it. */
    void readLog() {
        ReplicaComparison replicas = new ReplicaComparison(logs.subList(1, logs.size()), violations);
        Iterator<Verdict> verdicts = verifyAhead(logs.getFirst().blocks().iterator());
        while (!failed && verdicts.hasNext()) {
            Verdict verdict = verdicts.next();
            applyVerdict(verdict);
            if (!failed && verdict instanceof Verified(var archived, var _)) {
                replicas.compareBlock(summary.getHeight(), archived);
            }
        }
        initialHeight = summary.getHeight();
        if (!failed) {
            replicas.checkEnd(initialHeight);
        }
    }

    /** Continues the log until the later blocks end or {@code needsMore} is false. */
    void readLaterBlocks(BooleanSupplier needsMore) {
        while (!failed && needsMore.getAsBoolean()) {
            if (laterVerdicts == null) {
                laterVerdicts = verifyAhead(laterBlocks.readBlocks(summary.organizationId, initialHeight + 1L));
            }
            if (!laterVerdicts.hasNext()) {
                return;
            }
            applyVerdict(laterVerdicts.next());
        }
    }

    /** Returns the blocks that have verified, from height 1. */
    Iterator<ArchivedBlock> rereadBlocks() {
        Iterator<ArchivedBlock> initial =
                Iterators.limit(logs.getFirst().blocks().iterator(), initialHeight);
        return summary.getHeight() == initialHeight
                ? initial
                : Iterators.concat(
                        initial,
                        Iterators.limit(
                                laterBlocks.readBlocks(summary.organizationId, initialHeight + 1L),
                                summary.getHeight() - initialHeight));
    }

    private Iterator<Verdict> verifyAhead(Iterator<ArchivedBlock> blocks) {
        return new ParallelMapper<>(
                Iterators.transform(
                        blocks,
                        block -> new UnverifiedBlock(
                                block, chain == null ? KeySet.getDefaultInstance() : chain.advanceKeySet(block))),
                block -> block.archived().getSerializedSize(),
                this::verifyBlock);
    }

    private Verdict verifyBlock(UnverifiedBlock block) {
        ArchivedBlock archived = block.archived();
        try {
            BlockHeader header = chain == null
                    ? Certificates.parseHeader(archived.getCertificate())
                    : chain.verifyBlock(archived, block.keySet());
            return new Verified(archived, DecodedBlock.decode(header, archived));
        } catch (VerificationException | InvalidProtocolBufferException exception) {
            return new Failed(String.valueOf(exception.getMessage()));
        }
    }

    private void applyVerdict(Verdict verdict) {
        switch (verdict) {
            case Failed(var reason) -> reportFailure(reason);
            case Verified(var archived, var decoded) -> applyBlock(archived, decoded);
        }
    }

    private void applyBlock(ArchivedBlock archived, DecodedBlock decoded) {
        if (chain != null) {
            try {
                chain.append(decoded.header(), archived);
            } catch (VerificationException exception) {
                reportFailure(String.valueOf(exception.getMessage()));
                return;
            }
        }
        summary.addBlock(decoded);
        consumer.accept(decoded, archived.getSerializedSize());
        if (replay != null && !replay.reproduces(archived)) {
            violations.add(
                    VERIFIABLE_LOG,
                    "the replay of %s differs at block %d",
                    summary.organizationId,
                    summary.getHeight());
            replay = null;
        }
    }

    private void reportFailure(String reason) {
        failed = true;
        violations.add(VERIFIABLE_LOG, "block %d of %s: %s", summary.getHeight() + 1, summary.organizationId, reason);
    }
}
