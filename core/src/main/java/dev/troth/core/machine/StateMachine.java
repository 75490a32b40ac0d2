package dev.troth.core.machine;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.escrow.EscrowOutput;
import dev.troth.core.home.day.DayTask;
import dev.troth.core.organization.Retirements;
import dev.troth.core.round.BackgroundDecision;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.Block;
import dev.troth.proto.KeySet;
import dev.troth.proto.MachineRow;
import dev.troth.proto.OrganizationRow;
import java.util.ArrayList;
import java.util.List;

/**
 * One organization's state as a deterministic function of its blocks. No client or peer input makes it throw.
 *
 * <p>{@link #prepare} and {@link #execute} are each called serially in height order, possibly on two threads. The store
 * may receive the changed state of any executed checkpoint at any time, in height order. Outputs do not depend on when
 * it does, or on whether the machine was loaded from one of those checkpoints.
 */
public final class StateMachine {
    /** While a grace period runs, a timer causes a block at least this often. */
    public static final long HEARTBEAT_MILLIS = 500;

    /**
     * The timer work of an empty block, counted in pledges. Due timers beyond it wait for the next block, so thousands of
     * simultaneous deadlines do not starve new pledges. A round's evaluation is never split.
     */
    public static final int DEFAULT_TIMER_WORK = 10_000;

    public static final int THROTTLED_TIMER_WORK = DEFAULT_TIMER_WORK / 10;

    /** The API may take half of the free heap. */
    private static final int FREE_BYTES_PER_RETAINED_BYTE = 4;

    private final StateReader store;
    private final EscrowLimits limits;

    // The prepare stage's state.
    private String organizationId;

    // The fold's state.
    private final ResourceViewCache resourceViews = new ResourceViewCache();
    private final DecisionPreparer decisionPreparer = new DecisionPreparer();
    private final CommonDeadlineMonitor deadlineMonitor = new CommonDeadlineMonitor();
    private Actors actors;
    private long timeMillis;
    private long leaderTerm;
    private Rules rules;

    private long evictedHeight;
    private long heapBudgetBytes;
    private boolean usesPlainOutcomes = true;

    private StateMachine(
            StateReader store, EscrowLimits limits, OrganizationRow organizationRow, MachineRow machineRow) {
        this.limits = limits;
        this.store = store;
        organizationId = organizationRow.getId();
        actors = new Actors(organizationRow, machineRow, store, limits);
        timeMillis = machineRow.getTimeMillis();
        leaderTerm = machineRow.getLeaderTerm();
        rules = Rules.decode(machineRow.getRulesVersion());
    }

    /** Loads the last stored checkpoint. An empty store is the state before genesis. */
    public static StateMachine load(StateReader store) {
        return load(store, EscrowLimits.DEFAULT);
    }

    static StateMachine load(StateReader store, EscrowLimits limits) {
        MachineRow machineRow = Table.MACHINE.findRow(store, MachineRow.parser(), "");
        return machineRow == null
                ? new StateMachine(store, limits, OrganizationRow.getDefaultInstance(), MachineRow.getDefaultInstance())
                : new StateMachine(
                        store, limits, Table.ORGANIZATION.getRow(store, OrganizationRow.parser(), ""), machineRow);
    }

    /**
     * Parses and validates a block's inputs and reads the rows that they name. May run during {@link #execute}.
     *
     * @param inbox the known members and their key histories, which verify a forwarded outcome
     * @param storedHeight the last checkpoint in the store, read before this call
     */
    public PreparedInput prepare(
            long height, Block block, List<Delivery> deliveries, InboxState inbox, long storedHeight) {
        if (height == 1) {
            if (!block.hasGenesis()) {
                throw new InvariantViolation("the block at height=1 has no genesis");
            }
            organizationId = block.getGenesis().getOrganizationId();
        }
        return InputPreparer.prepare(organizationId, store, height, block, deliveries, inbox, storedHeight);
    }

