package dev.troth.node.replica.archive;

import com.google.common.base.Suppliers;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.archive.StoreScrub;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.replication.LogVerifier;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.StateFiles;
import dev.troth.proto.ArchiveStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole archive from the device, so that {@link ArchiveRepair} learns of damage in blocks that nobody else reads.
 * It also reads the Raft log, the state store and the history stores. It makes a slow pass each day, and a fast one when an operator is about to give up another copy. Runs on the archive
 * executor.
 */
public final class ArchiveScrubber {
    /** An empty file beside the archive. It exists from a pass that finds the state store damaged until one that does not. */
    private static final String STATE_DAMAGE_MARKER = "state-damaged";

    private static final Duration FIRST_PASS_DELAY = Duration.ofMinutes(10);
    private static final Duration DELAY_BETWEEN_PASSES = Duration.ofDays(1);
    private static final Duration BACKGROUND_STEP_INTERVAL = Duration.ofMillis(100);
    private static final Duration REQUESTED_STEP_INTERVAL = Duration.ofMillis(1);

    private final Environment environment;
    private final String replicaId;
    private final BlockArchive archive;
    private final SerialExecutor executor;
    private final ArchiveRepair repair;
    private final ReplicatedLog log;
    private final Supplier<SerialExecutor> storeExecutor;
    private final Supplier<SerialExecutor> stateExecutor;
    private final Disk disk;
    private volatile String stateDamage;
    private @Nullable Pass pass;

    public ArchiveScrubber(
            Environment environment,
            String replicaId,
            BlockArchive archive,
            SerialExecutor executor,
            ArchiveRepair repair,
            ReplicatedLog log) {
        this.environment = environment;
        this.replicaId = replicaId;
        this.archive = archive;
        this.executor = executor;
        this.repair = repair;
        this.log = log;
        this.disk = environment.openDisk(BlockArchive.DIRECTORY_NAME);
        this.stateDamage = disk.listFiles().contains(STATE_DAMAGE_MARKER)
                ? "its state store was damaged before its restart, and is being verified again"
                : "";
        this.storeExecutor = Suppliers.memoize(() -> environment.createExecutor("history-scrub"));
        this.stateExecutor = Suppliers.memoize(() -> environment.createExecutor("state-scrub"));
    }

    public void start() {
        executor.schedule(describeLastingDamage().isEmpty() ? FIRST_PASS_DELAY : Duration.ZERO, () -> {
            if (pass == null) {
                startPass();
            }
        });
    }

    /** Returns the damage that a pass has found and that no repair ends, or an empty string. Thread-safe. */
    public String describeLastingDamage() {
        long unlinkedHeight = archive.getUnlinkedHeight();
        return unlinkedHeight == 0
                ? stateDamage
                : "its archive has blocks of two histories, and the one at height=" + unlinkedHeight
                        + " does not follow its predecessor";
    }

