package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.machine.StateMachine;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.ClosingBacklog;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replica.admin.MemorySettingPoller;
import dev.troth.node.replica.admin.RulesActivator;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.SerialExecutor.ScheduledTask;
import dev.troth.proto.Block;
import dev.troth.proto.ForwardedBatches;
import dev.troth.proto.Genesis;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * While this replica leads, batches commands and slices into blocks. It proposes only when there is an input, a timer is
 * due, the next rules version can be activated, or its term has no block yet. Runs on the propose executor, except where noted.
 */
final class BlockProposer {
    /** Commands and slices have separate budgets, so neither new work nor the closing of rounds starves the other. */
    private static final long MAX_COMMAND_BYTES = 256 << 10;

    /** A pledge causes about 1.7 times its own bytes in messages, which would queue without limit behind an equal budget. */
    private static final long MAX_SLICE_BYTES = 2 * MAX_COMMAND_BYTES;

    /** About 400 rounds of 40 pledges. */
    private static final int TIMER_WORK = 20_000;

    /**
     * Before rules version 6. With {@link #TIMER_WORK}, about 3,000 rounds of 40 pledges. Rounds that wait for a later block find the home's answers
     * stale by its own lag. The measurements are in journal/common-deadline-collapse.md.
     */
    private static final int COMMON_DEADLINE_WORK = 140_000;

    private static final int SALT_SEED_BYTES = 16;
    private static final Duration MAX_SLEEP = Duration.ofMillis(100);
    /** The clock counts whole milliseconds, so the last one before a timer is polled. */
    private static final Duration TIMER_POLL_INTERVAL = Duration.ofNanos(250_000);

    /** With the reduced timer work of such blocks, about 2,000 rounds a second. */
    private static final Duration THROTTLED_INTERVAL = Duration.ofMillis(50);

    private final Environment environment;
    private final SerialExecutor executor;
    private final ReplicaConfig config;
    private final ReplicatedLog log;
    private final GroupClock clock;
    private final PeerStreams peers;
    private final CheckpointWriter checkpoints;
    private final RulesActivator activator;
    private final MemorySettingPoller memorySetting;
    private final StageTimer timer;
    private final BackgroundSolver solver;
    private final RestartSurvey restartSurvey;
    private final CommandQueue commands = new CommandQueue();
    private volatile Certified certified;
    private volatile long budgetBytes;
    /** The height of the archive or the checkpoint at start. An election may precede the execution of that height. */
    private final long initialHeight;

    private volatile Sealed sealed;

    private final WaitingInputs inputs = new WaitingInputs();
    /** Set before the certified height is read, so a certificate that arrives in between wakes the proposer. */
    private final AtomicBoolean awaitingCertificate = new AtomicBoolean();

    private volatile @Nullable Leadership leadership;
    private @Nullable ScheduledTask wakeUp;
    private long wakeUpNanos;

    private record Certified(@Nullable ChainState state, long timeNanos) {}

    private record Sealed(
            long height,
            long leaderTerm,
            long blockTimeMillis,
            long nextTimerMillis,
            long commonDeadlineMillis,
            ClosingBacklog closingBacklog,
            List<Long> roundTimersMillis,
            boolean hasTimerBacklog,
            long timeNanos) {
        long findRoundTimerAfter(long timeMillis) {
            for (long dueMillis : roundTimersMillis) {
                if (dueMillis > timeMillis) {
                    return dueMillis;
                }
            }
            return Long.MAX_VALUE;
        }
    }

    /** The state of one term as leader. */
    private static final class Leadership {
        final long term;
        final long inheritedHeight;
        final BlockPacer pacer;
        final BlockRateLimiter rateLimiter;
        final BlockTimeGate timeGate;
        final StallPacer stallPacer = new StallPacer();
        final ClosingPacer closingPacer = new ClosingPacer();
        final UncertifiedCommands uncertifiedCommands = new UncertifiedCommands();
        final CheckpointPacer checkpointPacer;
        long proposedHeight;
        long proposedTimeMillis;
        long proposedNanos;
        long proposedBudgetBytes;

        /** Null until this term has a block. */
        @Nullable
        Rules proposedRules;

