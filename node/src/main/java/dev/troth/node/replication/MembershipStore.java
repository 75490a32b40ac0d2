package dev.troth.node.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.MemberDirectory;
import dev.troth.node.runtime.Environment;
import dev.troth.node.store.RecordFile;
import dev.troth.proto.MembershipRecord;
import dev.troth.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the most recent voters and the member list that a replica has known, in two copies. The copy in the data directory is
 * first written at the first start or when a recovery handshake ends, so its absence shows that the disk was lost. The other is beside the
 * replica's keys, and outlives an erased or rolled-back data directory.
 */
final class MembershipStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipStore.class);
    private static final String DIRECTORY_NAME = "membership";
    private static final String FILE_NAME = "record";

    private final GroupMesh mesh;
    private final RecordFile<MembershipRecord> dataCopy;
    private final RecordFile<MembershipRecord> hostCopy;
    private final String hostDirectoryId;
    private VoterSet voters;
    private @Nullable MemberDirectory savedMemberDirectory;

    /** Reads both copies, and merges their member lists into {@code mesh}. */
    MembershipStore(Environment environment, GroupMesh mesh, List<String> initialVoterIds) {
        this.mesh = mesh;
        dataCopy = openCopy(environment.openDisk(DIRECTORY_NAME));
        hostCopy = openCopy(environment.openHostDisk());
        hostDirectoryId = environment.getHostDirectoryId();
        voters = new VoterSet(LogPosition.EMPTY, initialVoterIds);
        for (var copy : Mutation.HOST_RECORD_IGNORED.isActive() ? List.of(dataCopy) : List.of(dataCopy, hostCopy)) {
            MembershipRecord stored = copy.getRecord();
            if (stored != null) {
                voters = voters.selectLatest(VoterSet.decode(stored.getVoters()));
                mesh.mergeMemberDirectory(stored.getMemberDirectory());
            }
        }
    }

    /** Returns whether this data directory has known the voters of its time. */
    boolean hasDataCopy() {
        return dataCopy.getRecord() != null;
    }

    /**
     * Every voter has written this copy, so its absence shows that the whole machine was replaced. One that was restored from a
     * backup does not count, because it can lack later changes of the voters.
     */
    boolean hasHostCopy() {
        MembershipRecord record = hostCopy.getRecord();
        return record != null && record.getHostDirectoryId().equals(hostDirectoryId);
    }

    VoterSet getVoters() {
        return voters;
    }

    /** Durably stores the mesh's member list, and {@code knownVoters} unless later ones are stored. */
    void save(VoterSet knownVoters) {
        voters = voters.selectLatest(knownVoters);
        MemberDirectory memberDirectory = mesh.getMemberDirectory();
        MembershipRecord record = MembershipRecord.newBuilder()
                .setVoters(voters.encode())
                .setMemberDirectory(memberDirectory.encode())
                .setHostDirectoryId(hostDirectoryId)
                .build();
        hostCopy.write(record);
        dataCopy.write(record);
        savedMemberDirectory = memberDirectory;
    }

    /** Durably stores a change of the log's voters or of the member list, and the fact that the log has an entry. */
    void observeLog(VoterSet logVoters) {
        if (voters.position().isBefore(logVoters.position())
                && (voters.position().equals(LogPosition.EMPTY) || !voters.ids().equals(logVoters.ids()))) {
            save(logVoters);
        } else {
            saveMemberDirectory();
        }
    }

    /** Durably stores a change of the mesh's member list. */
    void saveMemberDirectory() {
        if (!mesh.getMemberDirectory().equals(savedMemberDirectory)) {
            save(voters);
        }
    }

    private static RecordFile<MembershipRecord> openCopy(Disk disk) {
        RecordFile<MembershipRecord> copy = new RecordFile<>(disk, FILE_NAME, MembershipRecord.parser());
        if (copy.isCorrupt()) {
            LOGGER.warn("A copy of the membership record is corrupt, and counts as lost");
        }
        return copy;
    }
}
