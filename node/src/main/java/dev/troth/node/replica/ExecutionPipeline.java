package dev.troth.node.replica;

import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.ExecutedBlock;
import dev.troth.core.block.PreparedBlock;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.InvariantViolation;
import dev.troth.node.day.DayDriver;
import dev.troth.node.replica.BlockSource.CommittedBlock;
import dev.troth.node.replica.certification.Certifier;
import dev.troth.node.runtime.Stages;
import dev.troth.node.transfer.StateTransfer;
import dev.troth.proto.Certificate;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.TransferResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Moves committed blocks through the prepare, fold and seal stages to the certifier. Under load the stages overlap, each
 * on its own thread. A block occupies the pipeline until it is archived, and the pipeline pulls the next one only when it
 * has capacity, so a slow replica falls behind on disk and not in memory.
 */
final class ExecutionPipeline {
    /** Above the leader's limit on uncertified blocks, so that only a replica that is behind ever reaches it. */
    private static final int MAX_BLOCK_COUNT = 256;

    private static final long MAX_INPUT_BYTES = 16 << 20;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final Stages stages;
    private final BlockSource source;
    private final BlockReadAhead readAhead;
    private final StateTransfer transfer;
    private final BlockExecutor executor;
    private final Certifier certifier;
    private final CheckpointWriter checkpoints;
    private final StageTimer timer;
    private final BackgroundSolver solver;
    private final DayDriver days;
    private final Consumer<SealedBlock> beforeSigning;
    private final Consumer<SealedBlock> onSealed;

    /** Decides whether the block at {@code nextHeight} may execute now. */
    interface Gate {
        boolean allowsExecution(long nextHeight, long availableHeight);
    }

    private volatile Gate gate = (_, _) -> false;

    /** True from before the gate is asked until the block that it has admitted occupies the pipeline. */
    private volatile boolean isAdmitting;

    // Guarded by this.
    private final Deque<Integer> inputSizes = new ArrayDeque<>();
    private long inputBytes;

    private volatile long executedHeight;

    // Confined to the fold executor.
    private boolean isPreparingDecisions;

    /** {@code beforeSigning} and {@code onSealed} are called on the seal executor, before the block is certified. */
    ExecutionPipeline(
            Stages stages,
            BlockSource source,
            StateTransfer transfer,
            BlockExecutor executor,
            Certifier certifier,
            CheckpointWriter checkpoints,
            StageTimer timer,
            BackgroundSolver solver,
            DayDriver days,
            Consumer<SealedBlock> beforeSigning,
            Consumer<SealedBlock> onSealed) {
        this.stages = stages;
        this.source = source;
        this.transfer = transfer;
        readAhead = new BlockReadAhead(source, transfer);
        this.executor = executor;
        this.certifier = certifier;
        this.checkpoints = checkpoints;
        this.timer = timer;
        this.solver = solver;
        this.days = days;
        this.beforeSigning = beforeSigning;
        this.onSealed = onSealed;
        this.executedHeight = executor.getLoadedHeight();
    }

    void start(Gate executionGate) {
        gate = executionGate;
        stages.prepare().execute(this::admitBlocks);
        // Covers the waits that no event ends: a lost transfer, a repair, a slow checkpoint.
        stages.prepare().repeat(RETRY_INTERVAL, this::admitBlocks);
    }

    /** Calls must be serial. */
    void onCommitted(long height) {
        // Not in the task: after a wait for the store, each queued task would find only one more block to read ahead.
        source.onCommitted(height);
        stages.prepare().execute(this::admitBlocks);
    }

    void onFetchResponse(TransferResponse response) {
        stages.prepare().execute(() -> {
            source.onFetchResponse(response);
            admitBlocks();
        });
    }

    /** Frees the capacity of the oldest block in the pipeline. */
    synchronized void onArchived() {
        if (!hasCapacity()) {
            stages.prepare().execute(this::admitBlocks);
        }
        inputBytes -= inputSizes.removeFirst();
    }

    /** Thread-safe. */
    long getExecutedHeight() {
        return executedHeight;
    }

