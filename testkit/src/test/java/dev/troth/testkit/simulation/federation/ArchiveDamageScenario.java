package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ArchivedBlocks;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.ArrayList;
import java.util.List;

/** The steps that damage the archives of two of the participant's replicas while the third is gone. */
abstract class ArchiveDamageScenario extends TwoOrganizationScenario {
    static final String SEGMENT_NAME = "blocks-0000000000000000001.log";

    private int resourceCount;

    void assertArchivesAreComplete() throws VerificationException {
        assertThat(participant.getReplicas())
                .allSatisfy(replica ->
                        assertThat(replica.getStatus().getWaitReason()).isEmpty());
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
        for (SimulatedReplica replica : participant.getReplicas()) {
            BlockHistory history = replica.getHistory();
            KeyHistory keys = KeyHistory.verify(
                    history.getChainState().getInboxState().getFederation(),
                    participant.getId(),
                    history.getKeyHistory(participant.getId()));
            ByteString previousHash = Hashes.ZERO;
            for (long height = 1; height <= participant.getCertifiedHeight(); height++) {
                ArchivedBlock block = history.readBlock(height);
                BlockHeader header = keys.verifyCertificate(block.getCertificate());
                ArchivedBlocks.verifyContent(block, header);
                assertThat(header.getPreviousHash()).isEqualTo(previousHash);
                previousHash = Hashes.hashHeader(block.getCertificate().getHeader());
            }
        }
        assertThat(home.findLeader().getStatus().getPeers(0).getReceivedCount())
                .isEqualTo(participant.findLeader().getStatus().getPeers(0).getSentCount());
    }

    Runnable prepareDamageOfNextBlock() {
        List<Runnable> faults = new ArrayList<>();
        for (SimulatedReplica replica : participant.getReplicas().subList(0, 2)) {
            SimulatedStorage storage = replica.getMachine().getStorage();
            long position = getArchiveSize(storage);
            faults.add(() -> storage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, position + 100));
        }
        return () -> faults.forEach(Runnable::run);
    }

    void disconnectOrganizations() {
        simulation
                .getNetwork()
                .setFrameInterceptor((from, to, frame) ->
                        from.getOrganizationId().equals(to.getOrganizationId()) ? List.of(frame) : List.of());
    }

    void restartWithoutThirdReplica(Runnable damage) {
        getReplica(2).decommission();
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        damage.run();
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(2));
        for (SimulatedReplica replica : participant.getReplicas()) {
            var _ = send(replica, service -> service.declareDiskIntact(ADMIN, replica.signDiskIntact("one is gone")));
        }
    }

    static void truncateArchive(SimulatedStorage storage, long position) {
        try (DiskFile file = storage.openDisk(DIRECTORY_NAME).open(SEGMENT_NAME)) {
            file.truncate(position);
            file.sync();
        }
    }

    void appendCheckpoint() {
        // The first block after the longest checkpoint interval is a checkpoint.
        simulation.runFor(ofSeconds(7));
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
    }

    void rotateKeys() {
        KeySet.Builder builder = participant.getKeySet().toBuilder().setEpoch(1);
        for (Member.Builder member : builder.getMembersBuilderList()) {
            member.setPublicKey(participant.generateKey(member.getId()).getPublicKey());
        }
        KeySet next = builder.build();
        call(participant.findLeader(), service -> service.changeKeySet(ADMIN, next));
        participant.setKeySet(next);
    }

    void appendBlocks(int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            call(participant.findLeader(), putResource("plant-" + resourceCount++));
        }
    }

    static long getArchiveSize(SimulatedStorage storage) {
        try (DiskFile file = storage.openDisk(DIRECTORY_NAME).open(SEGMENT_NAME)) {
            return file.getSize();
        }
    }
}
