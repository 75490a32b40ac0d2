package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static dev.troth.testkit.simulation.federation.TwoOrganizationScenario.putResource;
import static dev.troth.testkit.simulation.federation.TwoOrganizationScenario.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.block.BlockExecutor;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.api.TrothService;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.replication.LogOptions;
import dev.troth.node.runtime.Environment;
import dev.troth.node.store.RocksStateStore;
import dev.troth.proto.Caller;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.Member;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.Pledge;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts replicas on the data directories that each release wrote: Raft logs, archives and RocksDB. If this test fails,
 * the change makes released data unreadable. The fixtures never change.
 */
class ReleasedDataTest {
    private static final String HOME = "org-1";
    private static final String PARTICIPANT = "org-2";
    private static final String SETTLED_ROUND = "org-1:settled";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The interval is short so that the Raft logs hold a snapshot. */
    private static final LogOptions LOG_OPTIONS = new LogOptions(16, 8 << 20, 16 << 20, 4 << 20);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
    void resumesFromTheCheckpointTheArchiveAndTheRaftLog(String release) throws IOException {
        Path fixtureFile = Path.of("src/test/fixtures/data-" + release + ".zip");
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(fixtureFile)) {
            writeFixture(directory.resolve("written"), fixtureFile);
        }
        Path root = directory.resolve("released");
        try (FileSystem zip = FileSystems.newFileSystem(fixtureFile)) {
            copyFiles(zip.getPath("/"), root);
        }
        markIndexesDurable(root);
        checkNothingNeedsRebuilding(root.resolve(HOME).resolve("replica-1"));

