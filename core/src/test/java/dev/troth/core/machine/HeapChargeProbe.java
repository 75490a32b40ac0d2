package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createStep;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.Organization;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Prints a line for each fleet: its name, its charged bytes, and the bytes that its state machine retains. All names have the
 * maximum length and differ. It needs a JVM of its own, with the serial collector.
 */
final class HeapChargeProbe {
    private static final long OPEN_MILLIS = 5_000;

    private final MemoryStateStore store = new MemoryStateStore();
    private StateMachine machine = StateMachine.load(store);
    private int resourceCount;
    private long height;
    private long storedHeight;
    private long nowMillis = START;
    private long chargedBytes;
    private int roundCount;
    private int pledgeCount;

    public static void main(String[] arguments) {
        // The first run initializes the classes.
        createFleet(10).commitWindows(2, 1, 1).measureRetainedBytes();
        printGrowth("idle", 2_000, fleet -> fleet);
        printGrowth("deleted", 2_000, fleet -> fleet.commitWindows(1, 1, 1_000).deleteResources());
        printGrowth("pruned", 2_000, fleet -> fleet.commitWindows(1, 1, 1_000).passWindows());
        printGrowth("day", 50, fleet -> fleet.commitWindows(96, 1, 50));
        printGrowth("four_rounds_a_window", 20, fleet -> fleet.commitWindows(96, 4, 20));
        printGrowth("own_rounds", 20, fleet -> fleet.commitWindows(96, 1, 1));
        printGrowth("largest_array", 8, fleet -> fleet.commitWindows(511, 1, 8));
        printGrowth("smallest_tree", 8, fleet -> fleet.commitWindows(530, 1, 8));
        printGrowth("one_budget", 2_000, fleet -> fleet.putLimits(0, 1));
        printGrowth("many_steps", 40, fleet -> fleet.putLimits(520, 0));
        printGrowth(
                "used_budget",
                4_000,
                fleet -> fleet.putLimits(0, 1).commitWindows(1, 1, 1_000).passWindows());
        printGrowth("firm_pledge", 2_000, fleet -> fleet.pledgeWindows(1, 1_000, Escrow.ESCROW_FIRM));
        printGrowth("shared_pledge", 2_000, fleet -> fleet.pledgeWindows(1, 1_000, Escrow.ESCROW_SHARED));
    }

    /** The difference between two sizes leaves out the buffers and caches of a fixed size. */
    private static void printGrowth(String name, int resourceCount, UnaryOperator<HeapChargeProbe> workload) {
        HeapChargeProbe small = workload.apply(createFleet(resourceCount));
        long smallBytes = small.measureRetainedBytes();
        HeapChargeProbe large = workload.apply(createFleet(2 * resourceCount));
        long largeBytes = large.measureRetainedBytes();
        System.out.println(name + " " + (large.chargedBytes - small.chargedBytes) + " " + (largeBytes - smallBytes));
    }

    private static HeapChargeProbe createFleet(int resourceCount) {
        var probe = new HeapChargeProbe();
        probe.resourceCount = resourceCount;
        return probe.putLimits(0, 0);
    }

    private HeapChargeProbe putLimits(int stepCount, int budgetCount) {
        executeForEachResource(index -> {
            ResourceTerms.Builder terms = ResourceTerms.newBuilder()
                    .setCapacityKw(1_000)
                    .setZone(createName("zone", index))
                    .addAgents(createName("agent", index));
            IntStream.range(0, stepCount)
                    .forEach(step -> terms.addSchedule(createStep(createWindow(2L * step + 1, 2L * step + 2), 500)));
            IntStream.range(0, budgetCount)
                    .forEach(day -> terms.addEnergyBudgets(createBudget(createWindow(24L * day, 24L * day + 24), 500)));
            return createBatch(ADMIN, createPut(getResourceId(index), terms));
        });
        return this;
    }

    private HeapChargeProbe deleteResources() {
        passWindows();
        executeForEachResource(index -> createBatch(
                ADMIN,
                Command.newBuilder()
                        .setDeleteResource(DeleteResourceRequest.newBuilder()
                                .setName(createName("device", index))
                                .setIfVersion(1))
                        .build()));
        return this;
    }

