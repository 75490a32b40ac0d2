package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.api.TrothService;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.Certificate;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.Member;
import dev.troth.proto.Pledge;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.StreamResponse;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedNetwork;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The participant loses its leader and one follower. The block monitor fails a test in which a height gets a second block. */
class SiteRecoveryTest extends TwoOrganizationScenario {
    private final SimulatedNetwork network = simulation.getNetwork();
    private final List<SimulatedReplica> restored = new ArrayList<>();
    private SimulatedReplica survivor;
    private List<SimulatedReplica> pair;

    @BeforeEach
    void selectSurvivor() {
        survivor = findFollower();
        pair = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(survivor))
                .toList();
        call(home.findLeader(), openRound("round", 1_000, ofSeconds(500)));
        call(survivor, submit("first"));
        simulation.runFor(ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 107, 119, 133, 151, 178, 204, 260})
    void keepsEveryAcknowledgedPledgeIfThePairIsLostUnderLoad(int lossMillis) {
        List<CompletableFuture<Pledge>> replies = new ArrayList<>();
        for (int millis = 0; millis < lossMillis; millis++) {
            replies.add(send(pair.getFirst(), submit("pledge-" + millis)));
            simulation.runFor(ofMillis(1));
        }
        losePair();
        restorePair();

        await(recoverSite(survivor));

        assertThatPledgesClear();
        for (int index = 0; index < replies.size(); index++) {
            if (!replies.get(index).isCompletedExceptionally()) {
                assertThat(call(survivor, submit("pledge-" + index))
                                .getReceipt()
                                .getMessage())
                        .isEqualTo(replies.get(index).join().getReceipt().getMessage());
            }
        }
    }

    @Test
    void continuesIfThePeerHasABlockThatOnlyTheSurvivorsRaftLogHolds() {
        network.setFrameInterceptor((sender, receiver, frame) -> receiver.equals(survivor.getMachine())
                        && sender.getOrganizationId().equals(participant.getId())
                        && isOnChannel(frame, GroupChannel.CERTIFICATION, GroupChannel.BLOCK_TRANSFER)
                ? List.of()
                : List.of(frame));
        call(participant.findLeader(), submit("uncertified"));
        losePair();
        network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        restorePair();
        assertThat(getReceivedHeight()).isGreaterThan(survivor.getStatus().getCertifiedHeight());

        await(recoverSite(survivor));

        assertThatPledgesClear();
    }

    @Test
    void refusesIfThePeerHasABlockThatTheSurvivorLacks() {
        sendPledgeWithoutSurvivor();
        losePair();
        restorePair();

        assertRefusal(
                survivor, "org-1 has received a block at height=" + getReceivedHeight(), "troth organization retire");
    }

    @Test
    void refusesToDeclareAnEmptyDiskIfThePeerHasABlockThatTheSurvivorLacks() {
        sendPledgeWithoutSurvivor();
        losePair();
        restorePair();

        assertDiskRefusal("org-1 has received a block at height=" + getReceivedHeight());
    }

    @Test
    void refusesToDeclareAnEmptyDiskIfTheSurvivorsLogHasAnotherBlockAtThePeersHeight() {
        appendUncommittedBlocksAtSurvivor();
        call(pair.getFirst(), submit("other-branch"));
        losePair();
        restorePair();

        assertDiskRefusal("may have another block there");
    }

    @Test
    void refusesToDeclareAnEmptyDiskWhoseFederationFileLacksAnAdmittedOrganization() {
        var newcomer = new SimulatedOrganization(context, "org-3", 3, monitor);
        call(survivor, service -> service.addOrganization(ADMIN, newcomer.getDescription()));
        simulation.runFor(ofSeconds(2));
        losePair();
        restorePair();

        assertDiskRefusal("federation file lacks");
    }

    /** The peer is cut off either until the declaration, or only from then on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToDeclareASnapshotIfThePeerHasALaterBlock(boolean isPeerReachableFirst) {
        SimulatedStorage.Snapshot snapshot = takeSnapshot(pair.getFirst());
        sendPledgeWithoutSurvivor();
        restoreSnapshotBesideDeadMember(snapshot);
        if (!isPeerReachableFirst) {
            network.isolate(home.getMachines());
        }
        simulation.runFor(ofSeconds(10));
        network.heal();
        if (isPeerReachableFirst) {
            network.isolate(home.getMachines());
        }

        assertSnapshotRefusal("org-1 has received a block at height=" + getReceivedHeight());
    }

    @Test
    void refusesToDeclareASnapshotIfTheSurvivorsLogHasAnotherBlockAtThePeersHeight() {
        survivor = participant.findLeader();
        SimulatedReplica rolledBack = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(survivor))
                .findFirst()
                .orElseThrow();
        SimulatedStorage.Snapshot snapshot = takeSnapshot(rolledBack);
        appendUncommittedBlocksAtSurvivor();
        call(rolledBack, submit("other-branch"));
        restoreSnapshotBesideDeadMember(snapshot);
        simulation.runFor(ofSeconds(5));

        assertSnapshotRefusal("the most recent log, at " + survivor.getId() + ", has another block there");
    }

    @Test
    void refusesToDeclareASnapshotThatKnowsNoSignerOfThePeersLastBlock() {
        SimulatedStorage.Snapshot snapshot = takeSnapshot(pair.getFirst());
        // A healed partition would still deliver the first rotation to the survivor.
        Runnable restartSurvivor = survivor.beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(1));
        KeySet.Builder next = participant.getKeySet().toBuilder();
        for (Member.Builder member : next.getMembersBuilderList()) {
            if (!member.getId().equals(survivor.getId())) {
                member.setPublicKey(participant.generateKey(member.getId()).getPublicKey());
                KeySet keySet = next.setEpoch(next.getEpoch() + 1).build();
                call(pair.getFirst(), service -> service.changeKeySet(ADMIN, keySet));
                simulation.runFor(ofSeconds(5));
            }
        }
        call(pair.getFirst(), submit("signed-by-new-keys"));
        restoreSnapshotBesideDeadMember(snapshot);
        restartSurvivor.run();
        simulation.runFor(ofSeconds(5));

        assertSnapshotRefusal("org-1 has received a block at height=");
    }

    @Test
    void declaresAnIntactDiskAlthoughThePeerReportsAForgedBlock() {
        var forgedCount = new AtomicInteger();
        network.setFrameInterceptor((sender, receiver, frame) -> {
            if (!home.getMachines().contains(sender) || home.getMachines().contains(receiver)) {
                return List.of(frame);
            }
            ByteString forged = forgeReportedHeight(frame);
            forgedCount.addAndGet(forged.equals(frame) ? 0 : 1);
            return List.of(forged);
        });
        restoreSnapshotBesideDeadMember(takeSnapshot(pair.getFirst()));
        simulation.runFor(ofSeconds(5));

        await(declare(pair.getFirst(), createRequest()));

        assertThat(forgedCount).hasPositiveValue();
        assertThatPledgesClear();
    }

    @Test
    void declaresAnIntactDiskWhileThePeerIsSilent() {
        restoreSnapshotBesideDeadMember(takeSnapshot(pair.getFirst()));
        network.isolate(home.getMachines());
        simulation.runFor(ofSeconds(5));

        await(declare(pair.getFirst(), createRequest()));

        waitUntilRecovered();
    }

    @Test
    void declaresOneReinstalledMachineOfThreeWhileThePeerIsSilent() {
        network.isolate(home.getMachines());
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        survivor.getMachine().getStorage().erase();
        survivor.getMachine().getStorage().eraseHostDirectory();
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(5));

        var _ = declare(survivor, createRequest().addLostPeerIds(home.getId()));

        waitUntilReady(participant);
        simulation.runFor(ofSeconds(5));
        assertThat(survivor.getStatus().getRetirementsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declaresEmptyDisksOnceEveryPeerReportsNoLaterBlock(boolean isPeerSilent) {
        losePair();
        restorePair();
        if (isPeerSilent) {
            network.isolate(home.getMachines());
            assertDiskRefusal("org-1 did not confirm what it has received");
            network.heal();
        }

        restored.forEach(replica -> {
            var _ = declare(replica, createRequest());
        });

        assertThatPledgesClear();
    }

    @Test
    void refusesIfTheSurvivorsLogHasAnotherBlockAtThePeersHeight() {
        appendUncommittedBlocksAtSurvivor();
        call(pair.getFirst(), submit("other-branch"));
        losePair();
        restorePair();

        assertThatThrownBy(() -> await(recoverSite(survivor))).satisfies(failure -> {
            String message = Objects.requireNonNull(failure.getMessage());
            assertThat(message).contains("org-1 has received a block at height=" + getReceivedHeight());
            assertThat(Long.parseLong(message.replaceAll(".*it ends at height=([0-9]+).*", "$1")))
                    .isGreaterThanOrEqualTo(getReceivedHeight());
        });
    }

    @Test
    void continuesFromARestoredBackupThatHasThePeersBlock() {
        sendPledgeWithoutSurvivor();
        SimulatedReplica holder = restorePairWithBackup();
        assertRefusal(survivor, holder.getId() + " first");

        await(recoverSite(holder));

        assertThatPledgesClear();
    }

    /** The survivor has missed the replacement, or no log is left and the federation file names the voters. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesFromABackupWithoutAMemberThatItHasReplaced(boolean hasSurvivorsLog) {
        Member successor = participant.createNextMember();
        SimulatedReplica added = participant.startReplica(successor, createFederation());
        KeySet grown = participant.getKeySet().toBuilder()
                .setEpoch(1)
                .addMembers(successor)
                .build();
        call(survivor, service -> service.changeKeySet(ADMIN, grown));
        simulation.runFor(ofSeconds(15));
        Runnable restart = survivor.beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(5));
        KeySet next = grown.toBuilder()
                .setEpoch(2)
                .removeMembers(participant.getReplicas().indexOf(pair.getLast()))
                .build();
        call(pair.getFirst(), service -> service.changeKeySet(ADMIN, next));
        simulation.runFor(ofSeconds(15));
        SimulatedStorage.Snapshot backup = takeSnapshot(pair.getFirst());
        participant.setKeySet(next);
        added.decommission();
        losePair();
        if (!hasSurvivorsLog) {
            survivor.getMachine().getStorage().erase();
        }
        restart.run();
        restorePair();
        SimulatedReplica holder = restored.stream()
                .filter(replica -> replica.getId().equals(pair.getFirst().getId()))
                .findFirst()
                .orElseThrow();
        restoreBackup(holder, backup);

        await(recoverSite(holder));

        assertThatPledgesClear();
        assertThat(holder.getStatus().getVoterIdsList())
                .containsExactlyInAnyOrder(survivor.getId(), holder.getId(), successor.getId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversBesideAPeerThatIsLostTooByRetiringIt(boolean recoversSite) {
        losePair();
        home.getReplicas().forEach(SimulatedReplica::decommission);
        restorePair();
        assertRefusal(survivor, "org-1 did not confirm what it has received", "--retire-lost-peer");

        for (SimulatedReplica replica : recoversSite ? List.of(survivor) : restored) {
            var _ = declare(
                    replica,
                    createRequest()
                            .setRecoverSite(recoversSite)
                            .setAcceptDataLoss(true)
                            .addLostPeerIds(home.getId()));
        }

        waitUntilRecovered();
        simulation.runFor(ofSeconds(2));
        assertThat(survivor.getStatus().getRetirementsList())
                .extracting(Retirement::getId)
                .containsExactly(home.getId());
        issueLocalEffect(survivor, "new");
        assertThat(call(survivor, listEffects("")).getEffectsList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesIfAPeerThatWasDeclaredLostReturnsWithALostBlock(boolean recoversSite) {
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        sendPledgeWithoutSurvivor();
        losePair();
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        List<Runnable> homeRestarts = home.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        restorePair();
        for (SimulatedReplica replica : recoversSite ? List.of(survivor) : restored) {
            var _ = declare(
                    replica,
                    createRequest()
                            .setRecoverSite(recoversSite)
                            .setAcceptDataLoss(true)
                            .addLostPeerIds(home.getId()));
        }
        waitUntilRecovered();
        issueLocalEffect(survivor, "new");

        homeRestarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(30));
        Stream.concat(Stream.of(survivor), restored.stream())
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList()
                .forEach(Runnable::run);
        simulation.runFor(ofSeconds(30));

        issueLocalEffect(survivor, "later");
        assertThat(call(survivor, listEffects("")).getEffectsList()).hasSize(2);
    }

    @Test
    void comparesTheAnswerOfAPeerThatWasDeclaredLost() {
        sendPledgeWithoutSurvivor();
        losePair();
        restorePair();

        assertThatThrownBy(() -> await(declare(
                        survivor,
                        createRequest()
                                .setRecoverSite(true)
                                .setAcceptDataLoss(true)
                                .addLostPeerIds(home.getId()))))
                .hasMessageContaining("org-1 has received a block at height=");
    }

    @Test
    void refusesToDeclareAnEmptyDiskWhileThePeerWithALaterBlockIsSilent() {
        sendPledgeWithoutSurvivor();
        losePair();
        restorePair();
        network.isolate(home.getMachines());

        assertDiskRefusal("org-1 did not confirm what it has received");
    }

    /** Passes while a backup holds no state. */
    @Test
    @Tag("known-issue")
    void executesARestoredBackupFromItsFirstBlockBeforeItRecoversTheSite() {
        sendPledgeWithoutSurvivor();
        SimulatedReplica holder = restorePairWithBackup();
        Runnable restart = holder.beginOutage(SimulatedMachine::crash);
        holder.getMachine().getStorage().eraseStateStore();
        restart.run();
        simulation.runUntil("a block is executed", () -> holder.getHistory().getChainState() != null, ofSeconds(30));
        holder.getMachine().stallThreads("prepare"::equals, ofSeconds(60));
        simulation.runFor(ofSeconds(5));

        assertThatThrownBy(() -> await(recoverSite(holder))).hasMessageContaining("still executing its archive");
    }

    @Test
    void refusesALogWhoseUncommittedBlocksMayContradictARestoredBackup() {
        appendUncommittedBlocksAtSurvivor();
        call(pair.getFirst(), putResource("only-in-the-backup"));
        SimulatedReplica holder = restorePairWithBackup();
        assertRefusal(survivor, "the archive of " + holder.getId() + " has blocks above");

        Runnable restart = survivor.beginOutage(SimulatedMachine::crash);
        survivor.getMachine().getStorage().erase();
        restart.run();
        simulation.runFor(ofSeconds(5));
        await(recoverSite(holder));

        assertThatPledgesClear();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void refusesUntilAPeerHasAMajorityAgain(int stoppedCount) {
        losePair();
        restorePair();
        SimulatedReplica leader = home.findLeader();
        List<Runnable> restarts = home.getReplicas().stream()
                .filter(replica -> stoppedCount == 3 || !replica.equals(leader))
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        assertRefusal(survivor, "org-1 did not confirm what it has received", "troth organization retire");

        restarts.forEach(Runnable::run);
        waitUntilReady(home);
        await(recoverSite(survivor));

        assertThatPledgesClear();
    }

    @Test
    void refusesOnceAPeerHasRetiredTheOrganization() {
        losePair();
        retireOrganization(home, participant);
        restorePair();

        assertRefusal(survivor, "org-1 did not confirm what it has received", "has not retired this organization");
    }

    @Test
    void asksNoRetiredPeer() {
        home.getReplicas().forEach(SimulatedReplica::decommission);
        retireOrganization(participant, home);
        losePair();
        restorePair();

        await(recoverSite(survivor));

        waitUntilRecovered();
    }

    @Test
    void refusesIfThePairStillServesThePeer() {
        network.partition(List.of(survivor.getMachine()), listMachines(pair));
        restorePair();

        assertRefusal(survivor, "org-1 can still reach a running majority");
    }

    @Test
    void refusesAnUnpreparedGroupAndAnIncompleteRequest() {
        assertThatThrownBy(() -> await(recoverSite(survivor))).hasMessageContaining("restart this replica first");
        losePair();
        survivor.beginOutage(SimulatedMachine::crash).run();
        simulation.runFor(ofSeconds(2));
        assertRefusal(survivor, "have not answered it");
        restorePair();
        assertRefusal(restored.getFirst(), survivor.getId() + " has a more recent log");

        assertThatThrownBy(() -> await(declare(survivor, createRequest().setRecoverSite(true))))
                .hasMessageContaining("requires accept_data_loss");
        DeclareDiskIntactRequest signed =
                survivor.signDeclaration(createRequest().setAcceptDataLoss(true));
        for (var altered : List.of(
                signed.toBuilder().setRecoverSite(true),
                signed.toBuilder().setWholeGroup(true),
                signed.toBuilder().addLostPeerIds(home.getId()))) {
            assertRefused(
                    survivor,
                    service -> service.declareDiskIntact(ADMIN, altered.build()),
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        }
    }

    @Test
    void refusesIfTheFederationFileListsAnOrganizationThatALostBlockMayHaveAdmitted() {
        losePair();
        restorePair();
        Member member = participant.getKeySet().getMembersList().stream()
                .filter(candidate -> candidate.getId().equals(survivor.getId()))
                .findFirst()
                .orElseThrow();
        survivor.decommission();
        SimulatedStorage.Snapshot snapshot = survivor.getMachine().getStorage().takeSnapshot();
        var newcomer = new SimulatedOrganization(context, "org-3", 3, monitor);
        survivor = participant.startReplica(
                member,
                createFederation().toBuilder()
                        .addOrganizations(newcomer.getDescription())
                        .build());
        Runnable restart = survivor.beginOutage(SimulatedMachine::losePower);
        survivor.getMachine().getStorage().restoreSnapshot(snapshot);
        restart.run();
        simulation.runFor(ofSeconds(5));

        assertRefusal(survivor, "the federation file lists org-3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAPairThatReturnsWithUnseenBlocksAfterItsReplacement(boolean hasKeptRunning) {
        certifyUnseenBlocks();
        pair.forEach(replica -> replica.getMachine().pause());
        restorePair();
        await(recoverSite(survivor));
        replaceRestoredPair();

        network.heal();
        for (SimulatedReplica replica : pair) {
            replica.getMachine().resume();
            if (!hasKeptRunning) {
                replica.beginOutage(SimulatedMachine::losePower).run();
            }
        }
        simulation.runFor(ofSeconds(30));

        assertThatPledgesClear();
        assertThat(readLogText())
                .containsOnlyOnce("recover-site --accept-data-loss")
                .containsOnlyOnce("a fire");
        var request = GetResourceRequest.newBuilder().setName("unseen").build();
        assertRefused(survivor, service -> service.getResource(ADMIN, request), ErrorCode.ERROR_CODE_NOT_FOUND);
    }

    @Test
    void neverUsesTheDisksOfAPairThatRegainsItsAddressesAfterAKeyRotation() {
        certifyUnseenBlocks();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        KeySet.Builder next = participant.getKeySet().toBuilder().setEpoch(1);
        next.getMembersBuilderList().stream()
                .filter(member -> member.getId().equals(restored.getFirst().getId()))
                .forEach(member -> member.setPublicKey(
                        participant.generateKey(member.getId()).getPublicKey()));
        call(survivor, service -> service.changeKeySet(ADMIN, next.build()));
        simulation.runFor(ofSeconds(2));

        List<Runnable> restarts = restored.stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        List<SimulatedStorage.Snapshot> recoveredDisks =
                restored.stream().map(SiteRecoveryTest::takeSnapshot).toList();
        for (int index = 0; index < restored.size(); index++) {
            restoreMachine(restored.get(index), takeSnapshot(pair.get(index)));
        }
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(30));

        for (int index = 0; index < restored.size(); index++) {
            SimulatedReplica returned = restored.get(index);
            assertThat(returned.getStatus().getWaitReason()).contains("from before a site recovery");
            assertThatThrownBy(() -> await(declare(returned, createRequest())))
                    .hasMessageContaining("from before a site recovery");
            Runnable restart = returned.beginOutage(SimulatedMachine::losePower);
            restoreMachine(returned, recoveredDisks.get(index));
            restart.run();
        }
        assertThatPledgesClear();
    }

    /** The continued history is shorter than the backup, or long enough for a state transfer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void haltsAReplicaThatIsRestoredFromABackupWithAbandonedBlocks(int laterBlockCount) {
        SimulatedStorage.Snapshot backup = abandonBlocks(laterBlockCount).snapshot();

        assertThatThrownBy(() -> restoreBackup(restored.getFirst(), backup))
                .hasStackTraceContaining("have different blocks at height=")
                .hasStackTraceContaining("A backup from before a site recovery");
    }

    /** Two archives with the same abandoned block are a majority of three. */
    @Test
    void haltsWithAnAbandonedBackupThatOneOtherReplicaConfirms() {
        AbandonedBackup backup = abandonBlocks(/* laterBlockCount= */ 600);
        network.setFrameInterceptor((sender, _, frame) ->
                List.of(sender.equals(restored.getLast().getMachine()) ? replaceCertificate(frame, backup) : frame));

        assertThatThrownBy(() -> {
                    restoreBackup(restored.getFirst(), backup.snapshot());
                    simulation.runFor(ofSeconds(30));
                })
                .hasStackTraceContaining("diverged at height=" + (backup.height() + 1));
    }

    /** Until the paused member answers, the restored replica cannot join, and executes its archive. */
    @Test
    void haltsWithAnAbandonedBackupWhileAnotherMemberIsPaused() {
        SimulatedStorage.Snapshot backup =
                abandonBlocks(/* laterBlockCount= */ 0).snapshot();
        call(survivor, submit("continued"));
        restored.getLast().getMachine().pause();

        restoreBackup(restored.getFirst(), backup);
        simulation.runFor(ofSeconds(10));
        restored.getLast().getMachine().resume();

        assertThatThrownBy(() -> simulation.runFor(ofSeconds(10)))
                .hasStackTraceContaining("A backup from before a site recovery");
    }

    @Test
    void namesBothCausesOfAConflictIfNoMemberHasCaughtUp() {
        SimulatedStorage.Snapshot backup =
                abandonBlocks(/* laterBlockCount= */ 0).snapshot();
        call(survivor, submit("continued"));
        restored.getLast().getMachine().pause();
        survivor.beginOutage(SimulatedMachine::crash).run();
        simulation.runFor(ofSeconds(1));

        assertThatThrownBy(() -> {
                    restoreBackup(restored.getFirst(), backup);
                    simulation.runFor(ofSeconds(20));
                })
                .hasStackTraceContaining(
                        "have different blocks. If the other replicas serve, move this data directory");
    }

    /** The peer could not tell the abandoned message from one of the continued history. */
    @Test
    void sendsNoMessageOfAnAbandonedBackup() {
        certifyUnseenBlocks();
        long abandonedHeight = pair.getFirst().getStatus().getCertifiedHeight();
        SimulatedStorage.Snapshot backup = takeSnapshot(pair.getFirst());
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        List.of(survivor, restored.getLast())
                .forEach(replica -> replica.getMachine().pause());
        simulation.runFor(ofSeconds(5));
        long receivedHeight = getReceivedHeight();

        restoreBackup(restored.getFirst(), backup);
        simulation.runFor(ofSeconds(10));

        assertThat(restored.getFirst().getStatus().getCertifiedHeight()).isEqualTo(abandonedHeight);
        assertThat(getReceivedHeight()).isEqualTo(receivedHeight);
    }

    /** The restored replica gets the group's term before any member has caught up, and before its archive is compared. */
    @Test
    void sendsNoMessageOfAnAbandonedBackupWhileTheOtherMembersStart() {
        certifyUnseenBlocks();
        SimulatedStorage.Snapshot backup = takeSnapshot(pair.getFirst());
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        appendBlocks(survivor, "continued", 5);
        simulation.runFor(ofSeconds(5));
        List<SimulatedReplica> others = List.of(survivor, restored.getLast());
        List<Runnable> restarts = others.stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        long receivedHeight = getReceivedHeight();
        restoreBackup(restored.getFirst(), backup);

        restarts.forEach(Runnable::run);

        assertThatThrownBy(() -> simulation.runFor(ofSeconds(20)))
                .hasMessageContaining(restored.getFirst().getId() + " halted");
        assertThat(getReceivedHeight()).isEqualTo(receivedHeight);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsNoMessageOfAnAbandonedBackupThatStartsAgainAfterItsHalt(boolean isMemberRunning) {
        SimulatedStorage.Snapshot backup = certifyUnseenMessage();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        simulation.runFor(ofSeconds(2));
        SimulatedReplica holder = restored.getFirst();
        assertThatThrownBy(() -> restoreBackup(holder, backup)).hasMessageContaining(holder.getId() + " halted");
        restored.getLast().decommission();
        if (!isMemberRunning) {
            survivor.decommission();
        }
        simulation.runFor(ofSeconds(10));
        long receivedHeight = getReceivedHeight();

        holder.start();
        simulation.runFor(ofSeconds(20));

        assertThat(holder.getStatus().getTerm()).isGreaterThan(ReplicatedLog.SITE_RECOVERY_TERM_GAP);
        assertThat(holder.getStatus().getCertifiedHeight()).isGreaterThan(receivedHeight);
        assertThat(getReceivedHeight()).isEqualTo(receivedHeight);
    }

    @Test
    void sendsNoMessageOfAHostThatWasLostBetweenTwoRecoveriesBesideALeaderlessMember() {
        SimulatedStorage.Snapshot lostDisk = recoverTwiceFromOneState(Duration.ofHours(-1));
        SimulatedReplica returned = restored.getFirst();
        restored.getLast().decommission();
        Runnable restart = returned.beginOutage(SimulatedMachine::losePower);
        simulation.runFor(ofSeconds(10));
        long receivedHeight = getReceivedHeight();

        restoreMachine(returned, lostDisk);
        restart.run();
        simulation.runFor(ofSeconds(20));

        assertThat(returned.getStatus().getTerm())
                .isGreaterThanOrEqualTo(survivor.getStatus().getTerm());
        assertThat(returned.getStatus().getCertifiedHeight())
                .isGreaterThan(survivor.getStatus().getCertifiedHeight());
        assertThat(getReceivedHeight()).isEqualTo(receivedHeight);
    }

    @Test
    void sendsNoMessageOfALostHostThatHasHeardOfTheRecovery() {
        SimulatedStorage.Snapshot lostDisk = certifyUnseenMessage();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        network.isolate(home.getMachines());
        restored.removeLast().decommission();
        restartGroupWithLostDisk(lostDisk);
        simulation.runFor(ofSeconds(5));
        assertThat(restored.getFirst().getStatus().getWaitReason()).contains("from before a site recovery");
        long receivedHeight = getReceivedHeight();

        network.heal();
        simulation.runFor(ofSeconds(20));

        assertThat(getReceivedHeight()).isEqualTo(receivedHeight);
    }

    /** Passes only while a lone replica sends its messages: it cannot tell a site recovery from an outage of the other members. */
    @Test
    @Tag("known-issue")
    void sendsAnAbandonedMessageOfALostHostThatHearsNoMember() {
        SimulatedStorage.Snapshot lostDisk = certifyUnseenMessage();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        survivor.decommission();
        restored.getLast().decommission();
        long receivedHeight = getReceivedHeight();
        Runnable restart = restored.getFirst().beginOutage(SimulatedMachine::losePower);
        restoreMachine(restored.getFirst(), lostDisk);

        restart.run();
        simulation.runFor(ofSeconds(20));

        assertThat(getReceivedHeight()).isGreaterThan(receivedHeight);
    }

    @Test
    void electsNoHostThatWasLostBetweenTwoRecoveries() {
        SimulatedStorage.Snapshot lostDisk = recoverTwiceFromOneState(/* clockOffset= */ Duration.ZERO);
        // With fewer blocks than the lost disk, no replica would join.
        appendBlocks(survivor, "continued", 30);

        restartGroupWithLostDisk(lostDisk);

        assertThatThrownBy(() -> simulation.runFor(ofSeconds(20)))
                .hasMessageContaining(restored.getFirst().getId() + " halted");
        simulation.runFor(ofSeconds(10));
        var request = GetResourceRequest.newBuilder().setName("continued-0").build();
        assertThat(call(survivor, service -> service.getResource(ADMIN, request))
                        .getId())
                .isEqualTo("org-2:continued-0");
        call(survivor, putResource("after"));
    }

    /** Passes only while the second recovery's term depends on a clock. See journal/abandoned-backup-sends-after-joining.md. */
    @Test
    @Tag("known-issue")
    void electsAHostThatWasLostBetweenTwoRecoveriesIfTheSecondHadAWrongClock() {
        restartGroupWithLostDisk(recoverTwiceFromOneState(Duration.ofHours(-1)));
        simulation.runFor(ofSeconds(10));

        assertThat(restored.getFirst().getStatus().getRole()).isEqualTo(ReplicaRole.REPLICA_ROLE_LEADER);
        assertThat(survivor.getStatus().getReady()).isFalse();
    }

    /** Passes only while both recoveries give their cursors the same prefix. */
    @Test
    @Tag("known-issue")
    void skipsAnEffectAfterACursorFromBetweenTwoRecoveries() {
        var cursor = new AtomicReference<String>();
        recoverTwiceFromOneState(
                /* clockOffset= */ Duration.ZERO, () -> {
                    issueLocalEffect(survivor, "lost");
                    cursor.set(call(survivor, listEffects("")).getNextCursor());
                });
        issueLocalEffect(survivor, "new");

        assertThat(call(survivor, listEffects("")).getEffectsList())
                .extracting(Effect::getId)
                .containsExactly("org-2:new");
        assertThat(call(survivor, listEffects(cursor.get())).getEffectsList()).isEmpty();
    }

    private void restartGroupWithLostDisk(SimulatedStorage.Snapshot lostDisk) {
        List<Runnable> restarts = Stream.concat(Stream.of(survivor), restored.stream())
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        restoreMachine(restored.getFirst(), lostDisk);
        restarts.forEach(Runnable::run);
    }

    /** Returns a disk of the first recovery's history, with a message that the peer lacks. The second recovery uses an earlier backup. */
    private SimulatedStorage.Snapshot recoverTwiceFromOneState(Duration clockOffset) {
        return recoverTwiceFromOneState(clockOffset, () -> {
            // A pledge would be refused once the isolated home counts as unreachable.
            call(survivor, openRound("unseen", 1, Duration.ofHours(2)));
            appendBlocks(survivor, "abandoned", 20);
        });
    }

    /** {@code lostWrites} runs between the recoveries. The survivor's clock has {@code clockOffset} during the second. */
    private SimulatedStorage.Snapshot recoverTwiceFromOneState(Duration clockOffset, Runnable lostWrites) {
        SimulatedStorage.Snapshot backup = takeSnapshot(survivor);
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        network.isolate(home.getMachines());
        waitUntilRecovered();
        // Each election raises the term.
        for (int index = 0; index < 3; index++) {
            Stream.concat(Stream.of(survivor), restored.stream())
                    .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                    .toList()
                    .forEach(Runnable::run);
            waitUntilRecovered();
        }
        lostWrites.run();
        simulation.runFor(ofSeconds(3));
        SimulatedStorage.Snapshot lostDisk = takeSnapshot(restored.getFirst());

        restored.forEach(SimulatedReplica::decommission);
        restored.clear();
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        survivor.getMachine().getStorage().restoreHostDirectory(backup);
        restoreBackup(survivor, backup);
        network.heal();
        survivor.getMachine().setClockOffset(clockOffset);
        restorePair();
        DeclareDiskIntactRequest.Builder request =
                createRequest().setRecoverSite(true).setAcceptDataLoss(true);
        await(declare(survivor, request.setSignedAtMillis(request.getSignedAtMillis() + clockOffset.toMillis())));
        survivor.getMachine().setClockOffset(Duration.ZERO);
        waitUntilRecovered();
        simulation.runFor(ofSeconds(2));
        return lostDisk;
    }

    /** Returns a disk of the pair, with a message that the peer lacks and more blocks than a recovery adds. */
    private SimulatedStorage.Snapshot certifyUnseenMessage() {
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        network.isolate(listMachines(pair));
        call(pair.getFirst(), putResource("unseen"));
        var _ = send(pair.getFirst(), submit("unseen"));
        appendBlocks(pair.getFirst(), "abandoned", 20);
        simulation.runFor(ofSeconds(10));
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        return takeSnapshot(pair.getFirst());
    }

    @Test
    void servesBesideALostHostThatStartsAgainWithManyAbandonedBlocks() {
        network.isolate(listMachines(pair));
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        simulation.runFor(ofSeconds(5));
        appendBlocks(pair.getFirst(), "abandoned", 300);
        simulation.runFor(ofSeconds(7));
        appendBlocks(pair.getFirst(), "checkpoint", 1);
        simulation.runFor(ofSeconds(1));
        SimulatedStorage.Snapshot lostDisk = takeSnapshot(pair.getFirst());
        recoverWithoutBlocksAbove(sharedHeight);
        SimulatedReplica returned = findRestored(pair.getFirst().getId());
        Runnable restart = returned.beginOutage(SimulatedMachine::losePower);
        restoreMachine(returned, lostDisk);
        restart.run();
        simulation.runFor(ofSeconds(10));

        assertThat(returned.getStatus().getWaitReason()).contains("from before a site recovery");
        assertThat(survivor.getStatus().getWaitReason()).isEmpty();
        assertThat(home.findLeader().getStatus().getPeers(0).getReachability())
                .isEqualTo(Reachability.REACHABILITY_REACHABLE);
        returned.decommission();
        simulation.runFor(ofSeconds(10));
        assertThat(home.findLeader().getStatus().getPeers(0).getReachability())
                .isEqualTo(Reachability.REACHABILITY_REACHABLE);
        assertThat(call(survivor, submit("after")).hasReceipt()).isTrue();
    }

    @Test
    void servesAfterAGroupRestartBesideALostHostWithMoreBlocks() {
        SimulatedStorage.Snapshot lostDisk = certifyUnseenMessage();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        simulation.runFor(ofSeconds(2));

        restartGroupWithLostDisk(lostDisk);
        simulation.runFor(ofSeconds(10));

        ReplicaStatus lostHostStatus = restored.getFirst().getStatus();
        assertThat(lostHostStatus.getWaitReason()).contains("from before a site recovery");
        assertThat(lostHostStatus.getCertifiedHeight())
                .isGreaterThan(survivor.getStatus().getCertifiedHeight());
        assertThat(survivor.getStatus().getWaitReason()).isEmpty();
        assertThat(call(survivor, submit("after")).hasReceipt()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void countsALostHostAsALostDisk(int laterBlockCount) {
        SimulatedStorage.Snapshot lostDisk = recoverWithoutUnseenMessage(laterBlockCount);
        network.isolate(List.of(survivor.getMachine()));
        simulation.runFor(ofSeconds(5));
        call(restored.getFirst(), putResource("acknowledged"));

        restartGroupWithLostDiskAndEmptyDisk(lostDisk);

        for (SimulatedReplica replica : List.of(survivor, restored.getLast())) {
            assertThat(replica.getStatus().getWaitReason()).contains("have lost their disks");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void refusesASecondRecoveryUntilALostHostIsErased(int laterBlockCount) {
        restartGroupWithLostDiskAndEmptyDisk(recoverWithoutUnseenMessage(laterBlockCount));
        SimulatedReplica lostHost = restored.getFirst();
        long receivedHeight = getReceivedHeight();

        assertThatThrownBy(() -> await(recoverSite(survivor)))
                .hasMessageContaining("the disk of " + lostHost.getId() + " is from before a site recovery");
        simulation.runFor(ofSeconds(10));
        assertThat(getReceivedHeight()).isEqualTo(receivedHeight);

        restartWithEmptyDisk(lostHost);
        await(recoverSite(survivor));
        assertThatPledgesClear();
    }

    /** Passes only while the handshake requires the abandoned blocks of a restored backup, which has no term. */
    @Test
    @Tag("known-issue")
    void waitsAfterAGroupRestartBesideAnAbandonedBackupWithMoreBlocks() {
        SimulatedStorage.Snapshot backup = recoverWithoutUnseenMessage(/* laterBlockCount= */ 0);
        List<Runnable> restarts = Stream.of(survivor, restored.getLast())
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        restoreBackup(restored.getFirst(), backup);

        restarts.forEach(Runnable::run);

        assertThatSurvivorRequiresAbandonedBlocks();
        restartWithEmptyDisk(restored.getFirst());
        assertThatPledgesClear();
    }

    /** Passes only while the terms of two recoveries from one state are too close to show that the first was abandoned. */
    @Test
    @Tag("known-issue")
    void waitsAfterAGroupRestartBesideAHostThatWasLostBetweenTwoRecoveriesAndSendsItsMessages() {
        SimulatedStorage.Snapshot lostDisk = recoverTwiceFromOneState(/* clockOffset= */ Duration.ZERO);
        assertThat(getReceivedHeight()).isLessThanOrEqualTo(survivor.getStatus().getCertifiedHeight());

        restartGroupWithLostDisk(lostDisk);

        assertThatSurvivorRequiresAbandonedBlocks();
        assertThat(getReceivedHeight()).isGreaterThan(survivor.getStatus().getCertifiedHeight());
    }

    /** Passes only while a restored backup, which has no term, cannot show that a lost host is from before its site recovery. */
    @Test
    @Tag("known-issue")
    void advisesASecondRecoveryFromALostHostBesideABackupFromAfterTheFirst() {
        SimulatedStorage.Snapshot lostDisk = recoverWithoutUnseenMessage(/* laterBlockCount= */ 1);
        SimulatedStorage.Snapshot backup = takeSnapshot(survivor);
        List<Runnable> restarts = restored.stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        restoreBackup(survivor, backup);
        restoreMachine(restored.getFirst(), lostDisk);
        restored.getLast().getMachine().getStorage().erase();

        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(15));

        assertThatThrownBy(() -> await(recoverSite(survivor)))
                .hasMessageContaining(
                        restored.getFirst().getId() + " has a more recent log. Run the command for that replica");
    }

    private void assertThatSurvivorRequiresAbandonedBlocks() {
        simulation.runFor(ofSeconds(15));
        assertThat(survivor.getStatus().getRole()).isEqualTo(ReplicaRole.REPLICA_ROLE_RECOVERING);
        assertThatThrownBy(() -> await(declare(survivor, createRequest())))
                .hasMessageContaining(
                        "Declare the disk of " + restored.getFirst().getId() + " first");
    }

    /** Returns the disk of {@link #certifyUnseenMessage}. */
    private SimulatedStorage.Snapshot recoverWithoutUnseenMessage(int laterBlockCount) {
        SimulatedStorage.Snapshot lostDisk = certifyUnseenMessage();
        losePair();
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        appendBlocks(survivor, "continued", laterBlockCount);
        simulation.runFor(ofSeconds(2));
        return lostDisk;
    }

    private void restartGroupWithLostDiskAndEmptyDisk(SimulatedStorage.Snapshot lostDisk) {
        List<Runnable> restarts = Stream.concat(Stream.of(survivor), restored.stream())
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        restoreMachine(restored.getFirst(), lostDisk);
        restored.getLast().getMachine().getStorage().erase();
        network.heal();
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(15));
    }

    private void restartWithEmptyDisk(SimulatedReplica replica) {
        Runnable restart = replica.beginOutage(SimulatedMachine::losePower);
        replica.getMachine().getStorage().erase();
        restart.run();
        simulation.runFor(ofSeconds(5));
    }

    @Test
    void ignoresTheKeySetOfALostHostThatStartsAgain() {
        SimulatedStorage.Snapshot lostDisk = abandonKeySet();
        SimulatedReplica returned = findRestored(pair.getFirst().getId());
        Runnable restart = returned.beginOutage(SimulatedMachine::losePower);
        SimulatedStorage.Snapshot recoveredDisk = takeSnapshot(returned);
        restoreMachine(returned, lostDisk);
        restart.run();
        simulation.runFor(ofSeconds(10));
        restart = returned.beginOutage(SimulatedMachine::losePower);
        restoreMachine(returned, recoveredDisk);
        restart.run();

        replaceRestoredPair();

        assertThatPledgesClear();
    }

    @Test
    void ignoresTheKeySetOfAnAbandonedBackup() {
        SimulatedStorage.Snapshot backup = abandonKeySet();
        SimulatedReplica holder = findRestored(pair.getFirst().getId());
        survivor.getMachine().pause();
        restoreBackup(holder, backup);
        survivor.getMachine().resume();
        assertThatThrownBy(() -> simulation.runFor(ofSeconds(10))).hasStackTraceContaining("have different blocks");
        holder.getMachine().getStorage().erase();
        holder.start();

        replaceRestoredPair();

        assertThatPledgesClear();
    }

    /** Returns a lost disk, in whose abandoned blocks the pair has replaced the survivor. */
    private SimulatedStorage.Snapshot abandonKeySet() {
        network.isolate(listMachines(pair));
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        simulation.runFor(ofSeconds(5));
        KeySet.Builder next = participant.getKeySet().toBuilder().setEpoch(1);
        next.setMembers(participant.getReplicas().indexOf(survivor), participant.createNextMember());
        call(pair.getFirst(), service -> service.changeKeySet(ADMIN, next.build()));
        simulation.runFor(ofSeconds(5));
        SimulatedStorage.Snapshot lostDisk = takeSnapshot(pair.getFirst());
        recoverWithoutBlocksAbove(sharedHeight);
        return lostDisk;
    }

    private void recoverWithoutBlocksAbove(int sharedHeight) {
        losePair();
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
    }

    private SimulatedReplica findRestored(String replicaId) {
        return restored.stream()
                .filter(replica -> replica.getId().equals(replicaId))
                .findFirst()
                .orElseThrow();
    }

    private record AbandonedBackup(SimulatedStorage.Snapshot snapshot, long height, Certificate certificate) {}

    private AbandonedBackup abandonBlocks(int laterBlockCount) {
        network.isolate(listMachines(pair));
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        simulation.runFor(ofSeconds(5));
        appendBlocks(pair.getFirst(), "abandoned", 60);
        simulation.runFor(ofSeconds(1));
        SimulatedStorage.Snapshot snapshot = takeSnapshot(pair.getFirst());
        BlockHistory history = pair.getFirst().getHistory();
        var backup = new AbandonedBackup(
                snapshot,
                history.getCertifiedHeight(),
                history.readBlock(history.getCertifiedHeight()).getCertificate());
        recoverWithoutBlocksAbove(sharedHeight);
        appendBlocks(survivor, "continued", laterBlockCount);
        for (int index = 0; index < 2; index++) {
            simulation.runFor(ofSeconds(7));
            appendBlocks(survivor, "checkpoint-" + index, 1);
        }
        return backup;
    }

    /** Returns {@code frame} as a replica would send it whose archive has the last block of {@code backup}. */
    private static ByteString replaceCertificate(ByteString frame, AbandonedBackup backup) {
        if (!isOnChannel(frame, GroupChannel.BLOCK_TRANSFER)) {
            return frame;
        }
        try {
            TransferTraffic.Builder traffic = TransferTraffic.parseFrom(frame.substring(1)).toBuilder();
            TransferResponse response = traffic.getResponse();
            if (response.getBlocksCount() == 0 || response.getRequest().getFirstHeight() != backup.height()) {
                return frame;
            }
            traffic.getResponseBuilder().getBlocksBuilder(0).setCertificate(backup.certificate());
            return frame.substring(0, 1).concat(traffic.build().toByteString());
        } catch (InvalidProtocolBufferException _) {
            // A frame between organizations can begin with the same byte.
            return frame;
        }
    }

    private void appendBlocks(SimulatedReplica replica, String namePrefix, int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            call(replica, putResource(namePrefix + "-" + index));
        }
    }

    @Test
    void refusesTheFeedCursorsOfLostBlocks() {
        network.isolate(listMachines(pair));
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        issueLocalEffect(pair.getFirst(), "lost");
        String effectCursor = call(pair.getFirst(), listEffects("")).getNextCursor();
        String roundCursor = call(pair.getFirst(), listRoundUpdates("now")).getNextCursor();
        losePair();
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        restorePair();
        await(recoverSite(survivor));
        waitUntilRecovered();
        issueLocalEffect(survivor, "new");

        assertRefused(survivor, listEffects(effectCursor), ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        assertThatThrownBy(() -> call(survivor, listRoundUpdates(roundCursor)))
                .hasMessageContaining("last site recovery");
        ListEffectsResponse page = call(survivor, listEffects(""));
        assertThat(page.getEffectsList()).extracting(Effect::getId).containsExactly("org-2:new");
        assertRefused(survivor, declineEffect("org-2:new", effectCursor), ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        assertThat(call(survivor, listEffects(page.getNextCursor())).getNoticesList())
                .isEmpty();
        String newRoundCursor = call(survivor, listRoundUpdates("now")).getNextCursor();
        issueLocalEffect(survivor, "later");
        survivor.beginOutage(SimulatedMachine::losePower).run();
        waitUntilRecovered();
        for (SimulatedReplica replica : List.of(survivor, restored.getFirst())) {
            assertThat(call(replica, listEffects(page.getNextCursor())).getEffectsList())
                    .extracting(Effect::getId)
                    .containsExactly("org-2:later");
            assertThat(call(replica, listRoundUpdates(newRoundCursor)).getUpdatesList())
                    .hasSize(2);
            assertRefused(replica, listEffects(effectCursor), ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        }
        assertThat(call(survivor, declineEffect("org-2:new", page.getNextCursor()))
                        .getEffectResponse())
                .isEqualTo(EffectResponse.EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void refusesUntilAMajorityHasItsCurrentSigningKeys() {
        KeySet.Builder next = participant.getKeySet().toBuilder();
        for (Member.Builder member : next.getMembersBuilderList()) {
            if (!member.getId().equals(survivor.getId())) {
                member.setPublicKey(participant.generateKey(member.getId()).getPublicKey());
                KeySet keySet = next.setEpoch(next.getEpoch() + 1).build();
                call(survivor, service -> service.changeKeySet(ADMIN, keySet));
                simulation.runFor(ofSeconds(5));
            }
        }
        losePair();
        SigningKey rotatedKey = participant.getKeys(pair.getFirst().getId()).removeLast();
        participant.getKeys(pair.getLast().getId()).removeLast();
        restorePair();
        assertRefusal(survivor, "lack their signing keys of key epoch 2");

        participant.getKeys(pair.getFirst().getId()).add(rotatedKey);
        simulation.runFor(ofSeconds(1));
        await(recoverSite(survivor));

        simulation.runUntil("the survivor is ready", () -> survivor.getStatus().getReady(), ofSeconds(60));
        simulation.runFor(ofSeconds(5));
        assertThat(call(survivor, submit("after")).hasReceipt()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20, 45, 70, 150, 400, 1_000})
    void completesARecoveryThatAPowerLossInterrupts(int delayMillis) {
        losePair();
        restorePair();
        long term = survivor.getStatus().getTerm();
        var _ = recoverSite(survivor);
        simulation.runUntil(
                "the declaration takes effect", () -> survivor.getStatus().getTerm() > term, ofSeconds(30));
        simulation.runFor(ofMillis(delayMillis));

        Stream.concat(Stream.of(survivor), restored.stream())
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList()
                .forEach(Runnable::run);
        simulation.runFor(ofSeconds(15));
        if (!survivor.getStatus().getReady()) {
            await(recoverSite(survivor));
        }

        assertThatPledgesClear();
        assertThat(readLogText()).contains("recover-site --accept-data-loss");
    }

    /** Passes only while nothing fences a pair that has never stopped. */
    @Test
    @Tag("known-issue")
    void forksIfAnIsolatedPairServesAClientAfterTheRecovery() {
        network.isolate(listMachines(pair));
        simulation.runFor(ofSeconds(5));
        restorePair();
        network.partition(listMachines(pair), listMachines(restored));
        await(recoverSite(survivor));

        assertThatThrownBy(() -> call(pair.getFirst(), putResource("second-history")))
                .hasStackTraceContaining("was certified with two different headers");
    }

    @Test
    void declaresTheKeptDisksOfAWholeGroupWithOneRequest() {
        pair.getLast().decommission();
        participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList()
                .forEach(Runnable::run);
        simulation.runFor(ofSeconds(5));

        await(declare(survivor, createRequest().setWholeGroup(true)));

        waitUntilReady(participant);
        assertThat(readLogText()).containsOnlyOnce("declare-disk-intact --whole-group");
        pair.getFirst().beginOutage(SimulatedMachine::losePower).run();
        simulation.runFor(ofSeconds(10));
        assertThat(pair.getFirst().getStatus().getWaitReason()).contains("to report their logs");
    }

    @Test
    void omitsEmptyDisksFromADeclarationForTheWholeGroup() {
        losePair();
        restorePair();

        var _ = declare(survivor, createRequest().setWholeGroup(true));
        simulation.runFor(ofSeconds(15));

        assertThat(restored)
                .allSatisfy(replica ->
                        assertThat(replica.getStatus().getWaitReason()).contains("recover-site"));
    }

    private void appendUncommittedBlocksAtSurvivor() {
        survivor = participant.findLeader();
        pair = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(survivor))
                .toList();
        // Only its Raft messages are lost, so it confirms the time and appends blocks that no follower gets.
        network.setFrameInterceptor(
                (sender, _, frame) -> sender.equals(survivor.getMachine()) && isOnChannel(frame, GroupChannel.RAFT)
                        ? List.of()
                        : List.of(frame));
        for (int index = 0; index < 30; index++) {
            var _ = send(survivor, putResource("uncommitted-" + index));
            simulation.runFor(ofMillis(10));
        }
        network.isolate(List.of(survivor.getMachine()));
        network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        simulation.runFor(ofSeconds(5));
    }

    /** Returns the new machine that has the archive of a lost one. */
    private SimulatedReplica restorePairWithBackup() {
        simulation.runFor(ofSeconds(1));
        SimulatedStorage.Snapshot snapshot =
                pair.getFirst().getMachine().getStorage().takeSnapshot();
        losePair();
        restorePair();
        restoreBackup(restored.getFirst(), snapshot);
        return restored.getFirst();
    }

    private void restoreBackup(SimulatedReplica holder, SimulatedStorage.Snapshot snapshot) {
        Runnable restart = holder.beginOutage(SimulatedMachine::losePower);
        SimulatedStorage storage = holder.getMachine().getStorage();
        storage.restoreSnapshot(snapshot);
        DiskFaults.deleteFiles(storage, "raft");
        DiskFaults.deleteFiles(storage, "membership");
        storage.eraseStateStore();
        restart.run();
        simulation.runFor(ofSeconds(5));
    }

    private void retireOrganization(SimulatedOrganization organization, SimulatedOrganization lost) {
        var request = RetireOrganizationRequest.newBuilder()
                .setId(lost.getId())
                .setReason("lost")
                .setForce(true)
                .build();
        call(organization.findLeader(), service -> service.retireOrganization(ADMIN, request));
        simulation.runFor(ofSeconds(10));
    }

    private void sendPledgeWithoutSurvivor() {
        network.isolate(List.of(survivor.getMachine()));
        simulation.runFor(ofSeconds(5));
        call(pair.getFirst(), submit("seen-by-the-peer"));
    }

    private void restoreSnapshotBesideDeadMember(SimulatedStorage.Snapshot snapshot) {
        pair.getLast().decommission();
        Runnable restart = pair.getFirst().beginOutage(SimulatedMachine::losePower);
        restoreMachine(pair.getFirst(), snapshot);
        network.heal();
        restart.run();
    }

    private void assertSnapshotRefusal(String expectedText) {
        assertThatThrownBy(() -> await(declare(pair.getFirst(), createRequest())))
                .hasMessageContainingAll(expectedText, "would begin a second history");
        simulation.runFor(ofSeconds(10));
        assertThat(pair.getFirst().getStatus().getWaitReason()).contains("to report their logs");
    }

    /** Returns {@code frame} itself unless it has a reception report. */
    private static ByteString forgeReportedHeight(ByteString frame) {
        try {
            StreamResponse.Builder response = StreamResponse.parseFrom(frame).toBuilder();
            if (!response.hasReception()) {
                return frame;
            }
            var certificate = response.getReceptionBuilder().getLastCertificateBuilder();
            certificate.setHeader(Certificates.getTrustedHeader(certificate.build()).toBuilder()
                    .setHeight(1_000_000)
                    .build()
                    .toByteString());
            return response.build().toByteString();
        } catch (InvalidProtocolBufferException _) {
            return frame;
        }
    }

    private void certifyUnseenBlocks() {
        network.isolate(listMachines(pair));
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        call(pair.getFirst(), putResource("unseen"));
        var _ = send(pair.getFirst(), submit("unseen"));
        simulation.runFor(ofSeconds(10));
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
    }

    /** Finalizes a round of the participant with one pledge of its own. Both have the given {@code name}. */
    private void issueLocalEffect(SimulatedReplica replica, String name) {
        call(replica, openRound(name, 1, ofSeconds(5)));
        call(replica, submit("org-2:" + name, name, "org-2:plant"));
        simulation.runFor(ofSeconds(10));
    }

    private static Function<TrothService, CompletableFuture<Pledge>> declineEffect(String effectId, String ifCursor) {
        return service -> service.respondToEffect(
                ADMIN,
                RespondToEffectRequest.newBuilder()
                        .setEffectId(effectId)
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                        .setIfCursor(ifCursor)
                        .build());
    }

    private static Function<TrothService, CompletableFuture<ListEffectsResponse>> listEffects(String after) {
        return service -> service.listEffects(
                ADMIN, ListEffectsRequest.newBuilder().setAfter(after).build());
    }

    private static Function<TrothService, CompletableFuture<ListRoundUpdatesResponse>> listRoundUpdates(String after) {
        return service -> service.listRoundUpdates(
                ADMIN, ListRoundUpdatesRequest.newBuilder().setAfter(after).build());
    }

    private void losePair() {
        pair.forEach(SimulatedReplica::decommission);
        network.heal();
    }

    /** Starts new machines with the pair's keys, which take over its addresses, and restarts the survivor. */
    private void restorePair() {
        Runnable restart = survivor.beginOutage(SimulatedMachine::crash);
        for (Member member : participant.getKeySet().getMembersList()) {
            if (!member.getId().equals(survivor.getId())) {
                restored.add(participant.startReplica(member, createFederation()));
            }
        }
        restart.run();
        simulation.runFor(ofSeconds(5));
    }

    private void replaceRestoredPair() {
        KeySet keySet = participant.getKeySet();
        for (SimulatedReplica replaced : List.copyOf(restored)) {
            waitUntilRecovered();
            Member successor = participant.createNextMember();
            restored.add(participant.startReplica(successor, createFederation()));
            int index =
                    keySet.getMembersList().stream().map(Member::getId).toList().indexOf(replaced.getId());
            KeySet next = keySet.toBuilder()
                    .setEpoch(keySet.getEpoch() + 1)
                    .setMembers(index, successor)
                    .build();
            call(survivor, service -> service.changeKeySet(ADMIN, next));
            simulation.runFor(ofSeconds(15));
            replaced.decommission();
            restored.remove(replaced);
            keySet = next;
        }
    }

    private void waitUntilRecovered() {
        simulation.runUntil(
                "the survivor and the new machines are ready",
                () -> survivor.getStatus().getReady()
                        && restored.stream()
                                .allMatch(replica -> replica.getStatus().getReady()),
                ofSeconds(60));
    }

    private void assertThatPledgesClear() {
        waitUntilRecovered();
        simulation.runFor(ofSeconds(15));
        assertThat(call(survivor, submit("after")).hasReceipt()).isTrue();
        assertThat(List.of(survivor, home.findLeader()))
                .flatMap(replica -> replica.getStatus().getPeersList().stream()
                        .map(peer -> peer.getConflictsCount())
                        .toList())
                .containsOnly(0);
    }

    private void assertDiskRefusal(String expectedText) {
        for (SimulatedReplica replica : restored) {
            assertThatThrownBy(() -> await(declare(replica, createRequest()))).hasMessageContaining(expectedText);
        }
        simulation.runFor(ofSeconds(10));
        assertThat(restored)
                .allSatisfy(replica ->
                        assertThat(replica.getStatus().getCommittedHeight()).isZero());
    }

    /** Also checks that the refusal has changed nothing. */
    private void assertRefusal(SimulatedReplica replica, String... expectedTexts) {
        long term = survivor.getStatus().getTerm();
        assertThatThrownBy(() -> await(recoverSite(replica))).hasMessageContainingAll(expectedTexts);
        simulation.runFor(ofSeconds(10));
        assertThat(survivor.getStatus().getTerm()).isEqualTo(term);
        assertThat(survivor.getStatus().getWaitReason()).startsWith("waiting for");
        assertThat(restored)
                .allSatisfy(other ->
                        assertThat(other.getStatus().getCommittedHeight()).isZero());
    }

    private long getReceivedHeight() {
        var inbox = Objects.requireNonNull(home.findLeader().getHistory().getChainState())
                .getInboxState();
        return Certificates.getTrustedHeader(Objects.requireNonNull(inbox.getLastCertificate(participant.getId())))
                .getHeight();
    }

    private CompletableFuture<ReplicaStatus> recoverSite(SimulatedReplica replica) {
        return declare(replica, createRequest().setRecoverSite(true).setAcceptDataLoss(true));
    }

    private DeclareDiskIntactRequest.Builder createRequest() {
        return DeclareDiskIntactRequest.newBuilder().setReason("a fire").setSignedAtMillis(simulation.getWallMillis());
    }

    private static CompletableFuture<ReplicaStatus> declare(
            SimulatedReplica replica, DeclareDiskIntactRequest.Builder request) {
        return send(replica, service -> service.declareDiskIntact(ADMIN, replica.signDeclaration(request)));
    }

    private Federation createFederation() {
        return Federation.newBuilder()
                .setId(SimulatedFederation.ID)
                .setRulesVersion(context.getInitialRules().encode())
                .addOrganizations(home.getDescription())
                .addOrganizations(participant.getDescription())
                .build();
    }

    private String readLogText() {
        return LongStream.rangeClosed(1, survivor.getHistory().getCertifiedHeight())
                .mapToObj(height ->
                        survivor.getHistory().readBlock(height).getBlock().toString(ISO_8859_1))
                .collect(Collectors.joining());
    }

    private static SimulatedStorage.Snapshot takeSnapshot(SimulatedReplica replica) {
        return replica.getMachine().getStorage().takeSnapshot();
    }

    private static void restoreMachine(SimulatedReplica replica, SimulatedStorage.Snapshot snapshot) {
        replica.getMachine().getStorage().restoreSnapshot(snapshot);
        replica.getMachine().getStorage().restoreHostDirectory(snapshot);
    }

    private static boolean isOnChannel(ByteString frame, GroupChannel... channels) {
        return List.of(channels).stream().anyMatch(channel -> frame.byteAt(0) == channel.getCode());
    }

    private static List<SimulatedMachine> listMachines(List<SimulatedReplica> replicas) {
        return replicas.stream().map(SimulatedReplica::getMachine).toList();
    }
}