        /** When the deferrable slices start a block. Null while none is known to wait. */
        @Nullable
        Long deferralEndNanos;

        boolean receiving;

        Leadership(
                long term,
                long inheritedHeight,
                BlockPacer pacer,
                BlockRateLimiter rateLimiter,
                BlockTimeGate timeGate,
                long nowNanos) {
            this.timeGate = timeGate;
            this.term = term;
            this.inheritedHeight = inheritedHeight;
            this.pacer = pacer;
            this.rateLimiter = rateLimiter;
            this.checkpointPacer = new CheckpointPacer(nowNanos);
            this.proposedHeight = inheritedHeight;
        }
    }

    BlockProposer(
            Environment environment,
            SerialExecutor executor,
            ReplicaConfig config,
            ReplicatedLog log,
            GroupClock clock,
            PeerStreams peers,
            CheckpointWriter checkpoints,
            RulesActivator activator,
            MemorySettingPoller memorySetting,
            StageTimer timer,
            BackgroundSolver solver,
            BlockExecutor loadedState,
            long initialArchiveHeight) {
        this.initialHeight = Math.max(loadedState.getLoadedHeight(), initialArchiveHeight);
        this.environment = environment;
        this.executor = executor;
        this.config = config;
        this.log = log;
        this.clock = clock;
        this.peers = peers;
        this.checkpoints = checkpoints;
        this.activator = activator;
        this.memorySetting = memorySetting;
        this.timer = timer;
        this.solver = solver;
        this.budgetBytes = new HeapBudget(environment.getMaxHeapBytes()).getMaxChargedBytes();
        this.restartSurvey = new RestartSurvey(executor, log, peers, this::proposeWhenDue);
        this.certified = new Certified(loadedState.getLoadedChainState(), environment.getMonotonicNanos());
        this.sealed = new Sealed(
                loadedState.getLoadedHeight(),
                /* leaderTerm= */ 0,
                /* blockTimeMillis= */ 0,
                loadedState.getLoadedNextTimerMillis(),
                /* commonDeadlineMillis= */ 0,
                ClosingBacklog.NONE,
                /* roundTimersMillis= */ List.of(),
                /* hasTimerBacklog= */ false,
                environment.getMonotonicNanos());
        clock.setConfirmationListener(this::wakeIfLeading);
    }

    /** Returns false if the batches are refused because too many are waiting. Any thread may call this. */
    boolean offerCommands(ForwardedBatches batches) {
        boolean accepted = commands.offer(batches, environment.getMonotonicNanos());
        onInputQueued(InputPriority.NORMAL);
        return accepted;
    }

    void onLeaderChanged(long term) {
        timer.onLeaderChanged();
        restartSurvey.onLeaderChanged(log.getStatus());
        commands.advanceTerm(term);
        Leadership ended = leadership;
        if (ended != null && ended.receiving) {
            peers.stopReceiving();
        }
        leadership = null;
    }

    void onLeading(long term, long committedHeight) {
        // By the time that this task runs, the pipeline may have executed a later leader's blocks.
        Sealed last = sealed;
        long knownHeight = last.leaderTerm() > term ? initialHeight : Math.max(last.height(), initialHeight);
        if (committedHeight < knownHeight) {
            throw new InvariantViolation(
                    "The Raft log ends at height=" + committedHeight + ", before the executed or archived height="
                            + knownHeight + ": a majority of replicas has lost its log");
        }
        onLeaderChanged(term);
        long nowNanos = environment.getMonotonicNanos();
        leadership = new Leadership(
                term,
                committedHeight,
                new BlockPacer(config.minBlockInterval(), nowNanos),
                new BlockRateLimiter(nowNanos, environment.isHostCrowded()),
                new BlockTimeGate(log, clock),
                nowNanos);
        proposeWhenDue();
    }