    /** Executes a block's messages, then its commands, then the due timers. */
    public BlockOutput execute(PreparedInput input) {
        beginBlock(input);
        FlowController flow = new FlowController(actors, input.block);
        Dispatcher dispatcher = new Dispatcher(actors, input, flow, usesPlainOutcomes);
        dispatcher.deliverMessages();
        List<List<CommandResult>> results = dispatcher.executeCommands();
        dispatcher.fireTimers();
        Retirements retirements = actors.organization.getRetirements();
        sendPostponedMessages(dispatcher, input.block.getCheckpoint() || retirements.hasClosingStreams());
        actors.rounds.getClosures().endBlock();
        retirements.closeStreams();
        flow.sendUpdates();
        KeySet nextKeySet = actors.organization.endBlock();
        dispatcher.deliverLocalMessages();
        actors.rounds.endBlock();
        List<OutgoingMessages> outgoing = actors.streams.endBlock(timeMillis);
        EscrowOutput pledges = actors.escrow.endBlock();
        return new BlockOutput(
                timeMillis,
                results,
                actors.log.endBlock(),
                outgoing,
                pledges.answeredPledges(),
                pledges.effects(),
                pledges.notices(),
                pledges.warnings(),
                actors.participations.endBlock(),
                actors.forwarding.listUnforwarded(),
                getNextTimerMillis(),
                deadlineMonitor.findDeadlineMillis(actors.participations.getUndecidedCounts(), timeMillis),
                actors.rounds.findClosingBacklog(),
                actors.rounds.getScheduler().listNextTimersMillis(),
                nextKeySet,
                actors.getChargedBytes(),
                flow.sumOfferWindowBytes(),
                flow.computeRemainingHeapBytes(),
                input.block.getCheckpoint() ? captureChanges(input.height) : List.of());
    }

    /**
     * Does a little of the work of an imminent common deadline or of imminent warnings, and returns whether more remains. Call it between blocks, on
     * the thread that calls {@link #execute}. No output depends on whether or how often it is called.
     */
    public boolean prepareDecisions() {
        return decisionPreparer.runStep(actors, timeMillis)
                || actors.rounds.getWarnings().preloadRounds(timeMillis, () -> getCacheBytes() / 2);
    }

    /** Returns what the closing rounds with intervals or zone limits await. It is the same list until that changes. */
    public List<DayTask> listDayTasks() {
        return actors.rounds.getDayTasks().listTasks();
    }

    /** Returns the large rounds that the last block postponed for the first time. Running the tasks is optional. */
    public List<BackgroundDecision> listBackgroundDecisions() {
        return actors.rounds.getLargeRounds().listNewDecisions();
    }

    /** Returns the block time at which the next block is needed even without input, or {@link Long#MAX_VALUE}. */
    public long getNextTimerMillis() {
        long warningMillis = Math.min(
                actors.rounds.getWarnings().getNextTimerMillis(timeMillis),
                actors.escrow.getNextMonitoringMillis(timeMillis, rules));
        return Math.min(
                getNextProtocolTimerMillis(), Math.min(warningMillis, actors.escrow.getNextPruningMillis(rules)));
    }

    /** Returns the first of the timers that closing, settling and the streams need. */
    long getNextProtocolTimerMillis() {
        if (actors.organization.getRetirements().findRetiringId() != null || actors.registry.hasQueuedRequests()) {
            return timeMillis;
        }
        long heartbeatMillis =
                actors.rounds.getScheduler().isAnyGraceRunning() || actors.probes.needsHeartbeat(timeMillis)
                        ? timeMillis + HEARTBEAT_MILLIS
                        : TimerQueue.NEVER;
        long probeMillis =
                Math.min(heartbeatMillis, actors.probes.getRefresher().getNextTimerMillis(timeMillis));
        probeMillis =
                Math.min(probeMillis, actors.rounds.getCommonDeadlines().getNextTimerMillis(timeMillis, actors.probes));
        probeMillis = Math.min(probeMillis, actors.rounds.getPools().getNextTimerMillis(timeMillis));
        long outcomeMillis = actors.rounds.getPostponedOutcomes().getNextTimerMillis();
        return Math.min(
                Math.min(probeMillis, outcomeMillis),
                Math.min(actors.getNextTimerMillis(), actors.streams.getNextTimerMillis()));
    }

    /** Lets recently settled rounds stay in a part of what the state's charges leave of {@code bytes}. No output depends on it. */
    public void setHeapBudget(long bytes) {
        heapBudgetBytes = bytes;
    }

    /** Returns the term of the leader that proposed the last executed block. */
    public long getLeaderTerm() {
        return leaderTerm;
    }

    public StateQueries getQueries() {
        return new Queries(this);
    }

    /** Lets a test compare the fast path for outcomes with the general one. No output depends on it. */
    void disablePlainOutcomes() {
        usesPlainOutcomes = false;
    }

    ResourceViewCache getResourceViews() {
        return resourceViews;
    }

    Actors getActors() {
        return actors;
    }

    /** Returns the rules of the last block. */
    Rules getRules() {
        return rules;
    }

    long getTimeMillis() {
        return timeMillis;
    }

