package dev.troth.testkit.contention;

import com.google.protobuf.ByteString;
import dev.troth.core.machine.StateMachine;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Role;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** One state machine for each organization, on a virtual clock. It has no replicas, signatures or checkpoints. */
final class FoldFederation {
    interface Listener {
        /** Takes a block whose results leave the organization at {@code certifiedMillis}. */
        void observeBlock(int organizationIndex, BlockOutput output, long certifiedMillis);
    }

    private static final long ONE_WAY_MILLIS = 20;
    private static final int MAX_JITTER_MILLIS = 4;

    /** The least time between two blocks, and the time for replicating and signing one. */
    private static final long BLOCK_MILLIS = 5;

    // Those of a replica.
    private static final int TIMER_WORK = 20_000;
    private static final int COMMON_DEADLINE_WORK = 140_000;
    private static final int PLEDGE_MEMORY_GIB = 3;

    private static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setSubject("admin")
            .setRole(Role.ROLE_ADMIN)
            .build();

    private record InFlight(long arrivalMillis, long order, Delivery delivery) {}

    private static final class Member {
        final StateMachine machine = StateMachine.load(new MemoryStateStore());
        final PriorityQueue<InFlight> inbound = new PriorityQueue<>(
                Comparator.comparingLong(InFlight::arrivalMillis).thenComparingLong(InFlight::order));
        final Map<String, Long> lastArrivalBySender = new HashMap<>();
        final List<Command> commands = new ArrayList<>();
        final String id;
        final InboxState inbox;
        long height;
        long nextTimerMillis;
        long busyUntilMillis;
        long cpuNanos;

        Member(String id, Federation federation) {
            this.id = id;
            inbox = InboxState.create(federation, id);
        }

        long getNextBlockMillis() {
            long inputMillis = !commands.isEmpty()
                    ? 0
                    : inbound.isEmpty() ? Long.MAX_VALUE : inbound.peek().arrivalMillis();
            return Math.max(busyUntilMillis, Math.min(nextTimerMillis, inputMillis));
        }
    }

    private final Federation federation;
    private final Rules rules;
    private final Listener listener;
    private final SplittableRandom random;
    private final List<Member> members = new ArrayList<>();
    private final Map<String, Member> membersById = new HashMap<>();
    private long nowMillis;
    private long batchCount;
    private boolean countsCpuTime;

    FoldFederation(int organizationCount, Rules rules, long startMillis, long seed, Listener listener) {
        this.rules = rules;
        this.listener = listener;
        nowMillis = startMillis;
        random = new SplittableRandom(seed);
        ByteString publicKey = SigningKey.generate(random).getPublicKey();
        Federation.Builder builder = Federation.newBuilder().setId("contention").setRulesVersion(rules.encode());
        for (int index = 0; index < organizationCount; index++) {
            builder.addOrganizationsBuilder()
                    .setId(Market.getOrganizationId(index))
                    .getKeySetBuilder()
                    .addMembersBuilder()
                    .setId("replica-1")
                    .setPublicKey(publicKey);
        }
        federation = builder.build();
        federation.getOrganizationsList().forEach(member -> members.add(new Member(member.getId(), federation)));
        members.forEach(member -> membersById.put(member.id, member));
    }

    /** From now on, each block's results are also delayed by its CPU time. No seed repeats such a run. */
    void countCpuTime() {
        countsCpuTime = true;
    }

    void addCommand(int organizationIndex, Command.Builder command) {
        members.get(organizationIndex).commands.add(command.build());
    }

    /** The organization executes no block meanwhile. Its earlier messages still arrive. */
    void pause(int organizationIndex, long untilMillis) {
        members.get(organizationIndex).busyUntilMillis = untilMillis;
    }

    /** Returns the CPU time of the busiest organization's blocks since the last call. */
    long takeMaxCpuMillis() {
        long maxNanos = 0;
        for (Member member : members) {
            maxNanos = Math.max(maxNanos, member.cpuNanos);
            member.cpuNanos = 0;
        }
        return maxNanos / 1_000_000;
    }

    void runUntil(long endMillis) {
        for (; nowMillis < endMillis; nowMillis++) {
            for (int index = 0; index < members.size(); index++) {
                if (members.get(index).getNextBlockMillis() <= nowMillis) {
                    executeBlock(index);
                }
            }
        }
    }

    long getTimeMillis() {
        return nowMillis;
    }

    private void executeBlock(int index) {
        Member member = members.get(index);
        List<Delivery> deliveries = new ArrayList<>();
        while (!member.inbound.isEmpty() && member.inbound.peek().arrivalMillis() <= nowMillis) {
            deliveries.add(member.inbound.remove().delivery());
        }
        Block block = createBlock(member);
        var input = member.machine.prepare(member.height, block, deliveries, member.inbox, 0);
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        BlockOutput output = member.machine.execute(input);
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        // A replica does this while it is idle.
        while (member.machine.prepareDecisions()) {}
        long foldMillis = countsCpuTime ? cpuNanos / 1_000_000 : 0;
        member.cpuNanos += cpuNanos;
        member.nextTimerMillis = output.nextTimerMillis();
        member.busyUntilMillis = nowMillis + Math.max(BLOCK_MILLIS, foldMillis);
        long certifiedMillis = nowMillis + BLOCK_MILLIS + foldMillis;
        output.outgoing().forEach(batch -> sendBatch(member, batch, certifiedMillis));
        listener.observeBlock(index, output, certifiedMillis);
    }

    private Block createBlock(Member member) {
        Block.Builder block = Block.newBuilder()
                .setTimeMillis(nowMillis)
                .setLeaderTerm(1)
                .setRulesVersion(rules.getVersion())
                .setSaltSeed(Hashes.ZERO)
                .setTimerWork(TIMER_WORK)
                .setCommonDeadlineWork(COMMON_DEADLINE_WORK)
                .setMaxChargedBytes(Long.MAX_VALUE)
                .setPledgeMemoryGib(PLEDGE_MEMORY_GIB);
        if (++member.height == 1) {
            block.setGenesis(Genesis.newBuilder()
                    .setFederation(federation)
                    .setOrganizationId(member.id)
                    .setAdminToken(RegisterToken.newBuilder().setHolder(ADMIN).setSecretHash(Hashes.ZERO)));
        }
        if (!member.commands.isEmpty()) {
            block.addCommandBatches(CommandBatch.newBuilder().setCaller(ADMIN).addAllCommands(member.commands));
            member.commands.clear();
        }
        return block.build();
    }

    private void sendBatch(Member sender, OutgoingMessages batch, long certifiedMillis) {
        Member receiver = membersById.get(batch.receiver());
        if (receiver != null && !receiver.equals(sender)) {
            long arrivalMillis = receiver.lastArrivalBySender.merge(
                    sender.id, certifiedMillis + ONE_WAY_MILLIS + random.nextInt(MAX_JITTER_MILLIS), Math::max);
            var delivery = new Delivery(
                    sender.id,
                    batch.firstSequence(),
                    PackedBytes.copyOf(batch.messages()),
                    batch.acknowledgedCount(),
                    rules.getVersion());
            receiver.inbound.add(new InFlight(arrivalMillis, batchCount++, delivery));
        }
    }
}
