package dev.troth.testkit.growth;

import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.api.TrothService;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ApiError;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.simulation.SimulationFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Production replicas with their default settings, on a simulated network without faults. */
final class GrowthFederation {
    static final int REPLICA_COUNT = 3;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation;
    private final Federation file;
    private final ObjIntConsumer<CertifiedBlock> blockListener;
    private final List<List<RunningReplica>> replicasByOrganization = new ArrayList<>();
    private long requestCount;
    private long replyCount;

    private record RunningReplica(SimulatedMachine machine, Replica replica, TrothService service) {}

    /** Returns when every replica is ready. */
    GrowthFederation(Simulation simulation, int organizationCount) {
        this(simulation, organizationCount, List.of(REPLICA_COUNT), Rules.NEWEST, (_, _) -> {});
    }

    /**
     * @param replicaCounts the organizations' sizes, repeated as needed
     * @param blockListener gets each block that a replica certifies, with the index of its organization
     */
    GrowthFederation(
            Simulation simulation,
            int organizationCount,
            List<Integer> replicaCounts,
            Rules rules,
            ObjIntConsumer<CertifiedBlock> blockListener) {
        this.blockListener = blockListener;
        this.simulation = simulation;
        RandomGenerator random = simulation.createRandom();
        Map<Member, SigningKey> keys = new HashMap<>();
        Federation.Builder federation = Federation.newBuilder().setId("growth").setRulesVersion(rules.encode());
        for (int index = 0; index < organizationCount; index++) {
            String id = String.format(Locale.ROOT, "org-%03d", index + 1);
            KeySet.Builder keySet = KeySet.newBuilder();
            for (int number = 1; number <= replicaCounts.get(index % replicaCounts.size()); number++) {
                SigningKey key = SigningKey.generate(random);
                Member member = Identities.createMember(id, "replica-" + number, key);
                keys.put(member, key);
                keySet.addMembers(member);
            }
            federation.addOrganizations(Identities.createDescription(id, keySet.build()));
        }
        file = federation.build();
        for (Organization organization : file.getOrganizationsList()) {
            replicasByOrganization.add(organization.getKeySet().getMembersList().stream()
                    .map(member -> startReplica(organization.getId(), member, Objects.requireNonNull(keys.get(member))))
                    .toList());
        }
        runUntil(
                "every replica is ready",
                () -> replicasByOrganization.stream()
                        .flatMap(List::stream)
                        .allMatch(running -> running.replica().getStatus().getReady()));
    }

    Federation getFile() {
        return file;
    }

    List<String> getOrganizationIds() {
        return file.getOrganizationsList().stream().map(Organization::getId).toList();
    }

    /** Sends {@code request} to the organization's replicas in turn. A refusal fails the run. */
    <T> void call(int organizationIndex, Function<TrothService, CompletableFuture<T>> request, Consumer<T> onReply) {
        call(organizationIndex, request, onReply, refusal -> {
            throw new SimulationFailure(simulation, "a request was refused: " + refusal.getMessage(), null);
        });
    }

    <T> void call(
            int organizationIndex,
            Function<TrothService, CompletableFuture<T>> request,
            Consumer<T> onReply,
            Consumer<ApiError> onRefusal) {
        List<RunningReplica> replicas = replicasByOrganization.get(organizationIndex);
        RunningReplica target = replicas.get((int) (requestCount++ % replicas.size()));
        target.machine().execute(() -> {
            var _ = request.apply(target.service())
                    .whenComplete((reply, failure) -> simulation.schedule(Duration.ZERO, () -> {
                        replyCount++;
                        if (failure == null) {
                            onReply.accept(reply);
                        } else if (Objects.requireNonNullElse(failure.getCause(), failure) instanceof ApiException e) {
                            onRefusal.accept(e.getError());
                        } else {
                            throw new SimulationFailure(simulation, target.machine() + " failed a request", failure);
                        }
                    }));
        });
    }

    void runUntilAnswered() {
        runUntil("every request is answered", () -> replyCount == requestCount);
    }

    /** Returns each organization's certified height, as its first replica knows it. */
    List<Long> getHeights() {
        return replicasByOrganization.stream()
                .map(replicas -> replicas.getFirst().replica().getHistory().getCertifiedHeight())
                .toList();
    }

    /** Reads the blocks above {@code startHeight}, through {@code endHeight}. */
    Stream<ArchivedBlock> readBlocks(int organizationIndex, long startHeight, long endHeight) {
        BlockHistory history = replicasByOrganization
                .get(organizationIndex)
                .getFirst()
                .replica()
                .getHistory();
        return LongStream.rangeClosed(startHeight + 1, endHeight).mapToObj(history::readBlock);
    }

    /** Runs until no organization has certified a block for {@code idleTime}, so that the logs are a consistent cut. */
    void runUntilIdle(Duration idleTime) {
        runUntil("blocks stop", () -> {
            List<Long> heights = getHeights();
            simulation.runFor(idleTime);
            return heights.equals(getHeights());
        });
    }

    List<ReplicaLog> listLogs() {
        return replicasByOrganization.stream()
                .flatMap(List::stream)
                .map(running -> {
                    BlockHistory history = running.replica().getHistory();
                    return new ReplicaLog(
                            running.machine().getOrganizationId(),
                            running.machine().getReplicaId(),
                            () -> LongStream.rangeClosed(1, history.getCertifiedHeight())
                                    .mapToObj(history::readBlock)
                                    .iterator());
                })
                .toList();
    }

    private RunningReplica startReplica(String organizationId, Member member, SigningKey key) {
        SimulatedMachine machine = simulation.addMachine(organizationId, member.getId(), member.getPeerAddress());
        Environment environment = machine.start();
        var replica = new Replica(
                environment,
                new ReplicaConfig(
                        file,
                        organizationId,
                        member.getId(),
                        () -> List.of(key),
                        Identities.createAdminToken(organizationId),
                        Duration.ZERO));
        var service = new TrothService(environment, replica);
        int organizationIndex = replicasByOrganization.size();
        replica.addListener(block -> blockListener.accept(block, organizationIndex));
        replica.start();
        replica.authorizeFirstStart();
        return new RunningReplica(machine, replica, service);
    }

    /** Polls, because a condition over all replicas is too costly to evaluate after every event. */
    private void runUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = simulation.getElapsedNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulation.getElapsedNanos() > deadlineNanos) {
                throw new SimulationFailure(
                        simulation, "timeout of " + TIMEOUT + " while waiting until " + description, null);
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }
}
