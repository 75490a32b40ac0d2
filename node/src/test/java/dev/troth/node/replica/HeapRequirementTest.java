package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.troth.ledger.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapRequirementTest {
    private static final long MIB = 1 << 20;

    @TempDir
    Path directory;

    @Test
    void refusesASmallerHeapAndNamesTheRequiredOne() {
        startReplica(8_192).recordCharge(1_800 * MIB);

        assertRefused(1_024, 2_112);
        assertStarts(2_112);
    }

    @Test
    void allowsTheSameHeapAfterTheChargesHaveExceededIt() {
        startReplica(1_000).recordCharge(1_800 * MIB);

        assertStarts(1_000);
        assertRefused(512, 960);
    }

    @Test
    void requiresThePeakUntilALaterCheckpointIsStored() {
        HeapRequirement requirement = startReplica(8_192);
        requirement.recordCharge(1_800 * MIB);
        requirement.captureChanges();
        requirement.recordCharge(900 * MIB);
        requirement.captureChanges();

        requirement.onStored(1);
        assertRefused(1_024, 2_112);

        requirement.recordCharge(0);
        requirement.captureChanges();
        requirement.onStored(2);
        assertRefused(1_024, 1_088);

        requirement.onStored(3);
        assertStarts(64);
    }

    @Test
    void keepsTheRecordWhileARestartedReplicaReplaysBlocks() {
        startReplica(8_192).recordCharge(1_800 * MIB);

        startReplica(4_096).recordCharge(0);

        assertRefused(1_024, 2_112);
    }

    @Test
    void ignoresACorruptRecord() throws IOException {
        startReplica(8_192).recordCharge(1_800 * MIB);
        Files.writeString(directory.resolve("required"), "corrupt");

        assertStarts(1_024);
    }

    private void assertRefused(long heapMib, long requiredMib) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> startReplica(heapMib))
                .withMessageContaining("at least " + requiredMib + " MiB, but this replica has " + heapMib + " MiB");
    }

    private void assertStarts(long heapMib) {
        assertThatNoException().isThrownBy(() -> startReplica(heapMib));
    }

    private HeapRequirement startReplica(long heapMib) {
        var requirement = new HeapRequirement(new LocalDisk(directory), Runnable::run, heapMib * MIB);
        requirement.checkHeap();
        return requirement;
    }
}
