package dev.troth.testkit.simulation;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.StateCopies;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/** Copies of a simulated store. A file holds some of its write batches, and ends with their checksum. */
public final class SimulatedStateCopies implements StateCopies {
    private static final int BATCHES_PER_FILE = 4;
    private static final int DELETED = -1;

    /** The cause of a halt after which the process starts again at once. */
    public static final class RestartRequest extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private final Environment environment;
    private final SimulatedStorage storage;

    SimulatedStateCopies(Environment environment, SimulatedStorage storage) {
        this.environment = environment;
        this.storage = storage;
    }

    @Override
    public void writeSnapshot() {
        Disk disk = environment.openDisk(SNAPSHOT_DIRECTORY);
        disk.deleteFiles();
        List<List<EncodedRow>> batches = storage.listSnapshotBatches();
        for (int start = 0; start < batches.size(); start += BATCHES_PER_FILE) {
            try (DiskFile file = disk.open(String.format(Locale.ROOT, "%06d.batches", start))) {
                file.write(
                        0, encodeBatches(batches.subList(start, Math.min(batches.size(), start + BATCHES_PER_FILE))));
            }
        }
    }

    @Override
    public StateStore openIncoming() {
        return new SimulatedStateStore(readBatches(environment.openDisk(INCOMING_DIRECTORY)), _ -> {});
    }

    @Override
    public void restartReplica() {
        environment.halt(new RestartRequest());
    }

    static List<List<EncodedRow>> readBatches(Disk disk) {
        List<List<EncodedRow>> batches = new ArrayList<>();
        for (String name : disk.listFiles()) {
            if (!name.equals(VERIFIED_FILE)) {
                try (DiskFile file = disk.open(name)) {
                    ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize());
                    file.read(0, bytes);
                    decodeBatches(bytes.array(), batches);
                } catch (IOException e) {
                    throw new UncheckedIOException("cannot read the state file " + name, e);
                }
            }
        }
        return batches;
    }

    private static ByteBuffer encodeBatches(List<List<EncodedRow>> batches) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(bytes)) {
            for (List<EncodedRow> batch : batches) {
                output.writeInt(batch.size());
                for (EncodedRow row : batch) {
                    byte[] value = row.value();
                    output.writeInt(row.key().length);
                    output.write(row.key());
                    output.writeInt(value == null ? DELETED : value.length);
                    output.write(value == null ? new byte[0] : value);
                }
            }
            output.writeInt(computeChecksum(bytes.toByteArray(), bytes.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteBuffer.wrap(bytes.toByteArray());
    }

    private static void decodeBatches(byte[] bytes, List<List<EncodedRow>> output) throws IOException {
        int size = bytes.length - Integer.BYTES;
        if (size <= 0 || ByteBuffer.wrap(bytes).getInt(size) != computeChecksum(bytes, size)) {
            throw new IOException("it fails its checksum");
        }
        var input = new DataInputStream(new ByteArrayInputStream(bytes, 0, size));
        while (input.available() > 0) {
            List<EncodedRow> batch = new ArrayList<>();
            for (int remaining = input.readInt(); remaining > 0; remaining--) {
                byte[] key = input.readNBytes(input.readInt());
                int length = input.readInt();
                batch.add(new EncodedRow(key, length == DELETED ? null : input.readNBytes(length)));
            }
            output.add(batch);
        }
    }

    private static int computeChecksum(byte[] bytes, int size) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, size);
        return (int) checksum.getValue();
    }
}