    /** They release round windows and offer memory, so call it before {@link FlowController#sendUpdates}. */
    private void sendPostponedMessages(Dispatcher dispatcher, boolean isCheckpoint) {
        if (rules.has(Feature.POSTPONED_APPLIED)) {
            actors.escrow.sendPostponedAnswers(isCheckpoint, actors::postponePastClosing);
            dispatcher.deliverLocalMessages();
            actors.rounds.getPostponedOutcomes().sendDueOutcomes(timeMillis, isCheckpoint);
        }
    }

    private void beginBlock(PreparedInput input) {
        resourceViews.clear();
        Block block = input.block;
        long blockTimeMillis = Math.max(timeMillis, block.getTimeMillis());
        long elapsedMillis = blockTimeMillis - timeMillis;
        boolean hasNewLeader = block.getLeaderTerm() != leaderTerm;
        timeMillis = blockTimeMillis;
        leaderTerm = block.getLeaderTerm();
        if (input.height == 1) {
            OrganizationRow row = OrganizationRow.newBuilder()
                    .setId(block.getGenesis().getOrganizationId())
                    .build();
            actors = new Actors(
                    row,
                    MachineRow.newBuilder()
                            .setInitialRulesVersion(
                                    block.getGenesis().getFederation().getRulesVersion())
                            .build(),
                    store,
                    limits);
        }
        Rules previousRules = rules;
        rules = Rules.decode(block.getRulesVersion());
        actors.log.beginBlock(input.height, timeMillis, rules, block.getSaltSeed());
        actors.rounds.getLargeRounds().beginBlock(Integer.toUnsignedLong(block.getMaxRoundWork()));
        long previousSkippedMillis = actors.clock.getSkippedMillis();
        actors.clock.advanceTime(actors.log, elapsedMillis, hasNewLeader, input.isBehindStall());
        actors.probes.skipOutage(timeMillis - elapsedMillis, actors.clock.getSkippedMillis() - previousSkippedMillis);
        if (input.height == 1) {
            actors.organization.recordGenesis(block.getGenesis());
            previousRules = actors.streams.getInitialRules();
        }
        actors.resources.applyRules(rules);
        if (rules.has(Feature.PLEDGE_MEMORY_SETTING)) {
            actors.resources.applyMemorySetting(block.getPledgeMemoryGib());
        }
        if (rules != previousRules) {
            actors.organization.recordActivation();
        }
        if (rules.has(Feature.RETIREMENT) && !previousRules.has(Feature.RETIREMENT)) {
            actors.participations.getDeliveryEnd().beginTracking(actors.participations.getDecidedCount());
        }
        if (rules.has(Feature.COMMITTED_DELIVERY_END) && !previousRules.has(Feature.COMMITTED_DELIVERY_END)) {
            actors.participations.getDeliveryEnd().restartTracking(actors.participations.getDecidedCount());
        }
        if (rules.has(Feature.COMPLETE_ESCROW_LOG) && !previousRules.has(Feature.COMPLETE_ESCROW_LOG)) {
            actors.escrow.logState();
        }
        if (rules.has(Feature.UNSUPPORTIVE_RETIRED_OWNERS) && !previousRules.has(Feature.UNSUPPORTIVE_RETIRED_OWNERS)) {
            actors.rounds.reevaluateDeferredEffects();
        }
        // This input's lookups, and those of every later one, saw all rows up to its storedHeight.
        if (input.storedHeight > evictedHeight) {
            evictedHeight = input.storedHeight;
            actors.evictStored(evictedHeight, getCacheBytes());
        }
    }

    private long getCacheBytes() {
        return Math.max(0, heapBudgetBytes - actors.getChargedBytes()) / FREE_BYTES_PER_RETAINED_BYTE;
    }

    private List<RowSource> captureChanges(long height) {
        MachineRow row = actors.clock
                .writeTo(actors.participations
                        .getDeliveryEnd()
                        .writeTo(actors.escrow.getPools().writeTo(MachineRow.newBuilder())))
                .setTimeMillis(timeMillis)
                .setLeaderTerm(leaderTerm)
                .setPledgeMemoryGib(actors.resources.captureMemorySetting())
                .setRulesVersion(rules.encode())
                .setInitialRulesVersion(actors.streams.getInitialRules().encode())
                .setDecidedRoundCount(actors.participations.getDecidedCount())
                .addAllStreams(actors.streams.toRows())
                .addAllRoundTrips(actors.rounds.captureRoundTrips())
                .addAllCommonDeadlines(actors.rounds.getCommonDeadlines().toRows())
                .addAllProbes(actors.probes.toRows())
                .build();
        List<RowSource> sources = new ArrayList<>();
        sources.add(output -> output.accept(Table.MACHINE.encodeRow(row, "")));
        actors.captureChanges(height, sources);
        return sources;
    }
}
