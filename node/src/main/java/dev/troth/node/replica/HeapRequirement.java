package dev.troth.node.replica;

import dev.troth.core.block.ChainState;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.node.store.RecordFile;
import dev.troth.proto.HeapRecord;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Records the heap that a restart needs: that for the highest charge since the stored checkpoint. The record never exceeds
 * this process's heap, so a restart with the same heap is always allowed. It is a file, because the store's rows must be
 * equal on every replica.
 */
public final class HeapRequirement implements Projection {
    public static final String DIRECTORY_NAME = "heap";

    private static final String FILE_NAME = "required";
    /** The record is rounded down to this, so that it changes rarely. */
    private static final long STEP_BYTES = 64 << 20;

    private final long heapBytes;
    private final Executor fileExecutor;
    private final RecordFile<HeapRecord> file;
    /** For each checkpoint that is not stored yet, the peak of the blocks since the previous one. */
    private final Queue<Long> pendingPeakBytes = new ArrayDeque<>();

    private long lastBlockBytes;
    private long peakBytes;
    private long recordedBytes;

    /** A missing or corrupt record requires nothing. {@code fileExecutor} must be serial. */
    public HeapRequirement(Disk disk, Executor fileExecutor, long heapBytes) {
        this.heapBytes = heapBytes;
        this.fileExecutor = fileExecutor;
        file = new RecordFile<>(disk, FILE_NAME, HeapRecord.parser());
        HeapRecord stored = file.getRecord();
        recordedBytes = stored == null ? 0 : stored.getRequiredBytes();
        peakBytes = recordedBytes;
    }

    /** Call it before the state is loaded. Throws {@link IllegalArgumentException} if the heap cannot hold that state. */
    public void checkHeap() {
        if (heapBytes < recordedBytes) {
            throw new IllegalArgumentException(describeShortage("stored", recordedBytes, heapBytes));
        }
    }

    /** Returns the heap for {@code demandBytes} of charges, which a heap of {@code sufficientHeapBytes} is known to hold. */
    static long computeRequiredBytes(long demandBytes, long sufficientHeapBytes) {
        long requiredBytes = demandBytes < STEP_BYTES ? 0 : HeapBudget.computeHeapBytes(demandBytes);
        return Math.min(sufficientHeapBytes, requiredBytes) / STEP_BYTES * STEP_BYTES;
    }

    static String describeShortage(String stateName, long requiredBytes, long heapBytes) {
        return "the " + stateName + " rounds, resources and pledges, with those that other organizations may have sent,"
                + " need a heap of at least " + (requiredBytes >> 20) + " MiB, but this replica has "
                + (heapBytes >> 20) + " MiB; raise -Xmx (--heap) to that of the other replicas";
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        recordCharge(block.output().getMemoryDemandBytes());
    }

    void recordCharge(long demandBytes) {
        lastBlockBytes = computeRequiredBytes(demandBytes, heapBytes);
        peakBytes = Math.max(peakBytes, lastBlockBytes);
        updateRecord(Math.max(recordedBytes, peakBytes));
    }

    @Override
    public RowSource captureChanges() {
        pendingPeakBytes.add(peakBytes);
        peakBytes = lastBlockBytes;
        return _ -> {};
    }

    @Override
    public void onStored(long height) {
        pendingPeakBytes.remove();
        updateRecord(pendingPeakBytes.stream().reduce(peakBytes, Math::max));
    }

    /** The next block reports the installed state's charge. */
    @Override
    public void onStateInstalled(ChainState state) {}

    private void updateRecord(long requiredBytes) {
        if (requiredBytes != recordedBytes) {
            recordedBytes = requiredBytes;
            fileExecutor.execute(() -> file.write(
                    HeapRecord.newBuilder().setRequiredBytes(requiredBytes).build()));
        }
    }
}
