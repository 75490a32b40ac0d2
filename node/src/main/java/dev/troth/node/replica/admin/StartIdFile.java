package dev.troth.node.replica.admin;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Holds random bytes that identify one start of a replica. A declaration that has them was made on its host, after that start. */
public final class StartIdFile {
    /** The subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = RecoveryOverrides.DIRECTORY_NAME;

    public static final String FILE_NAME = "start-id";

    private static final int ID_BYTES = 16;

    private StartIdFile() {}

    /** Stores and returns a new id. It ends with the process, so it needs no sync. */
    static ByteString createId(Disk disk, RandomGenerator random) {
        byte[] id = new byte[ID_BYTES];
        random.nextBytes(id);
        try (DiskFile file = disk.open(FILE_NAME)) {
            file.write(0, ByteBuffer.wrap(id));
        }
        return ByteString.copyFrom(id);
    }

    public static ByteString readId(Disk disk) {
        ByteBuffer id = ByteBuffer.allocate(ID_BYTES);
        try (DiskFile file = disk.open(FILE_NAME)) {
            file.read(0, id);
        }
        return ByteString.copyFrom(id.flip());
    }
}