    /**
     * Returns whether every admitted block is below {@code height} and has left the pipeline, and the log has committed {@code height}: an archive that
     * is ahead of the log proves that the log was cut. Call it on the publish executor, while the gate is closed.
     */
    synchronized boolean canSkipTo(long height) {
        return !isAdmitting
                && inputSizes.isEmpty()
                && source.getNextHeight() <= height
                && checkpoints.isIdle()
                && source.getCommittedHeight() >= height;
    }

    /**
     * Continues from the checkpoint at {@code height}, which the store has received. It runs {@code onLoaded} on the
     * publish executor, and {@code onSkipped}, which must open the gate, after that.
     */
    void skipTo(long height, Consumer<ChainState> onLoaded, Runnable onSkipped) {
        stages.fold().execute(() -> {
            transfer.fetchLivePages();
            executor.loadCheckpoint();
            solver.clearDecisions();
            executedHeight = executor.getLoadedHeight();
            if (executedHeight != height) {
                throw new InvariantViolation(
                        "the installed checkpoint has height=" + executedHeight + ", expected " + height);
            }
            stages.publish().execute(() -> {
                certifier.skipTo(height);
                checkpoints.skipTo(height);
                ChainState state = Objects.requireNonNull(executor.getLoadedChainState());
                onLoaded.accept(state);
                stages.prepare().execute(() -> {
                    source.skipTo(height);
                    readAhead.onStateInstalled(state);
                    onSkipped.run();
                    admitBlocks();
                });
            });
        });
    }

    private synchronized boolean hasCapacity() {
        return inputSizes.size() < MAX_BLOCK_COUNT && inputBytes < MAX_INPUT_BYTES;
    }

    private synchronized void reserveCapacity(int inputSize) {
        inputSizes.add(inputSize);
        inputBytes += inputSize;
    }

    /** Prepares one block a task, so that the fold need not wait for the end of a backlog. */
    private void admitBlocks() {
        isAdmitting = true;
        CommittedBlock block = hasCapacity()
                        && !checkpoints.isBehind()
                        && gate.allowsExecution(source.getNextHeight(), source.getAvailableHeight())
                ? readAhead.takeNextBlock()
                : null;
        if (block == null) {
            isAdmitting = false;
            return;
        }
        timer.startStage(block.height(), StageTimer.Stage.EXECUTE);
        reserveCapacity(block.inputs().size());
        isAdmitting = false;
        BlockStageEvent event = BlockStageEvent.beginStage("prepare");
        PreparedBlock prepared = executor.prepare(block.height(), block.inputs(), checkpoints.getStoredHeight());
        event.endStage(block.height(), prepared.getBlock());
        stages.fold().execute(() -> executeBlock(block, prepared));
        stages.prepare().execute(this::admitBlocks);
    }

    private void executeBlock(CommittedBlock block, PreparedBlock prepared) {
        BlockStageEvent event = BlockStageEvent.beginStage("fold");
        ExecutedBlock executed = executor.execute(prepared);
        event.endStage(block.height());
        executedHeight = block.height();

        stages.seal().execute(() -> sealBlock(block, executed));
        solver.addDecisions(executor.listBackgroundDecisions());
        days.onExecuted(executor.listDayTasks(), executed.getOutput().timeMillis());
        if (!isPreparingDecisions) {
            prepareDecisions();
        }
    }

    /** Each step is a task of its own, so blocks and reads run between them. */
    private void prepareDecisions() {
        isPreparingDecisions = executor.prepareDecisions();
        if (isPreparingDecisions) {
            stages.fold().execute(this::prepareDecisions);
        }
    }

    private void sealBlock(CommittedBlock block, ExecutedBlock executed) {
        BlockStageEvent event = BlockStageEvent.beginStage("seal");
        SealedBlock sealed = executor.seal(executed);
        event.endStage(block.height());
        timer.startStage(block.height(), StageTimer.Stage.CERTIFY);
        beforeSigning.accept(sealed);
        Certificate certificate = block.certificate();
        ReplicaSignature signature = certificate == null ? certifier.signAndBroadcast(sealed) : null;
        onSealed.accept(sealed);
        stages.publish().execute(() -> {
            if (certificate != null) {
                certifier.offerCertificate(block.height(), certificate);
            }
            certifier.onSealed(sealed, signature);
        });
    }
}