    /** Returns the progress of a pass that started at most {@code maxAge} ago, or else of a new one. Thread-safe. */
    public CompletableFuture<ArchiveStatus> scrubArchive(Duration maxAge) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Pass current = pass == null || pass.getAge().compareTo(maxAge) > 0 ? startPass() : pass;
                    current.stepInterval = REQUESTED_STEP_INTERVAL;
                    StoreScrubPass.Progress stores = current.getStoreProgress();
                    return ArchiveStatus.newBuilder()
                            .setDurableHeight(archive.getSyncedHeight())
                            .setScrubbedHeight(current.scrubbedHeight)
                            .setScrubComplete(current.complete && stores.complete() && current.isStateComplete())
                            .setDamagedBlockCount(Math.clamp(
                                    repair.getDamagedCount() + stores.lostBlockCount(), 0, Integer.MAX_VALUE))
                            .setScrubbedStoreBytes(stores.verifiedBytes())
                            .setScrubbedStateBytes(current.statePass == null ? 0 : current.statePass.getVerifiedBytes())
                            .setStoreError(stores.error())
                            .build();
                },
                executor);
    }

    private void recordStateDamage(String damage) {
        if (damage.isEmpty() != stateDamage.isEmpty()) {
            if (damage.isEmpty()) {
                disk.delete(STATE_DAMAGE_MARKER);
            } else {
                disk.open(STATE_DAMAGE_MARKER).close();
            }
            disk.syncDirectory();
        }
        stateDamage = damage;
    }

    private Pass startPass() {
        if (pass != null && pass.storePass != null) {
            pass.storePass.cancel();
        }
        if (pass != null && pass.statePass != null) {
            pass.statePass.cancel();
        }
        Pass started = new Pass();
        started.startStatePass();
        OffloadSettings offload = environment.getOffloadSettings();
        if (offload != null) {
            started.storePass = new StoreScrubPass(
                    new StoreScrub(archive, offload.store(), replicaId),
                    storeExecutor.get(),
                    () -> started.stepInterval);
            started.storePass.start();
        }
        pass = started;
        executor.execute(started::runStep);
        return started;
    }

    /** One pass from height 1, and then over the Raft log, which is rewritten once if it is damaged. It stops when another replaces it. */
    private final class Pass {
        private final long startNanos = environment.getMonotonicNanos();
        private @Nullable StoreScrubPass storePass;
        private @Nullable StateScrubPass statePass;
        private volatile Duration stepInterval = BACKGROUND_STEP_INTERVAL;
        private long scrubbedHeight;
        private @Nullable LogVerifier logVerifier;
        private boolean logVerified;
        private boolean hasRequestedRewrite;
        private boolean isRewriting;
        private boolean complete;

        Duration getAge() {
            return Duration.ofNanos(environment.getMonotonicNanos() - startNanos);
        }

        StoreScrubPass.Progress getStoreProgress() {
            if (storePass != null) {
                return storePass.getProgress();
            }
            boolean isAllLocal = archive.getOffloadedSegmentCount() == 0;
            String error = isAllLocal ? "" : "it has offloaded segments, and no history_storage is configured";
            return new StoreScrubPass.Progress(0, 0, error, /* complete= */ isAllLocal);
        }

        void startStatePass() {
            StateFiles files = environment.getStateFiles();
            if (files != null) {
                statePass = new StateScrubPass(
                        files, stateExecutor.get(), () -> stepInterval, ArchiveScrubber.this::recordStateDamage);
                statePass.start();
            }
        }

        boolean isStateComplete() {
            return statePass == null || statePass.isComplete();
        }

        private void verifyLog() {
            if (logVerifier == null) {
                logVerifier = log.createVerifier();
            }
            try {
                logVerified = logVerifier != null && logVerifier.verifyRecords(ArchiveRepair.VERIFICATION_STEP_BYTES);
            } catch (RecoverableCorruptionException e) {
                if (hasRequestedRewrite) {
                    throw e;
                }
                hasRequestedRewrite = true;
                isRewriting = true;
                logVerifier = null;
                log.rewriteLog(() -> executor.execute(() -> isRewriting = false));
            }
        }

        /** The stores can take many days to read. Meanwhile, the pass repeats its local part each day. */
        private void startNextPass() {
            if ((storePass == null || storePass.getProgress().complete()) && isStateComplete()) {
                startPass();
                return;
            }
            scrubbedHeight = 0;
            logVerifier = null;
            logVerified = false;
            hasRequestedRewrite = false;
            complete = false;
            stepInterval = BACKGROUND_STEP_INTERVAL;
            if (isStateComplete()) {
                startStatePass();
            }
            executor.execute(this::runStep);
        }

        void runStep() {
            if (!equals(pass)) {
                return;
            }
            if (complete) {
                startNextPass();
                return;
            }
            if (scrubbedHeight < archive.getHeight()) {
                scrubbedHeight = archive.verifyBlocks(
                        new HeightRange(scrubbedHeight + 1, archive.getHeight()),
                        ArchiveRepair.VERIFICATION_STEP_BYTES);
            }
            if (scrubbedHeight >= archive.getHeight() && !isRewriting) {
                verifyLog();
            }
            complete = logVerified && scrubbedHeight >= archive.getHeight();
            executor.schedule(complete ? DELAY_BETWEEN_PASSES : stepInterval, this::runStep);
        }
    }
}
