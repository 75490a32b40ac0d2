package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.replica.certification.BlockSigner;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.Member;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas of a home of five are restored from one backup, and the group is far enough ahead for a state transfer. */
class RestoredArchiveMajorityTest extends TwoOrganizationScenario {
    private static final int BACKUP_HEIGHT = 10;

    private final List<ArchivedBlock> backup = new ArrayList<>();

    @Override
    int getHomeReplicaCount() {
        return 5;
    }

    @BeforeEach
    void createHistory() {
        for (int index = 0; index < 600; index++) {
            call(home.findLeader(), putResource("plant-" + index));
        }
        for (int index = 0; index < 2; index++) {
            simulation.runFor(ofSeconds(7));
            call(home.findLeader(), putResource("checkpoint-" + index));
        }
        simulation.runFor(ofSeconds(1));
        for (int height = 1; height <= BACKUP_HEIGHT; height++) {
            backup.add(home.findLeader().getHistory().readBlock(height));
        }
    }

    @Test
    void acceptsACorrectBackupBesideADeadReplica() {
        var _ = getHomeReplica(2).beginOutage(SimulatedMachine::crash);

        restoreBackup(4);
        simulation.runFor(ofSeconds(20));

        assertThat(getHomeReplica(4).getStatus().getReady()).isTrue();
    }

    @Test
    void acceptsTwoCorrectBackupsThatStartWhileAThirdReplicaIsDown() {
        restoreTwoReplicasDuringOutage();

        waitUntilReady(home);
        assertThat(getHomeReplica(4).getHistory().getCertifiedHeight()).isGreaterThan(600);
    }

    @Test
    void haltsOnAForeignBlockThatTwoReplicasHaveRestored() {
        replaceLastBackupHeader();

        assertThatThrownBy(() -> {
                    restoreBackup(3);
                    restoreBackup(4);
                    simulation.runFor(ofSeconds(20));
                })
                .hasStackTraceContaining("have different blocks at height=" + BACKUP_HEIGHT);
    }

    /** Too few replicas answer to refute the block, so the restored ones execute it instead of waiting. */
    @Test
    void haltsOnAForeignBlockThatTwoReplicasRestoreWhileAThirdIsDown() {
        replaceLastBackupHeader();

        assertThatThrownBy(this::restoreTwoReplicasDuringOutage)
                .hasStackTraceContaining("diverged at height=" + BACKUP_HEIGHT);
    }

    /** The execution cannot find the foreign block first, so only the check before a state transfer can. */
    @Test
    void refutesAForeignBlockOnceTheThirdReplicaReturns() {
        replaceLastBackupHeader();
        Runnable restart = getHomeReplica(2).beginOutage(SimulatedMachine::crash);
        for (int index : List.of(3, 4)) {
            restoreBackup(index);
            getHomeReplica(index).getMachine().stallThreads("fold"::equals, ofSeconds(40));
        }
        simulation.runFor(ofSeconds(10));
        restart.run();

        assertThatThrownBy(() -> simulation.runFor(ofSeconds(20)))
                .hasStackTraceContaining("have different blocks at height=" + BACKUP_HEIGHT);
    }

    private void restoreTwoReplicasDuringOutage() {
        Runnable restart = getHomeReplica(2).beginOutage(SimulatedMachine::crash);
        restoreBackup(3);
        restoreBackup(4);
        simulation.runFor(ofSeconds(10));
        restart.run();
        simulation.runFor(ofSeconds(20));
    }

    /** Its certificate is valid, like that of an abandoned block. */
    private void replaceLastBackupHeader() {
        ArchivedBlock.Builder block = backup.removeLast().toBuilder();
        block.getCertificateBuilder()
                .setHeader(Certificates.getTrustedHeader(block.getCertificate()).toBuilder()
                        .setPreviousHash(Hashes.ZERO)
                        .build()
                        .toByteString());
        Certificate.Builder certificate = block.getCertificateBuilder().clearSignatures();
        for (Member member : home.getKeySet().getMembersList()) {
            certificate.addSignatures(
                    Objects.requireNonNull(new BlockSigner(member.getId(), () -> home.getKeys(member.getId()))
                            .signHeader(home.getKeySet(), certificate.getHeader())));
        }
        backup.add(block.build());
    }

    private void restoreBackup(int replicaIndex) {
        SimulatedReplica replica = getHomeReplica(replicaIndex);
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        SimulatedStorage storage = replica.getMachine().getStorage();
        storage.erase();
        try (var archive = BlockArchive.open(storage.openDisk(BlockArchive.DIRECTORY_NAME))) {
            archive.appendAll(backup);
            archive.sync();
        }
        restart.run();
    }

    private SimulatedReplica getHomeReplica(int index) {
        return home.getReplicas().get(index);
    }
}