    private HeapChargeProbe commitWindows(int windowCount, int roundsPerWindow, int resourcesPerRound) {
        for (int window = 0; window < windowCount; window++) {
            for (int round = 0; round < roundsPerWindow; round++) {
                pledgeWindow(window, resourcesPerRound, Escrow.ESCROW_FIRM);
            }
            advanceTime(OPEN_MILLIS);
        }
        // The home warns of the unacknowledged effects.
        advanceTime(60_000);
        return this;
    }

    private HeapChargeProbe pledgeWindows(int windowCount, int resourcesPerRound, Escrow escrow) {
        IntStream.range(0, windowCount).forEach(window -> pledgeWindow(window, resourcesPerRound, escrow));
        return this;
    }

    /** The windows have gaps between them, so that each needs two steps of usage. */
    private void pledgeWindow(int windowIndex, int resourcesPerRound, Escrow escrow) {
        List<CommandBatch> batches = new ArrayList<>();
        String roundId = "";
        for (int resource = 0; resource < resourceCount; resource++) {
            if (resource % resourcesPerRound == 0) {
                roundId = "east:" + createName("round", roundCount++);
                RoundTerms.Builder terms = createRoundTerms(1)
                        .setDeadlineMillis(nowMillis + OPEN_MILLIS)
                        .setWindow(createWindow(2L * windowIndex + 1, 2L * windowIndex + 2));
                batches.add(createBatch(ADMIN, createOpen(roundId, terms)));
                executeBlock(batches);
                batches.clear();
            }
            batches.add(createBatch(
                    createCaller(createName("agent", resource), Role.ROLE_AGENT),
                    createSubmit(
                            roundId,
                            "p" + pledgeCount++,
                            createFirm(getResourceId(resource), 1).setEscrow(escrow))));
        }
        executeBlock(batches);
    }

    private HeapChargeProbe passWindows() {
        advanceTime(10 * HOUR);
        return this;
    }

    private void advanceTime(long millis) {
        nowMillis += millis;
        do {
            executeBlock(List.of());
        } while (machine.getNextTimerMillis() <= nowMillis);
    }

    private void executeForEachResource(IntFunction<CommandBatch> batchFactory) {
        IntStream.range(0, resourceCount).forEach(index -> executeBlock(List.of(batchFactory.apply(index))));
    }

    private void executeBlock(List<CommandBatch> batches) {
        Block.Builder block = Block.newBuilder()
                .setTimeMillis(nowMillis)
                .setLeaderTerm(1)
                .setRulesVersion(Rules.NEWEST.getVersion())
                .setSaltSeed(Hashes.ZERO)
                .setCheckpoint(batches.isEmpty())
                .addAllCommandBatches(batches);
        if (++height == 1) {
            block.setGenesis(Genesis.newBuilder()
                    .setFederation(Federation.newBuilder()
                            .setId("test")
                            .setRulesVersion(Rules.NEWEST.encode())
                            .addOrganizations(Organization.newBuilder().setId("east")))
                    .setOrganizationId("east")
                    .setAdminToken(RegisterToken.newBuilder().setHolder(ADMIN).setSecretHash(Hashes.ZERO)));
        }
        // A parsed block shares no string with another.
        ByteString bytes = block.build().toByteString();
        BlockOutput output = machine.execute(machine.prepare(
                height,
                Protobufs.parseTrusted(Block.parser(), bytes, "block"),
                List.of(),
                InboxState.create(Federation.getDefaultInstance(), ""),
                storedHeight));
        output.results()
                .forEach(results ->
                        assertThat(getRefusal(results.getFirst()).getMessage()).isEmpty());
        chargedBytes = output.chargedBytes();
        if (block.getCheckpoint()) {
            List<EncodedRow> rows = new ArrayList<>();
            output.changedState().forEach(source -> source.encodeRows(rows::add));
            store.write(rows);
            storedHeight = height;
        }
    }

    /** Returns the heap that the state machine takes beyond an empty one, and discards it. */
    private long measureRetainedBytes() {
        IntStream.range(0, 3).forEach(_ -> executeBlock(List.of()));
        long usedBytes = measureUsedBytes();
        machine = StateMachine.load(new MemoryStateStore());
        return usedBytes - measureUsedBytes();
    }

    private static long measureUsedBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }

    private static CommandBatch createBatch(Caller caller, Command command) {
        return CommandBatch.newBuilder().setCaller(caller).addCommands(command).build();
    }

    private static String getResourceId(int index) {
        return "east:" + createName("device", index);
    }

    private static String createName(String prefix, int index) {
        return (prefix + index + "-".repeat(64)).substring(0, 64);
    }
}
