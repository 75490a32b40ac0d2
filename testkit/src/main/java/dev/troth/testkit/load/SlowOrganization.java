package dev.troth.testkit.load;

import dev.troth.core.machine.StateMachine;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.replica.ClosingPacer;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Role;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A leader in virtual time, without checkpoints. Its fold takes a multiple of the CPU time that each block really took. */
final class SlowOrganization {
    record CertifiedBlock(BlockOutput output, long certifiedMillis, long foldNanos) {}

    private record Arrival(long timeMillis, Delivery delivery) {}

    private static final int MAX_UNCERTIFIED_COUNT = 4;
    private static final int MAX_MESSAGE_BYTES = 512 << 10;
    private static final int TIMER_WORK = 20_000;
    private static final int INPUT_INTERVAL_MILLIS = 10;
    private static final int COMMIT_MILLIS = 5;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setSubject("admin")
            .setRole(Role.ROLE_ADMIN)
            .build();

    private final StateMachine machine = StateMachine.load(new MemoryStateStore());
    private final Genesis genesis;
    private final CommandBatch.Builder commands = CommandBatch.newBuilder().setCaller(ADMIN);
    private final PriorityQueue<Arrival> arrivals = new PriorityQueue<>(Comparator.comparingLong(Arrival::timeMillis)
            .thenComparingLong(arrival -> arrival.delivery().firstSequence()));
    private final Deque<CertifiedBlock> uncertifiedBlocks = new ArrayDeque<>();
    private final ClosingPacer closingPacer = new ClosingPacer();
    private long height;
    private long proposedMillis;
    private double foldEndMillis;
    private long nextTimerMillis = Long.MAX_VALUE;
    private List<Long> roundTimersMillis = List.of();

    SlowOrganization(String id, Federation federation) {
        genesis = Genesis.newBuilder()
                .setFederation(federation)
                .setOrganizationId(id)
                .setAdminToken(RegisterToken.newBuilder().setHolder(ADMIN).setSecretHash(Hashes.ZERO))
                .build();
    }

    void addCommand(Command.Builder command) {
        commands.addCommands(command);
    }

    void addDelivery(long arrivalMillis, Delivery delivery) {
        arrivals.add(new Arrival(arrivalMillis, delivery));
    }

    /** Proposes and executes a block if one is due and the pipeline has room. Otherwise returns null. */
    @Nullable
    CertifiedBlock proposeBlock(long nowMillis, double slowdown) {
        while (!uncertifiedBlocks.isEmpty() && uncertifiedBlocks.getFirst().certifiedMillis() <= nowMillis) {
            BlockOutput output = uncertifiedBlocks.removeFirst().output();
            nextTimerMillis = output.nextTimerMillis();
            roundTimersMillis = output.roundTimersMillis();
            closingPacer.setBacklog(output.closingBacklog(), height - uncertifiedBlocks.size());
        }
        boolean hasInput = height == 0 || commands.getCommandsCount() > 0 || hasArrival(nowMillis);
        if ((uncertifiedBlocks.size() >= MAX_UNCERTIFIED_COUNT
                        && !closingPacer.mayExceedPipeline(nowMillis, uncertifiedBlocks.size()))
                || !(closingPacer.isBlockDue(nowMillis)
                        || isTimerDue(nowMillis)
                        || (hasInput && nowMillis >= proposedMillis + INPUT_INTERVAL_MILLIS))) {
            return null;
        }
        proposedMillis = nowMillis;
        var input = machine.prepare(
                ++height,
                createBlock(nowMillis),
                takeDeliveries(nowMillis),
                InboxState.create(Federation.getDefaultInstance(), ""),
                0);
        closingPacer.onProposed(height, nowMillis);
        long startNanos = THREADS.getCurrentThreadCpuTime();
        BlockOutput output = machine.execute(input);
        long foldNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        foldEndMillis = Math.max(foldEndMillis, (double) nowMillis) + slowdown * foldNanos / 1e6;
        CertifiedBlock block = new CertifiedBlock(output, (long) foldEndMillis + COMMIT_MILLIS, foldNanos);
        uncertifiedBlocks.add(block);
        while (machine.prepareDecisions()) {}
        return block;
    }

    private boolean isTimerDue(long nowMillis) {
        return (uncertifiedBlocks.isEmpty() || proposedMillis < nextTimerMillis)
                ? nextTimerMillis <= nowMillis
                : roundTimersMillis.stream()
                        .anyMatch(dueMillis -> dueMillis > proposedMillis && dueMillis <= nowMillis);
    }

    private boolean hasArrival(long nowMillis) {
        return !arrivals.isEmpty() && arrivals.element().timeMillis() <= nowMillis;
    }

    private Block createBlock(long nowMillis) {
        Block.Builder block = Block.newBuilder()
                .setTimeMillis(nowMillis)
                .setLeaderTerm(1)
                .setRulesVersion(Rules.NEWEST.getVersion())
                .setSaltSeed(Hashes.ZERO)
                .setTimerWork(TIMER_WORK)
                .setCommonDeadlineWork(closingPacer.getWork(nowMillis))
                .addCommandBatches(commands);
        commands.clearCommands();
        return (height == 1 ? block.setGenesis(genesis) : block).build();
    }

    private List<Delivery> takeDeliveries(long nowMillis) {
        long maxSliceBytes =
                closingPacer.defersLargeSlices(nowMillis) ? ClosingPacer.MAX_SMALL_SLICE_BYTES : Long.MAX_VALUE;
        List<Delivery> deliveries = new ArrayList<>();
        List<Arrival> deferred = new ArrayList<>();
        Set<String> deferredSenders = new HashSet<>();
        for (long byteCount = 0; byteCount < MAX_MESSAGE_BYTES && hasArrival(nowMillis); ) {
            Arrival arrival = arrivals.remove();
            Delivery delivery = arrival.delivery();
            if (delivery.messages().getByteCount() > maxSliceBytes || deferredSenders.contains(delivery.sender())) {
                deferredSenders.add(delivery.sender());
                deferred.add(arrival);
            } else {
                deliveries.add(delivery);
                byteCount += delivery.messages().getByteCount();
            }
        }
        arrivals.addAll(deferred);
        return deliveries;
    }
}
