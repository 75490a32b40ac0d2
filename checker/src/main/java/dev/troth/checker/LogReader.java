package dev.troth.checker;

import static dev.troth.checker.Check.VERIFIABLE_LOG;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Verifies one organization's blocks and gives them to its model. It stops at the first block that does not verify. */
final class LogReader {
    final OrganizationModel model;

    private final ChainChecker chain;
    private final boolean certified;
    private final Violations violations;
    private HistoryChecker.@Nullable Replay replay;
    private long height;
    private boolean failed;

    LogReader(
            OrganizationModel model,
            ChainChecker chain,
            boolean certified,
            HistoryChecker.@Nullable Replay replay,
            Violations violations) {
        this.model = model;
        this.chain = chain;
        this.certified = certified;
        this.replay = replay;
        this.violations = violations;
    }

    long getHeight() {
        return height;
    }

    /** Reads until {@code blocks} ends or {@code needsMore} is false. */
    void readBlocks(Iterator<ArchivedBlock> blocks, BooleanSupplier needsMore) {
        try {
            while (!failed && needsMore.getAsBoolean() && blocks.hasNext()) {
                ArchivedBlock block = blocks.next();
                model.apply(certified ? chain.append(block) : Certificates.parseHeader(block.getCertificate()), block);
                height++;
                if (replay != null && !replay.reproduces(block)) {
                    violations.add(VERIFIABLE_LOG, "the replay of %s differs at block %d", model.id, height);
                    replay = null;
                }
            }
        } catch (VerificationException | InvalidProtocolBufferException exception) {
            reportFailure(exception);
        }
    }

    void compareReplica(ReplicaLog log) {
        try {
            if (!failed) {
                chain.compareReplica(log);
            }
        } catch (VerificationException exception) {
            reportFailure(exception);
        }
    }

    private void reportFailure(Exception exception) {
        failed = true;
        violations.add(VERIFIABLE_LOG, "block %d of %s: %s", height + 1, model.id, exception.getMessage());
    }
}
