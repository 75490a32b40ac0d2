package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.escrow.RebuiltEscrow;
import dev.troth.core.home.day.DayTask;
import dev.troth.core.probe.CitedFreshness;
import dev.troth.core.round.BackgroundDecision;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.core.view.RoundView;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.event.OutcomeExpander;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.Block;
import dev.troth.proto.Certificate;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.InboundStream;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * One organization as two state machines that execute the same blocks. The first never restarts and its store lags by
 * one checkpoint; the second is loaded from its store after every checkpoint. Any difference between them fails the test.
 * So does one between the first and its resources and participations as their own events rebuild them.
 */
final class TestOrganization {
    final String id;
    /** In the order in which they took effect. */
    final List<Event> events = new ArrayList<>();
    /** In the order of the log. */
    final List<Event> loggedEvents = new ArrayList<>();

    final OutcomeExpander expander = new OutcomeExpander(defect -> {
        throw new AssertionError(defect);
    });
    private final List<Effect> effects = new ArrayList<>();
    final Map<String, List<StreamMessage>> sent = new TreeMap<>();
    final RecordedBlocks blocks;
    final MemoryStateStore store = new MemoryStateStore();
    final List<EffectNotice> notices = new ArrayList<>();
    final List<EffectWarning> warnings = new ArrayList<>();
    /** Covers what block headers and state digests certify: the events, the messages and the rows. */
    final CRC32C outputChecksum = new CRC32C();

    final Map<Long, Rules> rulesByHeight = new TreeMap<>();
    long leaderTerm = 1;
    /** What the leader's heap allows, from rules version 3. */
    long maxChargedBytes = Long.MAX_VALUE;

    int pledgeMemoryGib;

    /** How far the organization's clock is ahead of the federation's. */
    long clockOffsetMillis;

    /** Of the next block. */
    Rules rules;

    /** For each version, the height from which the organization activates it, once it has the previous one. */
    final Map<Rules, Long> upgradeHeights = new EnumMap<>(Rules.class);

    /** A test of the comparison with {@link #rebuiltEscrow} withholds events from it. */
    Predicate<Event> rebuildFilter = _ -> true;

    /** Sets the fields of each block that the leader chooses. */
    Consumer<Block.Builder> blockCustomizer = _ -> {};

    /** Of the machine that never restarts. */
    long heapBudgetBytes;

    private final RebuiltEscrow rebuiltEscrow = new RebuiltEscrow();
    private final Genesis genesis;
    private InboxState inbox;
    private final EscrowLimits limits;
    private final StateMachine machine;
    private final MemoryStateStore restartedStore = new MemoryStateStore();
    private StateMachine restarted;
    private List<RowSource> unstoredSources = List.of();
    private List<EncodedRow> unstoredRows = List.of();
    private long checkpointHeight;
    private long storedHeight;
    private long height;

    TestOrganization(String id, Federation federation, EscrowLimits limits) {
        this.id = id;
        this.limits = limits;
        inbox = InboxState.create(TestReceipts.addKeys(federation), id);
        machine = StateMachine.load(store, limits);
        restarted = StateMachine.load(restartedStore, limits);
        blocks = new RecordedBlocks(id);
        rules = Rules.decode(federation.getRulesVersion());
        genesis = Genesis.newBuilder()
                .setFederation(federation)
                .setOrganizationId(id)
                .setAdminToken(
                        RegisterToken.newBuilder().setHolder(ADMIN).setSecretHash(Hashes.sha256(ByteString.EMPTY)))
                .build();
    }

    /** Sets the epoch ends that the stream from {@code peerId} has delivered, and resets the other peers to epoch 0. */
    void setKeyHistory(String peerId, List<Certificate> keyHistory) {
        InboundStream stream = InboundStream.newBuilder()
                .setSender(peerId)
                .addAllKeyHistory(keyHistory)
                .build();
        inbox = InboxState.restore(inbox.getFederation(), id, List.of(stream));
    }