    /** Called on the seal executor. */
    void onSealed(SealedBlock block) {
        long previousTimerMillis = sealed.nextTimerMillis();
        long nextTimerMillis = block.getOutput().nextTimerMillis();
        boolean hasTimerBacklog = nextTimerMillis <= block.getHeader().getTimeMillis();
        sealed = new Sealed(
                block.getHeight(),
                block.getBlock().getLeaderTerm(),
                block.getHeader().getTimeMillis(),
                nextTimerMillis,
                block.getOutput().commonDeadlineMillis(),
                block.getOutput().closingBacklog(),
                block.getOutput().roundTimersMillis(),
                hasTimerBacklog,
                environment.getMonotonicNanos());
        if (nextTimerMillis != previousTimerMillis || hasTimerBacklog) {
            wakeIfLeading();
        }
    }

    /** Sets the heap from which the next blocks take their budget. A change causes a block. Thread-safe. */
    void setGroupHeapBytes(long heapBytes) {
        budgetBytes = new HeapBudget(heapBytes).getMaxChargedBytes();
    }

    /** Called on the publish executor. */
    void onCertified(ChainState state) {
        certified = new Certified(state, environment.getMonotonicNanos());
        if (awaitingCertificate.getAndSet(false)) {
            wakeIfLeading();
        }
    }

    /** Waking a thread is a noticeable part of a small block's cost, and a follower has no use for it. */
    private void wakeIfLeading() {
        if (leadership != null) {
            executor.execute(this::proposeWhenDue);
        }
    }

    private void onSliceQueued(Slice slice, boolean isDeferrable) {
        InputPriority priority = isDeferrable ? InputPriority.DEFERRABLE : InputPriority.classifySlice(slice);
        onInputQueued(priority);
        // A sender may hold other slices back on purpose.
        if (priority.exceeds(InputPriority.NORMAL)) {
            long sentMillis =
                    Certificates.getTrustedHeader(slice.getCertificate()).getTimeMillis();
            timer.onSliceReceived(TimeUnit.MILLISECONDS.toNanos(environment.getWallMillis() - sentMillis));
        }
    }

    private void onInputQueued(InputPriority priority) {
        if (priority.exceeds(InputPriority.BACKGROUND)) {
            timer.onInputQueued();
        }
        if (inputs.raisePriority(priority)) {
            wakeIfLeading();
        }
    }

    private void proposeWhenDue() {
        Leadership current = leadership;
        if (current == null) {
            return;
        }
        current.timeGate.releaseBlocks();
        long nowNanos = environment.getMonotonicNanos();
        OptionalLong clockMillis = clock.getConfirmedTimeMillis();
        awaitingCertificate.set(true);
        Certified lastCertified = certified;
        ChainState state = lastCertified.state();
        long certifiedHeight = state == null ? 0 : state.getHeight();
        current.stallPacer.setCertifiedHeight(certifiedHeight);
        current.uncertifiedCommands.removeCertifiedBlocks(certifiedHeight);
        long uncertifiedCount =
                Math.max(0, current.proposedHeight - certifiedHeight - current.stallPacer.getUncertifiedCount());
        current.pacer.setUncertifiedCount(uncertifiedCount, lastCertified.timeNanos());
        if (certifiedHeight < current.inheritedHeight || clockMillis.isEmpty()) {
            scheduleWakeUp(nowNanos, MAX_SLEEP.toNanos());
            return;
        }
        long minTimeMillis = state == null ? 0 : state.getTimeMillis();
        long timeMillis = Math.max(clockMillis.getAsLong(), minTimeMillis);
        Sealed lastSealed = sealed;
        current.closingPacer.setBacklog(lastSealed.closingBacklog(), lastSealed.height());
        if (isHeartbeatDue(current, timeMillis, nowNanos)) {
            current.timeGate.submitBlock(
                    draftBlock(current, timeMillis, nowNanos, /* behindStall= */ false), minTimeMillis);
            current.proposedTimeMillis = timeMillis;
        }
        if (current.pacer.isPipelineFull()
                && !current.closingPacer.mayExceedPipeline(timeMillis, uncertifiedCount + /* a heartbeat */ 1)) {
            if (isStallBlockDue(current, nowNanos)) {
                current.timeGate.submitBlock(
                        draftBlock(current, timeMillis, nowNanos, /* behindStall= */ true), minTimeMillis);
            }
            scheduleWakeUp(nowNanos, getStallDelayNanos(lastSealed, timeMillis));
            return;
        }
        // Receiving needs the state of a certified block.
        awaitingCertificate.set(state == null);
        if (!current.receiving && state != null) {
            current.receiving = true;
            peers.startReceiving(state.getInboxState(), this::onSliceQueued);
        }
        // Receiving comes first, because it lets this leader answer the surveys of peers that restart with it.
        if (current.inheritedHeight > 0 && !restartSurvey.allowsProposal(sealed.leaderTerm())) {
            scheduleWakeUp(nowNanos, MAX_SLEEP.toNanos());
            return;
        }
        long delayNanos = getDelayNanos(current, timeMillis, nowNanos);
        if (delayNanos == 0) {
            InputPriority priority = inputs.findPriority(() -> hasInputs(current));
            if (getTimerDelayNanos(current, timeMillis) == 0 || (priority != null && priority.isImmediate())) {
                current.pacer.recordImmediateBlock(nowNanos);
            }
            current.timeGate.submitBlock(
                    draftBlock(current, timeMillis, nowNanos, /* behindStall= */ false), minTimeMillis);
            current.proposedTimeMillis = timeMillis;
            delayNanos = getDelayNanos(current, timeMillis, nowNanos);
        }
        scheduleWakeUp(nowNanos, delayNanos);
    }

