package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Caller;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DiskDeclarationTest extends TwoOrganizationScenario {
    @Test
    void continuesFromArchivesThatAreAheadOfTheSurvivingLog() {
        loseMajorityBesideLaggingReplica(DiskDeclarationTest::keepOnlyArchive, DiskDeclarationTest::keepOnlyArchive);

        var _ = declareDisk(getReplica(1), createRequest("restored"));

        assertNothingWasLost();
    }

    @Test
    void continuesFromTheArchiveOfACorruptLogOnlyIfDataLossIsAccepted() {
        loseMajorityBesideLaggingReplica(
                storage -> storage.openDisk("raft").listFiles().forEach(name -> storage.corruptByte("raft", name, 9)),
                SimulatedStorage::erase);
        assertThatThrownBy(() -> await(declareDisk(getReplica(2), createRequest("erased"))))
                .hasMessageContaining("Declare the disk of " + getReplica(1).getId() + " first");
        assertThatThrownBy(() -> await(declareDisk(getReplica(1), createRequest("corrupt"))))
                .hasMessageContaining("log is corrupt");

        var _ = declareDisk(getReplica(1), createRequest("corrupt").setAcceptDataLoss(true));

        assertNothingWasLost();
        assertThat(readLogText(getReplica(1)))
                .contains("declare-disk-intact --accept-data-loss")
                .doesNotContain("erased");
    }

    @Test
    void logsADeclarationThatTookEffectWithoutALeaderBeforeARestart() {
        getReplica(2).decommission();
        restartReplica(getReplica(0));
        restartReplica(getReplica(1));
        assertThatThrownBy(() -> await(declareDisk(getReplica(0), createRequest("first reason"))))
                .hasMessageContaining("has taken effect");
        restartReplica(getReplica(0));
        var _ = declareDisk(getReplica(0), createRequest("second reason"));
        simulation.runFor(ofSeconds(30));

        var _ = declareDisk(getReplica(1), createRequest("third reason"));
        simulation.runFor(ofSeconds(30));

        assertThat(readLogText(getReplica(1)))
                .containsOnlyOnce("first reason")
                .containsOnlyOnce("second reason")
                .contains("third reason");
    }

    @Test
    void haltsIfTheDiskFailsWhileItRemovesALoggedDeclaration() {
        getReplica(2).decommission();
        restartReplica(getReplica(0));
        restartReplica(getReplica(1));
        SimulatedMachine machine = getReplica(0).getMachine();
        var _ = declareDisk(getReplica(0), createRequest("first reason"));
        simulation.runFor(Duration.ofMillis(100));
        machine.getStorage().setFailingSyncs("declarations"::equals);

        var _ = declareDisk(getReplica(1), createRequest("second reason"));

        simulation.runUntil("the replica halts", () -> !machine.isRunning(), ofSeconds(30));
        simulation.runFor(Duration.ofMillis(500));
        assertThat(readLogText(getReplica(1))).contains("first reason");
    }

    @Test
    void emptyReplicaAcceptsARecentSignatureWithATokenThatOnlyTheSurvivorKnows() {
        String secret = createToken("rotated", Role.ROLE_ADMIN);
        SimulatedReplica erased = getReplica(1);
        call(getReplica(0), putResource("late"));
        loseMajority(SimulatedStorage::erase, SimulatedStorage::erase);
        Caller caller = await(erased.getService().authenticateDeclaration(secret));
        DeclareDiskIntactRequest signed = erased.signDeclaration(createRequest("erased"));
        long expiredMillis = simulation.getWallMillis() - Duration.ofMinutes(6).toMillis();
        for (DeclareDiskIntactRequest invalid : List.of(
                signed.toBuilder().clearTimedSignature().build(),
                erased.signDeclaration(createRequest("erased").setSignedAtMillis(expiredMillis)),
                signed.toBuilder().setAcceptDataLoss(true).build(),
                signed.toBuilder().setBootstrap(true).build(),
                getReplica(2).signDeclaration(createRequest("erased")))) {
            assertRefused(
                    erased,
                    service -> service.declareDiskIntact(caller, invalid),
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        }

        var _ = send(erased, service -> service.declareDiskIntact(caller, signed));

        assertNothingWasLost();
        assertRefused(
                erased,
                service -> service.authenticateDeclaration("an invented token"),
                ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void refusesTheDeclarationOfAnEarlierStart() {
        SimulatedReplica replica = getReplica(0);
        getReplica(2).decommission();
        restartReplica(replica);
        DeclareDiskIntactRequest earlier = replica.signDiskIntact("restart");
        var _ = send(replica, service -> service.declareDiskIntact(ADMIN, earlier));
        simulation.runUntil("it is ready", () -> replica.getStatus().getReady(), ofSeconds(30));

        restartReplica(replica);

        DeclareDiskIntactRequest current = replica.signDiskIntact("restart");
        for (DeclareDiskIntactRequest replayed : List.of(
                earlier,
                earlier.toBuilder().setStartId(current.getStartId()).build(),
                earlier.toBuilder()
                        .setStartId(current.getStartId())
                        .clearTimedSignature()
                        .build())) {
            assertRefused(
                    replica,
                    service -> service.declareDiskIntact(ADMIN, replayed),
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        }
        assertThat(replica.getStatus().getWaitReason()).contains("declare-disk-intact");
        var _ = send(replica, service -> service.declareDiskIntact(ADMIN, current));
        simulation.runUntil("it is ready", () -> replica.getStatus().getReady(), ofSeconds(30));
    }

    @Test
    void replicaThatHasCaughtUpRequiresATokenWithoutItsMajority() {
        getReplica(2).decommission();
        getReplica(1).decommission();
        simulation.runFor(ofSeconds(5));

        assertRefused(
                getReplica(0),
                service -> service.authenticateDeclaration("an unknown token"),
                ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void refusesAKeyHolderWithAnInventedToken() {
        SimulatedReplica replica = getReplica(0);
        getReplica(2).decommission();
        restartReplica(replica);

        assertRefused(
                replica,
                service -> service.authenticateDeclaration("an invented token"),
                ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void emptyReplicaRefusesATokenThatTheSurvivorKnowsAsRevokedOrWithAnotherRole() {
        SimulatedReplica erased = getReplica(1);
        String revoked = createToken("revoked", Role.ROLE_ADMIN);
        String auditor = createToken("auditor", Role.ROLE_AUDITOR);
        call(
                getReplica(0),
                service -> service.revokeToken(
                        ADMIN,
                        RevokeTokenRequest.newBuilder().setName("revoked").build()));
        loseMajority(SimulatedStorage::erase, SimulatedStorage::erase);

        assertRefused(
                erased, service -> service.authenticateDeclaration(revoked), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        Caller caller = await(erased.getService().authenticateDeclaration(auditor));
        assertRefused(
                erased,
                service -> service.declareDiskIntact(caller, erased.signDiskIntact("erased")),
                ErrorCode.ERROR_CODE_PERMISSION_DENIED);
    }

    /** Returns the secret. */
    private String createToken(String name, Role role) {
        var request = CreateTokenRequest.newBuilder()
                .setName(name)
                .setSubject(name)
                .setRole(role)
                .build();
        return call(getReplica(0), service -> service.createToken(ADMIN, request))
                .getSecret();
    }

    private void loseMajorityBesideLaggingReplica(
            Consumer<SimulatedStorage> firstDamage, Consumer<SimulatedStorage> secondDamage) {
        Runnable restartLagging = getReplica(0).beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(3));
        for (int index = 0; index < 20; index++) {
            call(participant.findLeader(), putResource("plant-" + index));
        }
        call(participant.findLeader(), putResource("late"));
        loseMajority(firstDamage, secondDamage);
        restartLagging.run();
        simulation.runFor(ofSeconds(5));
        assertThat(getReplica(0).getStatus().getWaitReason()).contains("have lost their disks");
    }

    private void loseMajority(Consumer<SimulatedStorage> firstDamage, Consumer<SimulatedStorage> secondDamage) {
        simulation.runFor(ofSeconds(1));
        List<Runnable> restarts = List.of(
                getReplica(1).beginOutage(SimulatedMachine::crash),
                getReplica(2).beginOutage(SimulatedMachine::crash));
        firstDamage.accept(getReplica(1).getMachine().getStorage());
        secondDamage.accept(getReplica(2).getMachine().getStorage());
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(5));
    }

    /** Leaves what the restoration of a backup does. */
    private static void keepOnlyArchive(SimulatedStorage storage) {
        DiskFaults.deleteFiles(storage, "raft");
        DiskFaults.deleteFiles(storage, "membership");
        storage.eraseStateStore();
    }

    /** The block monitor fails the run if any height gets a second block. */
    private void assertNothingWasLost() {
        waitUntilReady(participant);
        call(participant.findLeader(), putResource("next"));
        participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList()
                .forEach(Runnable::run);
        waitUntilReady(participant);
        var request = GetResourceRequest.newBuilder().setName("late").build();
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThat(call(replica, service -> service.getResource(ADMIN, request))
                            .getId())
                    .isEqualTo("org-2:late");
        }
    }

    private void restartReplica(SimulatedReplica replica) {
        replica.beginOutage(SimulatedMachine::losePower).run();
        simulation.runFor(ofSeconds(2));
    }

    private DeclareDiskIntactRequest.Builder createRequest(String reason) {
        return DeclareDiskIntactRequest.newBuilder().setReason(reason).setSignedAtMillis(simulation.getWallMillis());
    }

    private static CompletableFuture<ReplicaStatus> declareDisk(
            SimulatedReplica replica, DeclareDiskIntactRequest.Builder request) {
        return send(replica, service -> service.declareDiskIntact(ADMIN, replica.signDeclaration(request)));
    }

    private static String readLogText(SimulatedReplica replica) {
        return LongStream.rangeClosed(1, replica.getHistory().getCertifiedHeight())
                .mapToObj(height ->
                        replica.getHistory().readBlock(height).getBlock().toString(ISO_8859_1))
                .collect(Collectors.joining());
    }
}