    BlockOutput executeBlock(
            long timeMillis, List<Delivery> deliveries, List<CommandBatch> batches, boolean checkpoint) {
        while (height + 1 >= upgradeHeights.getOrDefault(rules.findNext(), Long.MAX_VALUE)) {
            rules = rules.findNext();
        }
        rulesByHeight.put(height + 1, rules);
        Block.Builder builder = Block.newBuilder()
                .setTimeMillis(timeMillis)
                .setLeaderTerm(leaderTerm)
                .setRulesVersion(rules.getVersion())
                .setSaltSeed(Hashes.sha256(ByteString.copyFromUtf8(id + height)))
                .setCheckpoint(checkpoint)
                .addAllCommandBatches(batches);
        if (rules.has(Feature.FLOW_CONTROL)) {
            builder.setMaxChargedBytes(maxChargedBytes);
        }
        builder.setPledgeMemoryGib(pledgeMemoryGib);
        blockCustomizer.accept(builder);
        Block block = (++height == 1 ? builder.setGenesis(genesis) : builder).build();
        machine.setHeapBudget(heapBudgetBytes);
        PreparedInput input = machine.prepare(height, block, deliveries, inbox, storedHeight);
        // The store advances between prepare and execute, as it can in a pipeline.
        if (checkpoint) {
            store.write(unstoredRows);
            storedHeight = checkpointHeight;
        }
        BlockOutput output = machine.execute(input);
        // The restarted machine never prepares, and must give the same output.
        while (machine.prepareDecisions()) {}
        machine.listBackgroundDecisions().forEach(BackgroundDecision::solveRound);
        restarted.disablePlainOutcomes();
        BlockOutput restartedOutput =
                restarted.execute(restarted.prepare(height, block, deliveries, inbox, checkpointHeight));
        assertThat(describeOutput(restartedOutput))
                .as("block %d of %s after a restart", height, id)
                .isEqualTo(describeOutput(output));
        if (checkpoint) {
            // A replica encodes a capture on another thread, while the fold executes later blocks.
            assertThat(describeRows(encodeRows(unstoredSources)))
                    .as("rows captured at block %d of %s, encoded after block %d", checkpointHeight, id, height)
                    .isEqualTo(describeRows(unstoredRows));
            unstoredSources = output.changedState();
            unstoredRows = encodeRows(unstoredSources);
            checkpointHeight = height;
            List<EncodedRow> restartedRows = encodeRows(restartedOutput.changedState());
            assertThat(describeRows(restartedRows))
                    .as("rows at block %d of %s", height, id)
                    .isEqualTo(describeRows(unstoredRows));
            restartedStore.write(restartedRows);
            restarted = StateMachine.load(restartedStore, limits);
            assertThat(restarted.getNextTimerMillis()).isEqualTo(output.nextTimerMillis());
            for (EncodedRow row : unstoredRows) {
                outputChecksum.update(row.key());
                outputChecksum.update(Objects.requireNonNullElse(row.value(), new byte[0]));
            }
        }
        outputChecksum.update(output.events().getBytes().asReadOnlyByteBuffer());
        List<Event> blockEvents = output.events().list();
        List<Event> expandedEvents = expander.expandEvents(blockEvents);
        events.addAll(expandedEvents);
        loggedEvents.addAll(blockEvents);
        if (rules.has(Feature.COMPLETE_ESCROW_LOG)) {
            blockEvents.stream().filter(rebuildFilter).forEach(event -> rebuiltEscrow.applyEvent(event, rules));
            if (checkpoint) {
                rebuiltEscrow.checkEquals(restartedStore, machine.getQueries(), output.timeMillis(), rules);
            }
        }
        blocks.addBlock(rules, leaderTerm, deliveries, batches, output);
        notices.addAll(output.notices());
        output.warnings().forEach(warning -> warnings.add(warning.toProto()));
        output.effects().forEach(effect -> effects.add(effect.toProto()));
        assertThat(expandedEvents)
                .filteredOn(event -> event.getEscrow().hasEffectIssued())
                .extracting(event -> List.of(
                        event.getActorId(),
                        event.getEscrow().getPledgeName(),
                        event.getEscrow().getEffectIssued().getKw(),
                        event.getEscrow().getEffectIssued().getLate()))
                .isEqualTo(output.effects().stream()
                        .map(effect -> List.of(effect.resourceId(), effect.pledgeName(), effect.kw(), effect.late()))
                        .toList());
        for (OutgoingMessages batch : output.outgoing()) {
            List<StreamMessage> stream = sent.computeIfAbsent(batch.receiver(), _ -> new ArrayList<>());
            assertThat(batch.firstSequence()).isEqualTo(stream.size());
            batch.messages().forEach(bytes -> outputChecksum.update(bytes.asReadOnlyByteBuffer()));
            outputChecksum.update(batch.urgent() ? 1 : 0);
            batch.messages()
                    .forEach(bytes -> stream.add(Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message")));
        }
        return output;
    }

    long getNextTimerMillis() {
        return machine.getNextTimerMillis();
    }

    /** Returns whether no timer but that of pruning is set. */
    List<DayTask> listDayTasks() {
        return machine.listDayTasks();
    }

    boolean isIdle() {
        // Owners probe a home until the window starts, so the timers of the probes and their acknowledgements never
        // end.
        return rules.has(Feature.WARNINGS)
                ? machine.getActors().getNextTimerMillis() == Long.MAX_VALUE
                        && !machine.getActors().rounds.getScheduler().isAnyGraceRunning()
                : machine.getNextProtocolTimerMillis() == Long.MAX_VALUE;
    }

    long getChargedWarningBytes() {
        return machine.getActors().rounds.getWarnings().getChargedBytes();
    }

    boolean isInMemory(String roundId) {
        return machine.getActors().participations.getTable().isResident(roundId)
                || machine.getActors().rounds.getTable().isResident(roundId);
    }

    StateQueries getQueries() {
        return machine.getQueries();
    }

    <T> T query(Function<StateQueries, T> query) {
        T answer = query.apply(machine.getQueries());
        assertThat(query.apply(restarted.getQueries()))
                .as("query at %s after a restart", id)
                .isEqualTo(answer);
        return answer;
    }

    List<Effect> listEffects() {
        return List.copyOf(effects);
    }

    List<String> listInvalidMessageReasons() {
        return events.stream()
                .map(Event::getOrganization)
                .filter(OrganizationEvent::hasInvalidMessage)
                .map(event -> event.getInvalidMessage().getReason())
                .toList();
    }

    /** Returns the evidence that one of this home's events lists or cites. */
    List<PeerFreshness> listFreshness(RoundEvent event) {
        return event.hasCitedFreshness()
                ? CitedFreshness.findCited(
                        event.getCitedFreshness(),
                        sent.get(id).get((int) event.getCitedFreshness().getSequence()))
                : event.getFreshnessList();
    }

    List<Event> listRoundEvents(String roundId) {
        return events.stream()
                .filter(event -> event.hasRound() && event.getActorId().equals(roundId))
                .toList();
    }

    private static List<Object> describeOutput(BlockOutput output) {
        List<Object> results = output.results().stream()
                .flatMap(List::stream)
                .<Object>map(result -> switch (result) {
                    case CommandResult.OfRound(RoundView round) -> round.toProto();
                    case CommandResult.OfPledge(PledgeView pledge) -> describePledge(pledge);
                    default -> result;
                })
                .toList();
        List<List<Object>> answered = output.answeredPledges().stream()
                .map(TestOrganization::describePledge)
                .toList();
        return List.of(
                output.events().getBytes(),
                output.outgoing(),
                results,
                answered,
                output.effects(),
                output.notices(),
                output.warnings(),
                output.roundChanges(),
                output.unforwardedOutcomes(),
                output.chargedBytes(),
                output.nextTimerMillis());
    }

    private static List<Object> describePledge(PledgeView pledge) {
        return List.of(pledge.toProto(), Optional.ofNullable(pledge.getAnswerLocation()));
    }

    private static List<EncodedRow> encodeRows(List<RowSource> sources) {
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        rows.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
        assertThat(rows.stream()
                        .map(row -> ByteBuffer.wrap(row.key()))
                        .distinct()
                        .count())
                .as("distinct keys")
                .isEqualTo(rows.size());
        return rows;
    }

    private static List<List<Object>> describeRows(List<EncodedRow> rows) {
        return rows.stream()
                .map(row -> List.<Object>of(
                        ByteBuffer.wrap(row.key()), row.value() == null ? "deleted" : ByteBuffer.wrap(row.value())))
                .toList();
    }
}
