package dev.troth.node.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.Roster;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.MembershipRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the most recent voters and the roster that a replica has known, in two copies. The copy in the data directory is
 * first written at the first start or when a recovery handshake ends, so its absence shows that the disk was lost. The other is beside the
 * replica's keys, and outlives an erased or rolled-back data directory.
 */
final class MembershipStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipStore.class);
    private static final String DIRECTORY_NAME = "membership";
    private static final String FILE_NAME = "record";
    private static final String TEMPORARY_FILE_NAME = "record.partial";

    private final GroupMesh mesh;
    private final Copy dataCopy;
    private final Copy hostCopy;
    private VoterSet voters;
    private @Nullable Roster savedRoster;

    /** Reads both copies, and merges their rosters into {@code mesh}. */
    MembershipStore(Environment environment, GroupMesh mesh, List<String> initialVoterIds) {
        this.mesh = mesh;
        dataCopy = new Copy(environment.openDisk(DIRECTORY_NAME));
        hostCopy = new Copy(environment.openHostDisk());
        voters = new VoterSet(LogPosition.EMPTY, initialVoterIds);
        for (Copy copy : List.of(dataCopy, hostCopy)) {
            if (copy.stored != null) {
                voters = voters.selectLatest(VoterSet.decode(copy.stored.getVoters()));
                mesh.mergeRoster(copy.stored.getRoster());
            }
        }
    }

    /** Returns whether this data directory has known the voters of its time. */
    boolean hasDataCopy() {
        return dataCopy.stored != null;
    }

    VoterSet getVoters() {
        return voters;
    }

    /** Durably stores the mesh's roster, and {@code knownVoters} unless later ones are stored. */
    void save(VoterSet knownVoters) {
        voters = voters.selectLatest(knownVoters);
        Roster roster = mesh.getRoster();
        MembershipRecord record = MembershipRecord.newBuilder()
                .setVoters(voters.encode())
                .setRoster(roster.encode())
                .build();
        hostCopy.write(record);
        dataCopy.write(record);
        savedRoster = roster;
    }

    /** Durably stores a change of the log's voters or of the roster, and the fact that the log has an entry. */
    void observeLog(VoterSet logVoters) {
        if (voters.position().isBefore(logVoters.position())
                && (voters.position().equals(LogPosition.EMPTY) || !voters.ids().equals(logVoters.ids()))) {
            save(logVoters);
        } else {
            saveRoster();
        }
    }

    /** Durably stores a change of the mesh's roster. */
    void saveRoster() {
        if (!mesh.getRoster().equals(savedRoster)) {
            save(voters);
        }
    }

    /** A file with a CRC-32C and a record, which is replaced atomically. */
    private static final class Copy {
        private final Disk disk;
        private @Nullable MembershipRecord stored;

        Copy(Disk disk) {
            this.disk = disk;
            if (disk.listFiles().contains(FILE_NAME)) {
                try (DiskFile file = disk.open(FILE_NAME)) {
                    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
                    file.read(0, bytes);
                    stored = decodeRecord(bytes.flip());
                }
                if (stored == null) {
                    LOGGER.warn("A copy of the membership record is corrupt, and counts as lost");
                }
            }
        }

        void write(MembershipRecord record) {
            if (!record.equals(stored)) {
                replaceFile(record);
            }
            // Also for an unchanged record: a process that crashed may have renamed the file without this sync.
            disk.syncDirectory();
            stored = record;
        }

        private void replaceFile(MembershipRecord record) {
            ByteBuffer payload = ByteBuffer.wrap(record.toByteArray());
            ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                    .putInt(computeChecksum(payload))
                    .put(payload);
            try (DiskFile file = disk.open(TEMPORARY_FILE_NAME)) {
                file.truncate(0);
                file.write(0, bytes.flip());
                file.sync();
            }
            disk.rename(TEMPORARY_FILE_NAME, FILE_NAME);
        }

        private static @Nullable MembershipRecord decodeRecord(ByteBuffer bytes) {
            try {
                return bytes.remaining() > Integer.BYTES && bytes.getInt() == computeChecksum(bytes)
                        ? MembershipRecord.parseFrom(bytes)
                        : null;
            } catch (InvalidProtocolBufferException _) {
                return null;
            }
        }

        private static int computeChecksum(ByteBuffer payload) {
            CRC32C checksum = new CRC32C();
            checksum.update(payload.duplicate());
            return (int) checksum.getValue();
        }
    }
}
