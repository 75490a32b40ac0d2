package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_ACKNOWLEDGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.UnforwardedOutcome;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Federation;
import dev.troth.proto.ForwardOutcome;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Organization;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Organizations on one simulated clock, joined by ordered streams with delays and partitions. The member
 * {@link #SCRIPTED} has no state machine: a test sends its messages.
 */
final class TestFederation {
    static final String SCRIPTED = "scripted";

    /** Every deadline is a common one, and every outcome is part of a burst. */
    static final EscrowLimits BURST_LIMITS = EscrowLimits.DEFAULT.withBurstThresholds(1, 0);

    /** From soon enough for most rounds to have the new version, to about an organization's last block. */
    private static final List<Integer> MAX_UPGRADE_HEIGHTS = List.of(15, 50, 150);

    private record InFlight(long arrivalMillis, long order, String receiver, Delivery delivery) {}

    private final SplittableRandom random;
    private final NavigableMap<String, TestOrganization> organizations = new TreeMap<>();
    private final PriorityQueue<InFlight> inFlight = new PriorityQueue<>(
            Comparator.comparingLong(InFlight::arrivalMillis).thenComparingLong(InFlight::order));
    private final Map<List<String>, Long> lastArrivalByLink = new HashMap<>();
    private final Map<List<String>, Long> deliveredCountByLink = new HashMap<>();
    private final Map<String, Long> isolatedUntil = new HashMap<>();
    private final Map<String, Long> pausedUntil = new HashMap<>();
    private final Map<String, Long> extraDelaysMillis = new HashMap<>();
    /** What each sender has sent to each other organization, after the corruption. */
    private final Map<List<String>, List<ByteString>> messagesByLink = new HashMap<>();

    private UnaryOperator<List<ByteString>> corruption = UnaryOperator.identity();
    private final NavigableMap<Long, Runnable> scheduledActions = new TreeMap<>();
    private long nowMillis = START;
    private long batchCount;
    private long firstCheckpointMillis;
    private boolean hasJitter = true;
    private boolean isForwarding;

    /** False stands for leaders that cannot read their archives. */
    boolean forwardsOutcomes = true;

    TestFederation(long seed, String... organizationIds) {
        this(seed, Rules.VERSION_1, organizationIds);
    }

    TestFederation(long seed, Rules initialRules, String... organizationIds) {
        this(seed, initialRules, EscrowLimits.DEFAULT, organizationIds);
    }

    TestFederation(long seed, Rules initialRules, EscrowLimits limits, String... organizationIds) {
        random = new SplittableRandom(seed);
        Federation.Builder federation = Federation.newBuilder()
                .setId("test")
                .setRulesVersion(initialRules.encode())
                .addOrganizations(Organization.newBuilder().setId(SCRIPTED));
        for (String id : organizationIds) {
            federation.addOrganizations(Organization.newBuilder().setId(id));
        }
        for (String id : organizationIds) {
            organizations.put(id, new TestOrganization(id, federation.build(), limits));
            executeBlock(id, List.of(), List.of(), /* checkpoint= */ false);
        }
    }

    long getTimeMillis() {
        return nowMillis;
    }

    TestOrganization getOrganization(String id) {
        return organizations.get(id);
    }

    TestOrganization getOwner(String objectId) {
        return getOrganization(Identifiers.getOrganizationId(objectId));
    }

    Collection<TestOrganization> getOrganizations() {
        return organizations.values();
    }

    /**
     * Once the home tracks versions, leaves out {@link #SCRIPTED}, which never upgrades and would hold the round back.
     * From rules version 5 the home refuses a member that lacks version 4, and the round gets the default audience.
     */
    void openRound(String roundId, RoundTerms.Builder terms) {
        TestOrganization home = getOwner(roundId);
        if (home.rules.has(Feature.ROUND_VERSIONS)) {
            terms.addAllAudience(organizations.keySet());
        }
        if (execute(home.id, OPERATOR, createOpen(roundId, terms)) instanceof CommandResult.Refused(ApiError error)
                && error.getMessage().startsWith("audience needs rules version 4")) {
            execute(home.id, OPERATOR, createOpen(roundId, terms.clearAudience()));
        }
    }

    /** Each organization activates each version up to {@code lastRules} at a random height, or never. */
    void scheduleUpgrades(long seed, Rules lastRules) {
        SplittableRandom heights = new SplittableRandom(seed);
        int maxHeight = MAX_UPGRADE_HEIGHTS.get(heights.nextInt(MAX_UPGRADE_HEIGHTS.size()));
        for (Rules rules : EnumSet.range(Rules.VERSION_2, lastRules)) {
            for (TestOrganization organization : organizations.values()) {
                organization.upgradeHeights.put(
                        rules, heights.nextInt(10) == 0 ? Long.MAX_VALUE : heights.nextInt(2, maxHeight));
            }
        }
    }

    /** Each leader postpones the rounds of a random size until a random block, about 100 ms later. */
    void postponeRounds(long seed) {
        SplittableRandom limits = new SplittableRandom(seed);
        for (TestOrganization organization : organizations.values()) {
            int maxRoundWork = limits.nextInt(1, 5);
            organization.blockCustomizer = block -> block.setMaxRoundWork(limits.nextInt(12) == 0 ? 0 : maxRoundWork);
        }
    }

    /** Delays every message to or from the organization, including those in flight. */
    void isolate(String organizationId, long untilMillis) {
        isolatedUntil.merge(organizationId, untilMillis, Math::max);
    }

    /** Isolates the organization and also stops its timers. */
    void pause(String organizationId, long untilMillis) {
        isolate(organizationId, untilMillis);
        delayTimers(organizationId, untilMillis);
    }

    /** Starts no block for the organization's timers. They still fire in the blocks that have an input. */
    void delayTimers(String organizationId, long untilMillis) {
        pausedUntil.merge(organizationId, untilMillis, Math::max);
    }

    /** Adds {@code millis} to each later one-way trip to or from the organization. */
    void delayLinks(String organizationId, long millis) {
        extraDelaysMillis.put(organizationId, millis);
    }

    /** Gives each later one-way trip 30 ms, so that runs with different messages have comparable times. */
    void disableJitter() {
        hasJitter = false;
    }

    void disableCheckpointsUntil(long untilMillis) {
        firstCheckpointMillis = untilMillis;
    }

    /** Rewrites each later batch between two organizations, as if its sender were faulty. */
    void corruptBatches(UnaryOperator<List<ByteString>> rewrite) {
        corruption = rewrite;
    }

    BlockOutput executeCommands(String organizationId, Caller caller, List<Command> commands) {
        CommandBatch batch = CommandBatch.newBuilder()
                .setCaller(caller)
                .addAllCommands(commands)
                .build();
        return executeBlock(organizationId, List.of(), List.of(batch), random.nextBoolean());
    }

    CommandResult execute(String organizationId, Caller caller, Command command) {
        return executeCommands(organizationId, caller, List.of(command))
                .results()
                .getFirst()
                .getFirst();
    }

    /** Executes enough checkpoints for every store to cover all earlier blocks, and for memory to be evicted. */
    void storeCheckpoints() {
        for (int count = 0; count < 3; count++) {
            organizations.keySet().forEach(id -> executeBlock(id, List.of(), List.of(), /* checkpoint= */ true));
        }
    }

    void deliverScripted(String receiver, ByteString... messages) {
        Delivery delivery = numberDelivery(
                receiver,
                new Delivery(
                        SCRIPTED,
                        0,
                        PackedBytes.copyOf(List.of(messages)),
                        0,
                        getOrganization(receiver).rules.getVersion()));
        executeBlock(receiver, List.of(delivery), List.of(), random.nextBoolean());
    }

    void runFor(long millis) {
        runUntil(nowMillis + millis);
    }

    /** Runs {@code action} when the clock passes {@code timeMillis}, whatever workload advances it. */
    void scheduleAction(long timeMillis, Runnable action) {
        scheduledActions.merge(timeMillis, action, (first, second) -> () -> {
            first.run();
            second.run();
        });
    }

    void runUntil(long endMillis) {
        while (!scheduledActions.isEmpty() && scheduledActions.firstKey() <= endMillis) {
            var action = scheduledActions.pollFirstEntry();
            executeBlocksUntil(action.getKey());
            action.getValue().run();
        }
        executeBlocksUntil(endMillis);
    }

    private void executeBlocksUntil(long endMillis) {
        for (long nextMillis = getNextMillis(); nextMillis <= endMillis; nextMillis = getNextMillis()) {
            nowMillis = Math.max(nowMillis, nextMillis);
            Map<String, List<Delivery>> arrivals = takeArrivals();
            for (TestOrganization organization : organizations.values()) {
                if (arrivals.containsKey(organization.id) || getTimerMillis(organization) <= nowMillis) {
                    executeBlock(
                            organization.id,
                            arrivals.getOrDefault(organization.id, List.of()),
                            List.of(),
                            random.nextInt(4) == 0);
                }
            }
        }
        nowMillis = Math.max(nowMillis, endMillis);
    }

    boolean isQuiescent() {
        return inFlight.stream().allMatch(TestFederation::hasOnlyProbes)
                && organizations.values().stream().allMatch(TestOrganization::isIdle);
    }

    private static boolean hasOnlyProbes(InFlight batch) {
        return batch.delivery().messages().stream()
                .map(bytes -> Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message in flight"))
                .allMatch(message -> message.hasProbe()
                        || message.hasProbeAnswer()
                        || message.getControl() == STREAM_CONTROL_ACKNOWLEDGE);
    }

    private long getNextMillis() {
        long nextMillis = inFlight.isEmpty() ? Long.MAX_VALUE : inFlight.peek().arrivalMillis();
        for (TestOrganization organization : organizations.values()) {
            nextMillis = Math.min(nextMillis, getTimerMillis(organization));
        }
        return nextMillis;
    }

    private long getTimerMillis(TestOrganization organization) {
        return Math.max(
                organization.getNextTimerMillis() - organization.clockOffsetMillis,
                pausedUntil.getOrDefault(organization.id, 0L));
    }

    private Map<String, List<Delivery>> takeArrivals() {
        List<InFlight> due = new ArrayList<>();
        while (!inFlight.isEmpty() && inFlight.peek().arrivalMillis() <= nowMillis) {
            due.add(inFlight.poll());
        }
        due.sort(Comparator.comparingLong(InFlight::order));
        Map<String, List<Delivery>> arrivals = new HashMap<>();
        for (InFlight batch : due) {
            long healMillis = Math.max(
                    isolatedUntil.getOrDefault(batch.receiver(), 0L),
                    isolatedUntil.getOrDefault(batch.delivery().sender(), 0L));
            if (healMillis > nowMillis) {
                inFlight.add(new InFlight(healMillis, batch.order(), batch.receiver(), batch.delivery()));
            } else {
                arrivals.computeIfAbsent(batch.receiver(), _ -> new ArrayList<>())
                        .add(numberDelivery(batch.receiver(), batch.delivery()));
            }
        }
        return arrivals;
    }

    private Delivery numberDelivery(String receiver, Delivery delivery) {
        int count = delivery.messages().size();
        long firstSequence =
                deliveredCountByLink.merge(List.of(delivery.sender(), receiver), (long) count, Long::sum) - count;
        return new Delivery(
                delivery.sender(),
                firstSequence,
                delivery.messages(),
                delivery.acknowledgedCount(),
                delivery.rulesVersion());
    }

    private BlockOutput executeBlock(
            String id, List<Delivery> deliveries, List<CommandBatch> batches, boolean checkpoint) {
        TestOrganization organization = organizations.get(id);
        BlockOutput output = organization.executeBlock(
                nowMillis + organization.clockOffsetMillis,
                deliveries,
                batches,
                checkpoint && nowMillis >= firstCheckpointMillis);
        for (OutgoingMessages batch : output.outgoing()) {
            if (!batch.receiver().equals(id) && organizations.containsKey(batch.receiver())) {
                long extraMillis =
                        extraDelaysMillis.getOrDefault(id, 0L) + extraDelaysMillis.getOrDefault(batch.receiver(), 0L);
                long arrivalMillis = lastArrivalByLink.merge(
                        List.of(id, batch.receiver()),
                        nowMillis + (hasJitter ? random.nextInt(25, 36) : 30) + extraMillis,
                        Math::max);
                List<ByteString> messages = corruption.apply(batch.messages());
                messagesByLink
                        .computeIfAbsent(List.of(id, batch.receiver()), _ -> new ArrayList<>())
                        .addAll(messages);
                Delivery delivery = new Delivery(
                        id,
                        0,
                        PackedBytes.copyOf(messages),
                        batch.acknowledgedCount(),
                        organization.rules.getVersion());
                inFlight.add(new InFlight(arrivalMillis, batchCount++, batch.receiver(), delivery));
            }
        }
        if (forwardsOutcomes && !isForwarding) {
            forwardOutcomes(id, output.unforwardedOutcomes());
        }
        return output;
    }

    /** Does what a leader does with its archive, until no request remains. */
    private void forwardOutcomes(String id, List<UnforwardedOutcome> firstOutcomes) {
        isForwarding = true;
        List<UnforwardedOutcome> outcomes = firstOutcomes;
        while (!outcomes.isEmpty()) {
            BlockOutput output = executeCommands(
                    id,
                    Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build(),
                    outcomes.stream().map(outcome -> createForward(id, outcome)).toList());
            assertThat(output.results().getFirst()).hasOnlyElementsOfType(CommandResult.OfRound.class);
            outcomes = output.unforwardedOutcomes();
        }
        isForwarding = false;
    }

    private Command createForward(String id, UnforwardedOutcome outcome) {
        MessageLocation location = outcome.location();
        int index = (int) location.getSequence();
        StreamMessage message = location.getSender().equals(id)
                ? getOrganization(id).sent.get(id).get(index)
                : Protobufs.parseTrusted(
                        StreamMessage.parser(),
                        messagesByLink.get(List.of(location.getSender(), id)).get(index),
                        "message");
        ByteString receipt = outcome.isForwarded()
                ? message.getForwardedOutcome().getReceipt()
                : TestReceipts.createReceipt(location.getSender(), id, message);
        return Command.newBuilder()
                .setForwardOutcome(ForwardOutcome.newBuilder()
                        .setRoundId(outcome.roundId())
                        .setReceipt(receipt))
                .build();
    }
}