        try (var cluster = new MountedCluster(root, Duration.ofSeconds(100))) {
            for (String name : List.of("checkpointed", "archived", "logged")) {
                var read = GetPledgeRequest.newBuilder()
                        .setRoundId(TwoOrganizationScenario.ROUND_ID)
                        .setName(name)
                        .build();
                Pledge pledge = cluster.call(PARTICIPANT, service -> service.getPledge(ADMIN, read));
                assertThat(pledge.getStatus()).isEqualTo(PLEDGE_STATUS_ACCEPTED);
                assertThat(pledge.hasReceipt()).isTrue();
            }
            assertThat(cluster.call(PARTICIPANT, submit(SETTLED_ROUND, "committed", "org-2:plant"))
                            .getDisposition())
                    .isEqualTo(DISPOSITION_COMMITTED);
            assertThatThrownBy(() -> cluster.call(PARTICIPANT, submit("committed")))
                    .hasMessageContaining("is bound to a pledge");
            cluster.call(PARTICIPANT, submit("new"));

            cluster.simulation.runFor(Duration.ofSeconds(25));

            assertThat(cluster.call(
                                    PARTICIPANT,
                                    service -> service.listEffects(ADMIN, ListEffectsRequest.getDefaultInstance()))
                            .getEffectsList())
                    .extracting(Effect::getId)
                    .containsExactly(
                            "org-2:committed", "org-2:checkpointed", "org-2:archived", "org-2:logged", "org-2:new");
            var history = ListRoundUpdatesRequest.newBuilder().setAfter("0").build();
            assertThat(cluster.call(PARTICIPANT, service -> service.listRoundUpdates(ADMIN, history))
                            .getUpdatesList())
                    .map(update -> update.getId() + " " + update.getTerms().getTargetKw() + " " + update.getStatus())
                    .containsExactly(
                            "org-1:settled 1 ROUND_STATUS_OPEN",
                            "org-1:settled 1 ROUND_STATUS_FINALIZED",
                            "org-1:round 4 ROUND_STATUS_OPEN",
                            "org-1:round 4 ROUND_STATUS_FINALIZED");
            if (release.equals("0.5.0")) {
                checkFormerAgentsReadTheirEffect(cluster);
            }
        }
    }

    /** A checkpoint has the row of the first. Executing the archive writes that of the second. */
    private static void checkFormerAgentsReadTheirEffect(MountedCluster cluster) {
        var read = ListEffectsRequest.newBuilder().setResource("org-2:plant").build();
        for (Caller agent : List.of(AgentScenario.FIRST, AgentScenario.SECOND)) {
            assertThat(cluster.call(PARTICIPANT, service -> service.listEffects(agent, read))
                            .getEffectsList())
                    .extracting(Effect::getId)
                    .containsExactly("org-2:committed");
        }
    }

    /** A small name index is rebuilt at each start. A large one, which has the same format, is read. */
    private static void markIndexesDurable(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path file :
                    paths.filter(path -> path.toString().endsWith(".unsynced")).toList()) {
                Files.move(
                        file, file.resolveSibling(file.getFileName().toString().replace(".unsynced", ".index")));
            }
        }
    }

    /** A replica would rebuild a state store or an archive that it found empty, and so hide a changed format. */
    private static void checkNothingNeedsRebuilding(Path dataDirectory) {
        try (var store = new RocksStateStore(dataDirectory.resolve("state"));
                var archive = BlockArchive.openReadOnly(
                        LocalDisk.openReadOnly(dataDirectory.resolve(BlockArchive.DIRECTORY_NAME)))) {
            assertThat(BlockExecutor.load(store).getLoadedHeight()).isPositive().isLessThan(archive.getHeight());
        }
    }

    /** The restart moves RocksDB's first rows from its write-ahead log to a table file. */
    private static void writeFixture(Path root, Path fixtureFile) throws IOException {
        try (var cluster = new MountedCluster(root, Duration.ZERO)) {
            for (int count = 0; count < LOG_OPTIONS.snapshotInterval(); count++) {
                cluster.call(PARTICIPANT, putResource("plant"));
            }
            setAgents(cluster, 1, "first", "second");
            openRound(cluster, "settled", 1, 10_000);
            cluster.call(PARTICIPANT, submit(SETTLED_ROUND, "committed", "org-2:plant"));
            cluster.simulation.runFor(Duration.ofSeconds(20));
            var acknowledgement = RespondToEffectRequest.newBuilder()
                    .setEffectId("org-2:committed")
                    .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                    .setValidForMillis(15_000)
                    .build();
            cluster.call(PARTICIPANT, service -> service.respondToEffect(ADMIN, acknowledgement));
            setAgents(cluster, 2, "second");
        }
        try (var cluster = new MountedCluster(root, Duration.ofSeconds(40))) {
            openRound(cluster, "round", 4, 120_000);
            cluster.call(PARTICIPANT, submit("checkpointed"));
            cluster.simulation.runFor(Duration.ofSeconds(7));
            List.of(HOME, PARTICIPANT).forEach(id -> cluster.call(id, putResource("checkpoint-trigger")));
            cluster.stallExecutor("checkpoint");
            cluster.call(PARTICIPANT, submit("archived"));
            setAgents(cluster, 3);
            cluster.stallExecutor("archive");
            cluster.call(PARTICIPANT, submit("logged"));
        }
        Files.createDirectories(fixtureFile.getParent());
        try (FileSystem zip = FileSystems.newFileSystem(fixtureFile, Map.of("create", "true"))) {
            copyFiles(root, zip.getPath("/"));
        }
    }

    private static void setAgents(MountedCluster cluster, long ifVersion, String... subjects) {
        var terms = ResourceTerms.newBuilder().setCapacityKw(1_000).addAllAgents(List.of(subjects));
        cluster.call(PARTICIPANT, putResource("plant", terms, ifVersion));
    }

    private static void openRound(MountedCluster cluster, String name, long targetKw, long deadlineOffsetMillis) {
        var request = OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(targetKw)
                        .setDeadlineMillis(Simulation.START_MILLIS + deadlineOffsetMillis)
                        .setWindow(TermsGenerator.createWindow(0, 1)))
                .build();
        cluster.call(HOME, service -> service.openRound(ADMIN, request));
    }

    /** Skips RocksDB's diagnostic logs. */
    private static void copyFiles(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (!file.getFileName().toString().startsWith("LOG")) {
                    Path copy = target.resolve(source.relativize(file).toString());
                    Files.createDirectories(copy.getParent());
                    Files.copy(file, copy);
                }
            }
        }
    }

    /** Two organizations of three simulated replicas, with real data directories and fixed keys. Closing crashes them. */
    private static final class MountedCluster implements AutoCloseable {
        final Simulation simulation = new Simulation(1, Profile.PRODUCTION);

        private final List<SimulatedMachine> machines = new ArrayList<>();
        private final List<Replica> replicas = new ArrayList<>();
        private final List<StateStore> stores = new ArrayList<>();
        private final Map<String, TrothService> serviceByOrganization = new HashMap<>();

        MountedCluster(Path root, Duration startOffset) {
            simulation.runFor(startOffset);
            Federation.Builder federation = Federation.newBuilder().setId("fixture");
            for (String organizationId : List.of(HOME, PARTICIPANT)) {
                KeySet.Builder keySet = KeySet.newBuilder();
                for (String replicaId : List.of("replica-1", "replica-2", "replica-3")) {
                    keySet.addMembers(
                            Identities.createMember(organizationId, replicaId, deriveKey(organizationId, replicaId)));
                }
                federation.addOrganizations(Identities.createDescription(organizationId, keySet.build()));
            }
            for (Organization organization : federation.getOrganizationsList()) {
                for (Member member : organization.getKeySet().getMembersList()) {
                    startReplica(root, federation.build(), organization.getId(), member);
                }
            }
            simulation.runUntil(
                    "every replica is ready",
                    () -> replicas.stream()
                            .allMatch(replica -> replica.getStatus().getReady()),
                    TIMEOUT);
        }

        <T> T call(String organizationId, Function<TrothService, CompletableFuture<T>> request) {
            CompletableFuture<T> reply = request.apply(serviceByOrganization.get(organizationId));
            simulation.runUntil("the reply arrives", reply::isDone, TIMEOUT);
            return reply.join();
        }

        /** Lets the executor finish its current work first. */
        void stallExecutor(String name) {
            simulation.runFor(Duration.ofMillis(600));
            machines.forEach(machine -> machine.stallThreads(name::equals, TIMEOUT));
        }

        @Override
        public void close() {
            machines.forEach(SimulatedMachine::crash);
            stores.forEach(StateStore::close);
        }

        private void startReplica(Path root, Federation federation, String organizationId, Member member) {
            Path dataDirectory = root.resolve(organizationId).resolve(member.getId());
            boolean isFirstStart = Files.notExists(dataDirectory);
            SimulatedMachine machine = simulation.addMachine(organizationId, member.getId(), member.getPeerAddress());
            machines.add(machine);
            stores.add(new RocksStateStore(dataDirectory.resolve("state")));
            machine.getStorage().mountDirectory(dataDirectory, stores.getLast());
            Environment environment = machine.start();
            var replica = new Replica(
                    environment,
                    new ReplicaConfig(
                            federation,
                            organizationId,
                            member.getId(),
                            () -> List.of(deriveKey(organizationId, member.getId())),
                            Identities.createAdminToken(organizationId),
                            Duration.ZERO,
                            LOG_OPTIONS,
                            Rules.NEWEST,
                            /* pledgeMemoryGib= */ 0,
                            /* peerContacts= */ List.of()));
            replicas.add(replica);
            serviceByOrganization.put(organizationId, new TrothService(environment, replica));
            replica.start();
            if (isFirstStart) {
                replica.authorizeFirstStart();
            }
        }

        private static SigningKey deriveKey(String organizationId, String replicaId) {
            return SigningKey.generate(new Random((organizationId + replicaId).hashCode()));
        }
    }
}