    /**
     * Returns whether a slow log needs the next heartbeat before the last one has been executed. Otherwise each gap between
     * its blocks would restart grace. A stall of execution, or the first of a fast log, must still cause such a gap.
     */
    private boolean isHeartbeatDue(Leadership current, long timeMillis, long nowNanos) {
        Sealed last = sealed;
        long sealedMillis = timeMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - last.timeNanos());
        ChainState state = certified.state();
        return timeMillis - current.proposedTimeMillis >= StateMachine.HEARTBEAT_MILLIS
                && last.leaderTerm() == current.term
                && last.height() < current.proposedHeight
                && last.nextTimerMillis() <= last.blockTimeMillis() + StateMachine.HEARTBEAT_MILLIS
                && sealedMillis - last.blockTimeMillis() >= StateMachine.HEARTBEAT_MILLIS / 2
                && state != null
                && current.proposedHeight - state.getHeight() < ReplicatedLog.MAX_UNCERTIFIED_BLOCKS
                && log.getStatus().committedHeight() <= last.height();
    }

    /** A full pipeline does not delay the blocks of a common deadline. */
    private static long getStallDelayNanos(Sealed last, long timeMillis) {
        long remainingMillis = last.closingBacklog().deadlineMillis() - timeMillis;
        return remainingMillis > 0 && remainingMillis < StallPacer.INTERVAL.toMillis()
                ? TimeUnit.MILLISECONDS.toNanos(remainingMillis)
                : StallPacer.INTERVAL.toNanos();
    }

    /** The execution of any replica may lag. If the log does, further blocks would only add to its load. */
    private boolean isStallBlockDue(Leadership current, long nowNanos) {
        Sealed last = sealed;
        long stallNanos = last.height() < current.proposedHeight ? nowNanos - last.timeNanos() : 0;
        return current.stallPacer.isDue(nowNanos - current.proposedNanos, stallNanos)
                && log.getStatus().committedHeight() >= current.proposedHeight
                && getLastRules(current).has(Feature.STALL_BLOCKS)
                && hasInputs(current);
    }

    /** Returns the time until the next block, as far as is known now. */
    private long getDelayNanos(Leadership current, long timeMillis, long nowNanos) {
        if (current.closingPacer.isBlockDue(timeMillis)) {
            return 0;
        }
        boolean needsBlock = current.proposedHeight == current.inheritedHeight
                || selectNextRules(current) != getLastRules(current)
                || current.proposedBudgetBytes != budgetBytes;
        long delayNanos = Math.max(
                needsBlock ? 0 : getTimerDelayNanos(current, timeMillis),
                current.pacer.getDelayNanos(nowNanos, InputPriority.IMMEDIATE));
        if (mustThrottleTimers(current, nowNanos)) {
            delayNanos = Math.max(delayNanos, current.proposedNanos + THROTTLED_INTERVAL.toNanos() - nowNanos);
        }
        InputPriority priority = inputs.findPriority(() -> hasInputs(current));
        return priority == null ? delayNanos : Math.min(delayNanos, getInputDelayNanos(current, priority, nowNanos));
    }

    private long getInputDelayNanos(Leadership current, InputPriority priority, long nowNanos) {
        long delayNanos = current.pacer.getDelayNanos(nowNanos, priority);
        if (priority == InputPriority.DEFERRABLE) {
            if (current.deferralEndNanos == null) {
                current.deferralEndNanos = nowNanos + peers.getMaxDeferral().toNanos();
            }
            delayNanos = Math.max(delayNanos, current.deferralEndNanos - nowNanos);
        }
        return Math.max(delayNanos, current.rateLimiter.getDelayNanos(nowNanos, priority));
    }

    /** A backlog can change rows faster than they are stored, and the next checkpoint would then stall every round. */
    private boolean mustThrottleTimers(Leadership current, long nowNanos) {
        return sealed.hasTimerBacklog()
                && isStoreBehind(current, nowNanos)
                && getLastRules(current).has(Feature.THROTTLED_TIMERS);
    }

    /** The rounds of a common deadline have changed rows already, and throttling them would make their answers stale. */
    private int getCommonDeadlineWork(Leadership current, Rules rules, long timeMillis, long nowNanos) {
        if (rules.has(Feature.CLOSING_PRIORITY)) {
            return current.closingPacer.getWork(timeMillis);
        }
        return isStoreBehind(current, nowNanos) ? 0 : COMMON_DEADLINE_WORK;
    }

    private boolean isStoreBehind(Leadership current, long nowNanos) {
        return current.checkpointPacer.isPostponed(nowNanos, checkpoints.getStoredHeight());
    }

    private long getTimerDelayNanos(Leadership current, long timeMillis) {
        Sealed last = sealed;
        boolean timerInFlight =
                last.height() < current.proposedHeight && current.proposedTimeMillis >= last.nextTimerMillis();
        long dueMillis = timerInFlight ? last.findRoundTimerAfter(current.proposedTimeMillis) : last.nextTimerMillis();
        long remainingMillis = dueMillis - timeMillis;
        if (remainingMillis <= 0) {
            return 0;
        }
        Duration wholeMillis = Duration.ofMillis(Math.min(remainingMillis - 1, MAX_SLEEP.toMillis()));
        return Math.max(wholeMillis.toNanos(), TIMER_POLL_INTERVAL.toNanos());
    }

    private boolean hasInputs(Leadership current) {
        return commands.hasBatches(current.term) || (current.receiving && peers.hasSlices());
    }

    private BlockDraft draftBlock(Leadership current, long timeMillis, long nowNanos, boolean behindStall) {
        byte[] saltSeed = new byte[SALT_SEED_BYTES];
        environment.getRandom().nextBytes(saltSeed);
        Rules rules = selectNextRules(current);
        Block.Builder block = Block.newBuilder()
                .setLeaderTerm(current.term)
                .setBehindStall(behindStall)
                .setRulesVersion(rules.getVersion())
                .setSaltSeed(ByteString.copyFrom(saltSeed));
        boolean throttlesTimers = mustThrottleTimers(current, nowNanos);
        if (rules.has(Feature.LOGGED_TIMER_WORK)) {
            block.setTimerWork(throttlesTimers ? StateMachine.THROTTLED_TIMER_WORK : TIMER_WORK);
            block.setCommonDeadlineWork(getCommonDeadlineWork(current, rules, timeMillis, nowNanos));
            block.setMaxRoundWork(solver.getMaxRoundWork());
        } else {
            block.setThrottlesTimers(throttlesTimers);
        }
        current.proposedBudgetBytes = budgetBytes;
        if (rules.has(Feature.FLOW_CONTROL)) {
            block.setMaxChargedBytes(current.proposedBudgetBytes);
        }
        if (rules.has(Feature.PLEDGE_MEMORY_SETTING)) {
            block.setPledgeMemoryGib(memorySetting.selectGib());
        }
        // A write updates the height first, so this order never pairs an old height with a reduced count.
        long pendingSourceCount = checkpoints.getPendingSourceCount();
        if (current.checkpointPacer.isDue(nowNanos, checkpoints.getStoredHeight(), pendingSourceCount)
                && !current.checkpointPacer.yieldsToDeadline(
                        nowNanos, environment.getWallMillis(), sealed.commonDeadlineMillis())) {
            current.checkpointPacer.onProposed(nowNanos, current.proposedHeight + 1);
            block.setCheckpoint(true);
        }
        timer.onProposing(current.proposedHeight + 1);
        inputs.clearPriority();
        current.deferralEndNanos = null;
        List<ByteString> batches = List.of();
        if (current.proposedHeight == 0) {
            block.setGenesis(Genesis.newBuilder()
                    .setFederation(config.federation())
                    .setOrganizationId(config.organizationId())
                    .setAdminToken(config.adminToken()));
        } else {
            batches = commands.takeBatches(current.term, MAX_COMMAND_BYTES);
        }
        // A block behind a stall exists to log timely offers.
        boolean defersSlices = !behindStall && current.closingPacer.defersLargeSlices(timeMillis);
        if (current.receiving) {
            block.addAllSlices(peers.takeSlices(
                    MAX_SLICE_BYTES, defersSlices ? ClosingPacer.MAX_SMALL_SLICE_BYTES : Integer.MAX_VALUE));
        }
        Block withoutCommands = block.build();
        BlockDraft draft = new BlockDraft(withoutCommands, batches);
        current.proposedHeight++;
        current.uncertifiedCommands.addBlock(current.proposedHeight, batches);
        current.proposedRules = rules;
        current.proposedNanos = nowNanos;
        if (hasInputs(current)) {
            inputs.raisePriority(InputPriority.NORMAL);
        }
        int sliceBytes = withoutCommands.getSerializedSize();
        int commandBytes = draft.countCommandBytes();
        // An input that arrived just now is not left over, so a budget must also have been mostly used.
        boolean full = (commandBytes >= MAX_COMMAND_BYTES && commands.hasBatches(current.term))
                || ((defersSlices || sliceBytes > MAX_SLICE_BYTES / 2) && peers.hasSlices());
        long payloadBytes = commandBytes + countMessageBytes(withoutCommands);
        current.checkpointPacer.addPayload(payloadBytes);
        if (behindStall) {
            current.stallPacer.onProposed(current.proposedHeight, draft, payloadBytes);
        } else {
            current.pacer.onProposed(nowNanos, payloadBytes, full);
            current.closingPacer.onProposed(current.proposedHeight, timeMillis);
            current.rateLimiter.onProposed(nowNanos, withoutCommands.getSlicesList(), full);
        }
        return draft;
    }

    /** Returns the rules of the last block. A leader proposes only once the blocks of earlier terms are certified. */
    private Rules getLastRules(Leadership current) {
        if (current.proposedRules != null) {
            return current.proposedRules;
        }
        ChainState state = certified.state();
        return state == null ? config.getInitialRules() : state.getRules();
    }

    private Rules selectNextRules(Leadership current) {
        if (current.proposedHeight == 0) {
            return config.getInitialRules();
        }
        Rules lastRules = getLastRules(current);
        memorySetting.pollMembers(lastRules);
        Rules selected = activator.selectRules(lastRules);
        // The activator asks the members of the certified key set, and an uncertified block may add another.
        return selected != lastRules && current.uncertifiedCommands.hasKeySetChange() ? lastRules : selected;
    }

    /** Leaves out the certificates, which are most of the bytes in a wide federation even when its load is low. */
    private static long countMessageBytes(Block block) {
        long byteCount = 0;
        for (Slice slice : block.getSlicesList()) {
            for (MessageBatch batch : slice.getBatchesList()) {
                byteCount += batch.getMessageBytes().size();
            }
        }
        return byteCount;
    }

    private void scheduleWakeUp(long nowNanos, long delayNanos) {
        if (wakeUp != null) {
            if (wakeUpNanos - (nowNanos + delayNanos) <= 0) {
                return;
            }
            wakeUp.cancel();
        }
        wakeUpNanos = nowNanos + delayNanos;
        wakeUp = executor.schedule(Duration.ofNanos(delayNanos), () -> {
            wakeUp = null;
            proposeWhenDue();
        });
    }
}
