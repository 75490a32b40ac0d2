package dev.troth.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedStorageTest {
    private static final String UNSYNCED = "u".repeat(2_000);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.addMachine("north", "replica-1", "north-1:1");

    @Test
    void powerLossKeepsSyncedBytesAndDropsTearsOrReordersTheRest() {
        Set<String> results = new TreeSet<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            machine.getStorage().erase();
            Disk disk = machine.start().openDisk("log");
            appendText(disk, "synced").sync();
            disk.syncDirectory();
            appendText(disk, UNSYNCED);
            machine.losePower();

            assertThat(readText()).startsWith("synced");
            String tail = readText().substring("synced".length());
            results.add(
                    tail.isEmpty()
                            ? "dropped"
                            : tail.contains("\0") ? "hole" : tail.equals(UNSYNCED) ? "kept" : "torn");
        }
        assertThat(results).containsExactly("dropped", "hole", "kept", "torn");
    }

    @Test
    void powerLossCanDropSyncedFileWhoseDirectoryWasNotSynced() {
        Set<Integer> fileCounts = new TreeSet<>();
        for (int attempt = 0; attempt < 20; attempt++) {
            machine.getStorage().erase();
            appendText(machine.start().openDisk("log"), "synced").sync();
            machine.losePower();
            fileCounts.add(machine.getStorage().openDisk("log").listFiles().size());
        }
        assertThat(fileCounts).containsExactly(0, 1);
    }

    @Test
    void crashKeepsUnsyncedBytesAndSnapshotRollsThemBack() {
        Disk disk = machine.start().openDisk("log");
        appendText(disk, "old");
        var snapshot = machine.getStorage().takeSnapshot();
        appendText(disk, "new");
        machine.crash();
        assertThat(readText()).isEqualTo("oldnew");

        machine.getStorage().restoreSnapshot(snapshot);
        assertThat(readText()).isEqualTo("old");
    }

    @Test
    void scheduledPowerLossInterruptsTask() {
        Disk disk = machine.start().openDisk("log");
        DiskFile file = disk.open("file");
        List<String> steps = new ArrayList<>();
        machine.getStorage().schedulePowerLoss(2);
        machine.execute(() -> {
            appendText(disk, "text");
            steps.add("written");
            file.sync();
            steps.add("synced");
        });
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(steps).containsExactly("written");
        assertThat(machine.isRunning()).isFalse();
    }

    @Test
    void fullDiskRefusesGrowthAndUnhandledErrorFailsTheRunWithItsSeed() {
        Disk disk = machine.start().openDisk("log");
        appendText(disk, "text");
        machine.getStorage().setFull(true);
        machine.execute(() -> appendText(disk, "more"));

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll("seed=1", "north/replica-1 halted", "No space left");
    }

    @Test
    void failedSyncLeavesReadableBytesThatNoLaterSyncWrites() {
        Set<Boolean> keptResults = new TreeSet<>();
        for (int attempt = 0; attempt < 20; attempt++) {
            machine.getStorage().erase();
            Disk disk = machine.start().openDisk("log");
            DiskFile file = appendText(disk, "failed");
            disk.syncDirectory();
            machine.getStorage().setFailingSyncs("log"::equals);
            assertThatThrownBy(file::sync).hasMessageContaining("No space left");
            machine.getStorage().setFailingSyncs(_ -> false);
            appendText(disk, "later").sync();
            assertThat(readText()).isEqualTo("failedlater");

            machine.getStorage().evictPageCache();
            String storedText = readText();
            machine.losePower();

            assertThat(readText()).isEqualTo(storedText).isIn("failedlater", "\0".repeat(6) + "later");
            keptResults.add(storedText.startsWith("failed"));
        }
        assertThat(keptResults).containsExactly(false, true);
    }

    @Test
    void bitFlipInAnUnsyncedWriteReachesTheDevice() {
        Disk disk = machine.start().openDisk("log");
        appendText(disk, "synced").sync();
        DiskFile file = appendText(disk, "unsynced");
        machine.getStorage().corruptByte("log", "file", 8);

        file.sync();

        ByteBuffer stored = ByteBuffer.allocate((int) file.getSize());
        disk.openUncached("file").read(0, stored);
        assertThat(new String(stored.array(), StandardCharsets.UTF_8))
                .isEqualTo(readText())
                .isNotEqualTo("syncedunsynced");
    }

    private static DiskFile appendText(Disk disk, String text) {
        DiskFile file = disk.open("file");
        file.write(file.getSize(), StandardCharsets.UTF_8.encode(text));
        return file;
    }

    private String readText() {
        DiskFile file = machine.getStorage().openDisk("log").open("file");
        ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize());
        file.read(0, bytes);
        return new String(bytes.array(), StandardCharsets.UTF_8);
    }
}
