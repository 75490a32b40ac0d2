package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.StoreException;
import dev.troth.node.api.TrothService;
import dev.troth.node.replication.LogOptions;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Pledge;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Round;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Full segments move to two stores, and clearing never depends on those. */
class OffloadTest extends OffloadScenario {
    private static final String MANIFEST_NAME = "blocks-0000000000000000001.manifest";

    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return candidates.subList(0, 1);
    }

    @Test
    void replicasShareOneUploadAndServeTheSameReceipt() throws VerificationException {
        Pledge before = call(getReplica(0), submit("old"));
        configureStores();
        waitUntilOffloaded();
        restartReplicas();

        Pledge after = call(getReplica(0), submit("old"));

        assertThat(after.getReceipt().getMessage())
                .isEqualTo(before.getReceipt().getMessage());
        assertArchivesAreComplete();
        assertThat(firstStore.objects.keySet())
                .isEqualTo(secondStore.objects.keySet())
                .filteredOn(key -> key.startsWith("org-2/0000000000000000001/"))
                .hasSize(3);
    }

    @Test
    void keepsSegmentsForTheLocalRetention() {
        configureStores(Duration.ofMinutes(2), List.of(firstStore, secondStore));
        assertNothingIsOffloaded();

        // Probes add blocks meanwhile, whose segments are recent and stay.
        long lastFullHeight = (participant.getCertifiedHeight() - 1) / BLOCKS_PER_SEGMENT * BLOCKS_PER_SEGMENT;
        simulation.runFor(Duration.ofMinutes(2));
        appendSegments(1);

        simulation.runUntil(
                "every segment that is older than the retention is offloaded",
                () -> participant.getReplicas().stream()
                        .allMatch(replica -> replica.getStatus().getReady()
                                && LongStream.rangeClosed(1, lastFullHeight).allMatch(replica.getHistory()::isOffloaded)
                                && listFiles(replica, ".log").stream()
                                        .allMatch(name -> Long.parseLong(name.replaceAll("\\D", "")) > lastFullHeight)),
                Duration.ofSeconds(60));
    }

    @Test
    void keepsSegmentsWhileOneStoreIsDown() {
        secondStore.isDown = true;
        configureStores();
        assertNothingIsOffloaded();

        secondStore.isDown = false;

        waitUntilOffloaded();
    }

    @Test
    void uploadsEachSegmentOnceAfterAStoreHasRefusedWritesForElevenMinutes() {
        secondStore.writeFault = _ -> {
            throw new StoreException("read-only file system");
        };
        configureStores();
        simulation.runFor(Duration.ofMinutes(11));
        appendSegments(8);
        // Each follower then has a pass before the leader's.
        participant.findLeader().getMachine().stallThreads("history-offload"::equals, ofSeconds(15));

        secondStore.writeFault = content -> content;

        simulation.runFor(ofSeconds(14));
        assertThat(secondStore.objects.keySet()).allMatch(key -> key.contains("probe"));
        waitUntilOffloaded();
        assertThat(secondStore.objects.keySet())
                .filteredOn(key -> key.startsWith("org-2/0000000000000000001/"))
                .hasSize(3);
    }

    @Test
    void keepsSegmentsIfOneStoreDamagesOrDropsTheirChunks() {
        // The probe and the manifest are smaller.
        secondStore.writeFault =
                content -> content.size() > 1_000 ? SimulatedObjectStore.flipLastByte(content) : content;
        configureStores();
        assertNothingIsOffloaded();

        secondStore.writeFault = content -> content.size() > 1_000 ? null : content;
        assertNothingIsOffloaded();
    }

    @Test
    void keepsSegmentsIfBothStoresAreTheSame() {
        configureStores(Duration.ZERO, List.of(firstStore, firstStore));

        assertNothingIsOffloaded();
    }

    @Test
    void keepsASegmentUntilThePeerAcknowledgesItsMessages() throws VerificationException {
        call(home.findLeader(), openRound("late", 1, Duration.ofMinutes(10)));
        simulation.runFor(ofMillis(500));
        disconnectOrganizations();
        var pledge = send(participant.findLeader(), submit("org-1:late", "unacknowledged", "org-2:plant"));
        simulation.runFor(ofMillis(500));
        long height = participant.getCertifiedHeight();
        appendSegments(4);
        configureStores();
        simulation.runFor(ofSeconds(35));

        assertThat(participant.getReplicas()).allSatisfy(replica -> {
            assertThat(replica.getHistory().isOffloaded(height)).isFalse();
            assertThat(replica.getHistory().isOffloaded(height + BLOCKS_PER_SEGMENT))
                    .isTrue();
        });

        simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        waitUntilOffloaded();
        assertThat(pledge).isDone();
        assertArchivesAreComplete();
    }

    @Test
    void offloadsTheMessagesOfARetiredPeerAndStillServesThem() {
        call(home.findLeader(), openRound("late", 1, Duration.ofMinutes(10)));
        simulation.runFor(ofMillis(500));
        disconnectOrganizations();
        var _ = send(participant.findLeader(), submit("org-1:late", "unacknowledged", "org-2:plant"));
        simulation.runFor(ofMillis(500));
        long height = participant.getCertifiedHeight();
        var request = RetireOrganizationRequest.newBuilder()
                .setId(home.getId())
                .setReason("lost")
                .setForce(true)
                .build();
        call(participant.findLeader(), service -> service.retireOrganization(ADMIN, request));
        appendSegments(4);
        configureStores();

        waitUntilOffloaded();

        assertThat(getReplica(0).getHistory().isOffloaded(height)).isTrue();
        simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        simulation.runUntil(
                "the retired peer has read the end of its stream",
                () -> home.getReplicas().getFirst().getStatus().getRetirementsCount() == 1,
                ofSeconds(60));
    }

    @Test
    void restartsWithoutAStoreAfterAResolvedConflict() {
        SimulatedReplica replica = getReplica(0);
        long disputedHeight = BLOCKS_PER_SEGMENT + 2;
        PeerStatus evidence = PeerStatus.newBuilder()
                .setOrganizationId(home.getId())
                .addConflicts(ConflictEvidence.newBuilder()
                        .setFirst(replica.getHistory().readBlock(disputedHeight).getCertificate())
                        .setSecond(replica.getHistory().readBlock(2).getCertificate())
                        .setDescription("the archive lacked this block"))
                .build();
        Disk disk = replica.getMachine().getStorage().openDisk("evidence");
        try (DiskFile file = disk.open("resolved.conflict")) {
            file.write(0, evidence.toByteString().asReadOnlyByteBuffer());
            file.sync();
        }
        disk.syncDirectory();
        configureStores();
        simulation.runFor(ofSeconds(35));
        firstStore.isDown = true;
        secondStore.isDown = true;

        restartReplicas();

        assertThat(replica.getHistory().isOffloaded(disputedHeight)).isFalse();
        assertThat(replica.getHistory().isOffloaded(disputedHeight + BLOCKS_PER_SEGMENT))
                .isTrue();
    }

    @Test
    void restartsAndClearsWithoutCallingAStoreThatIsDown() {
        rotateKeys();
        appendSegments(3);
        configureStores();
        waitUntilOffloaded();
        firstStore.isDown = true;
        secondStore.isDown = true;
        restartReplicas();
        firstStore.callListener = () -> {
            throw new AssertionError("clearing has called a store");
        };

        call(home.findLeader(), openRound("new", 1, ofSeconds(1)));
        simulation.runFor(ofMillis(500));
        call(getReplica(0), submit("org-1:new", "new", "org-2:plant"));
        simulation.runFor(ofSeconds(2));

        firstStore.callListener = () -> {};
        assertThat(listEffectIds()).contains("org-2:new");
        assertRefused(getReplica(0), submit("old"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThatThrownBy(() -> getReplica(0).getHistory().readBlock(2))
                .hasMessageContainingAll("height=2", "store=first: connection refused", "store=second");
        assertThat(getReplica(0).getStatus().getDamagedBlockCount()).isZero();
    }

    @Test
    void keepsTheBlocksAfterTheStoredCheckpoint() {
        configureStores();
        waitUntilOffloaded();
        appendCheckpoint();
        long height = participant.getCertifiedHeight();
        participant
                .getReplicas()
                .forEach(replica -> replica.getMachine().stallThreads("checkpoint"::equals, ofSeconds(40)));

        appendBlocks(3 * BLOCKS_PER_SEGMENT);
        simulation.runFor(ofSeconds(25));

        assertThat(participant.getReplicas())
                .noneMatch(replica -> replica.getHistory().isOffloaded(height + 1));
    }

    @Test
    void answersRecentRetriesWhileAnOldOneWaitsForAStore() {
        configureStores();
        waitUntilOffloaded();
        call(home.findLeader(), openRound("new", 1, ofSeconds(20)));
        simulation.runFor(ofMillis(500));
        SimulatedReplica replica = getReplica(0);
        call(replica, submit("org-1:new", "new", "org-2:plant"));
        replica.getHistory().selectExecutor(2, Runnable::run);
        replica.getMachine().stallThreads(name -> name.startsWith("history-"), ofSeconds(10));

        var oldRetry = send(replica, submit("old"));
        var recentRetry = send(replica, submit("org-1:new", "new", "org-2:plant"));
        simulation.runFor(ofSeconds(1));

        assertThat(recentRetry).isCompleted();
        assertThat(oldRetry).isNotDone();
        assertThat(await(oldRetry).hasReceipt()).isTrue();
    }

    @Test
    void readsACurrentRoundWhileManyOldReadsWaitForAStore() {
        configureStores();
        waitUntilOffloaded();
        call(home.findLeader(), openRound("new", 1, ofSeconds(20)));
        simulation.runFor(ofMillis(500));
        SimulatedReplica replica = getReplica(0);
        replica.getHistory().selectExecutor(2, Runnable::run);
        replica.getMachine().stallThreads(name -> name.startsWith("history-"), ofSeconds(10));
        // Reads with different limits share no snapshot. 1,000 snapshots fill a queue, as 25 of large rounds do.
        var oldReads = IntStream.rangeClosed(1, 1_000)
                .mapToObj(limit -> send(replica, getRound(ROUND_ID, limit)))
                .toList();
        simulation.runFor(ofSeconds(2));

        var currentRead = send(replica, getRound("org-1:new", 1));
        simulation.runFor(ofSeconds(1));

        assertThat(currentRead).isCompleted();
        assertThat(oldReads).noneMatch(CompletableFuture::isDone);
        assertThat(oldReads).allMatch(read -> await(read).hasReceipt());
    }

    @Test
    void scrubReplacesACopyWhoseReadsFail() {
        configureStores();
        waitUntilOffloaded();
        secondStore.objects.keySet().stream()
                .filter(key -> key.startsWith("org-2/0000000000000000001/"))
                .forEach(secondStore.unreadableKeys::add);

        ArchiveStatus status = scrubArchive(getReplica(0));

        assertThat(status.getScrubComplete()).isTrue();
        assertThat(secondStore.unreadableKeys).isEmpty();
    }

    @Test
    void scrubReportsNoLossWhileTheOnlyIntactCopyIsUnreachable() {
        configureStores();
        waitUntilOffloaded();
        firstStore.objects.keySet().removeIf(key -> !key.endsWith("manifest"));
        secondStore.callListener = () -> secondStore.unreadableKeys.addAll(secondStore.objects.keySet().stream()
                .filter(key -> !key.endsWith("manifest"))
                .toList());

        ArchiveStatus status = scrubArchive(getReplica(0));

        assertThat(status.getScrubComplete()).isFalse();
        assertThat(status.getDamagedBlockCount()).isZero();
        assertThat(status.getStoreError()).isEqualTo("store=second: Input/output error");
    }

    @Test
    void readsTheOtherCopyAndTheScrubRepairsAWrongOne() throws VerificationException {
        // Each election adds a block, which must not fill another segment.
        appendBlocks(Math.floorMod(2 - participant.getCertifiedHeight(), BLOCKS_PER_SEGMENT));
        configureStores();
        waitUntilOffloaded();
        Map<String, ByteString> expected = new TreeMap<>(firstStore.objects);
        firstStore.objects.replaceAll(
                (key, content) -> key.contains("probe") ? content : SimulatedObjectStore.flipLastByte(content));
        restartReplicas();
        assertArchivesAreComplete();

        ArchiveStatus status = scrubArchive(getReplica(0));

        assertThat(status.getScrubComplete()).isTrue();
        assertThat(status.getDamagedBlockCount()).isZero();
        expected.put("org-2/probe-" + getReplica(0).getId() + "-scrub", ByteString.copyFromUtf8("store_index=0\n"));
        assertThat(firstStore.objects).isEqualTo(expected);
    }

    @Test
    void scrubReportsAnOutageAndLostCopies() {
        configureStores();
        waitUntilOffloaded();
        secondStore.isDown = true;
        ArchiveStatus outage = scrubArchive(getReplica(0));
        assertThat(outage.getScrubComplete()).isFalse();
        assertThat(outage.getStoreError()).isEqualTo("store=second: connection refused");

        secondStore.isDown = false;
        firstStore.objects.keySet().removeIf(key -> key.startsWith("org-2/0000000000000000001/"));
        secondStore.objects.replaceAll((key, content) ->
                key.startsWith("org-2/0000000000000000001/") ? SimulatedObjectStore.flipLastByte(content) : content);
        ArchiveStatus loss = scrubArchive(getReplica(0));

        assertThat(loss.getDamagedBlockCount()).isEqualTo(BLOCKS_PER_SEGMENT);
        assertThat(loss.getStoreError()).contains("missing or damaged in every store");
        assertThatThrownBy(() -> getReplica(0).getHistory().readBlock(2))
                .hasMessageContainingAll("is missing", "fails its SHA-256");
    }

    @Test
    void emptyReplicaAdoptsTheSegmentsWithoutUploadingThem() throws VerificationException {
        rotateKeys();
        appendSegments(3);
        configureStores();
        waitUntilOffloaded();
        Set<String> expectedKeys = new TreeSet<>(firstStore.objects.keySet());

        restartFollower(machine -> machine.getStorage().erase());

        waitUntilOffloaded();
        assertArchivesAreComplete();
        assertThat(firstStore.objects.keySet()).isEqualTo(expectedKeys);
    }

    @Test
    void emptyReplicaAdoptsTheSegmentsWhileOneStoreIsDown() throws VerificationException {
        configureStores();
        waitUntilOffloaded();
        var reachableStore = new SimulatedObjectStore("reachable");
        reachableStore.objects.putAll(secondStore.objects);
        // The other replicas serve no offloaded block at first, or so short a history would be copied before the first
        // pass.
        firstStore.isDown = true;
        secondStore.isDown = true;

        SimulatedReplica follower = restartFollower(machine -> {
            machine.getStorage().erase();
            machine.setOffloadSettings(new OffloadSettings(
                    new MirroredStore(List.of(firstStore, reachableStore), "org-2"), Duration.ZERO));
        });
        simulation.runFor(ofSeconds(15));
        secondStore.isDown = false;
        simulation.runFor(ofSeconds(20));

        // The replica copies the rest of the first segment, because it has begun it.
        assertThat(follower.getHistory().isOffloaded(BLOCKS_PER_SEGMENT + 1)).isTrue();
        assertThat(follower.getStatus().getReady()).isTrue();
        assertArchivesAreComplete();
    }

    @Test
    void replicaWithoutStoresCopiesTheOffloadedBlocksFromTheOthers() throws VerificationException {
        configureStores();
        waitUntilOffloaded();

        SimulatedReplica follower = restartFollower(machine -> {
            machine.getStorage().erase();
            machine.setOffloadSettings(null);
        });
        simulation.runFor(ofSeconds(20));

        assertArchivesAreComplete();
        assertThat(listFiles(follower, ".log")).contains(SEGMENT_NAME);
    }

    @Test
    void groupThatLostItsStateExecutesTheOffloadedBlocks() throws VerificationException {
        configureStores();
        waitUntilOffloaded();

        participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(machine -> {
                    machine.crash();
                    machine.getStorage().eraseStateStore();
                }))
                .toList()
                .forEach(Runnable::run);
        waitUntilReady(participant);

        assertThat(listEffectIds()).containsExactly("org-2:old");
        assertArchivesAreComplete();
    }

    @Test
    void recoversFromADamagedManifest() throws VerificationException {
        configureStores();
        waitUntilOffloaded();

        SimulatedReplica follower =
                restartFollower(machine -> machine.getStorage().corruptByte(DIRECTORY_NAME, MANIFEST_NAME, 50));
        waitUntilReady(participant);
        assertThatThrownBy(() -> follower.getHistory().readBlock(2)).hasMessageContaining("missing or damaged");
        simulation.runFor(ofSeconds(1));

        waitUntilOffloaded();
        assertArchivesAreComplete();
    }

    @Test
    void uploadsADamagedSegmentOnlyAfterItsRepair() throws VerificationException {
        for (SimulatedReplica replica : participant.getReplicas()) {
            // One block of another segment is damaged on each replica.
            long firstHeight = 1 + (long) participant.getReplicas().indexOf(replica) * BLOCKS_PER_SEGMENT;
            replica.getMachine()
                    .getStorage()
                    .corruptByte(DIRECTORY_NAME, "blocks-%019d.log".formatted(firstHeight), 5_000);
        }

        configureStores();

        waitUntilOffloaded();
        assertArchivesAreComplete();
    }

    private static Function<TrothService, CompletableFuture<Round>> getRound(String roundId, int limit) {
        var request =
                GetRoundRequest.newBuilder().setRoundId(roundId).setLimit(limit).build();
        return service -> service.getRound(ADMIN, request);
    }
}
