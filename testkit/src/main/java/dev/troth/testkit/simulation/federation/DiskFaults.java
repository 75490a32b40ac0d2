package dev.troth.testkit.simulation.federation;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Disks that are slow, full, corrupt, empty or old. */
record DiskFaults(
        RunContext context,
        Choices choices,
        FaultTargetSelector victims,
        DataLossBudget budget,
        NetworkFaults network) {
    List<Fault> listFaults() {
        return List.of(
                new Fault("slow_disk", this::slowDisk),
                new Fault("full_disk", this::fillDisk),
                new Fault(
                        "empty_disk",
                        organization ->
                                loseData(organization, victims.drawReplica(organization), SimulatedStorage::erase)),
                new Fault("old_disk", this::rollBackDisk),
                new Fault("empty_disk_beside_lagging_replica", this::eraseDiskBesideLaggingReplica),
                new Fault("corrupt_raft_log", this::corruptRaftLog),
                new Fault("corrupt_running_raft_log", this::corruptRunningRaftLog),
                new Fault("failed_sync", this::failSyncs),
                new Fault(
                        "lost_raft_log",
                        organization -> loseData(
                                organization,
                                victims.drawReplica(organization),
                                storage -> deleteFiles(storage, "raft"))),
                new Fault(
                        "lost_state_store",
                        organization -> loseData(
                                organization, victims.drawReplica(organization), SimulatedStorage::eraseStateStore)),
                new Fault("truncated_archive", this::truncateArchive),
                new Fault("corrupt_archive", this::corruptArchive));
    }

    private Runnable slowDisk(SimulatedOrganization organization) {
        SimulatedStorage storage =
                victims.drawReplica(organization).getMachine().getStorage();
        storage.setSyncLatency(choices.drawDuration(10, 500));
        return () -> storage.setSyncLatency(SimulatedStorage.DEFAULT_SYNC_LATENCY);
    }

    private Runnable fillDisk(SimulatedOrganization organization) {
        List<SimulatedReplica> replicas = victims.drawReplicas(organization);
        replicas.forEach(replica -> replica.getMachine().getStorage().setFull(true));
        return () ->
                replicas.forEach(replica -> replica.getMachine().getStorage().setFull(false));
    }

    /** Takes a snapshot now, and restarts the replica from it when the fault ends. */
    private Runnable rollBackDisk(SimulatedOrganization organization) {
        SimulatedReplica replica = victims.drawReplica(organization);
        SimulatedStorage.Snapshot snapshot = replica.getMachine().getStorage().takeSnapshot();
        return () -> {
            Runnable restart = loseData(organization, replica, storage -> storage.restoreSnapshot(snapshot));
            if (restart != null) {
                restart.run();
            }
        };
    }

    /**
     * One follower misses some blocks. Another then loses its disk just as the leader is cut off and the first returns.
     * If those two elected a leader, it would lack committed blocks.
     */
    private Runnable eraseDiskBesideLaggingReplica(SimulatedOrganization organization) {
        SimulatedReplica leader = organization.findLeader();
        List<SimulatedReplica> followers = new ArrayList<>(organization.getReplicas());
        followers.remove(leader);
        Runnable reconnectLagging = network.isolateReplica(followers.getFirst());
        return () -> {
            Runnable restart = loseData(organization, followers.getLast(), SimulatedStorage::erase);
            reconnectLagging.run();
            if (restart != null) {
                context.schedule(choices.drawDuration(1_000, 3_000), leader.beginOutage(SimulatedMachine::losePower));
                restart.run();
            }
        };
    }

    private @Nullable Runnable corruptRaftLog(SimulatedOrganization organization) {
        return loseData(organization, victims.drawReplica(organization), storage -> corruptFile(storage, "raft"));
    }

    /** Damages an old record on the device only. The loss counts until a scrub passes, so the scrub must find it. */
    private @Nullable Runnable corruptRunningRaftLog(SimulatedOrganization organization) {
        SimulatedReplica replica = victims.drawReplica(organization);
        SimulatedStorage storage = replica.getMachine().getStorage();
        List<String> names = storage.openDisk("raft").listFiles().stream()
                .filter(name -> name.endsWith(".log"))
                .toList();
        if (names.isEmpty() || !budget.allowsLoss(organization)) {
            return null;
        }
        String name = choices.drawElement(names);
        try (DiskFile file = storage.openDisk("raft").open(name)) {
            storage.corruptDeviceByte("raft", name, skipPadding(file, choices.drawInt(0, 1_000)));
        }
        replica.markLogDamaged();
        var scrubbed = new AtomicBoolean();
        budget.recordLoss(replica, scrubbed::get);
        return () -> scrubUntilIntact(replica, context.getSimulation().getWallMillis(), () -> scrubbed.set(true));
    }

    /** The replicas restart with the data of the failed syncs in their caches, and lose it at a later power loss. */
    private Runnable failSyncs(SimulatedOrganization organization) {
        List<SimulatedReplica> replicas = victims.drawReplicas(organization);
        String namePattern = choices.drawElement(List.of("raft", "archive", ".*"));
        replicas.forEach(
                replica -> replica.getMachine().getStorage().setFailingSyncs(name -> name.matches(namePattern)));
        return () ->
                replicas.forEach(replica -> replica.getMachine().getStorage().setFailingSyncs(_ -> false));
    }

    /** One replica's archive is damaged at any time, whatever else is lost, and no scrub follows. */
    private @Nullable Runnable corruptArchive(SimulatedOrganization organization) {
        SimulatedReplica replica = victims.drawReplica(organization);
        if (!replica.equals(organization.findUnreliableReplica()) && !budget.allowsLoss(organization)) {
            return null;
        }
        recordArchiveLoss(organization, replica);
        corruptFile(replica.getMachine().getStorage(), "archive");
        return choices.drawChance(0.5) ? replica.beginOutage(SimulatedMachine::crash) : () -> {};
    }

    private @Nullable Runnable truncateArchive(SimulatedOrganization organization) {
        SimulatedReplica replica = victims.drawReplica(organization);
        return loseData(organization, replica, storage -> {
            recordArchiveLoss(organization, replica);
            Disk disk = storage.openDisk("archive");
            for (String fileName : choices.drawSubset(disk.listFiles(), 0.7)) {
                try (DiskFile file = disk.open(fileName)) {
                    file.truncate(choices.drawChance(0.3) ? 0 : choices.drawInt(0, (int) file.getSize()));
                    file.sync();
                    context.recordStep("truncate_file", fileName + " to " + file.getSize());
                }
            }
        });
    }

    /**
     * Damage on a second replica could hit the last copy of a block, so it counts as a loss until every replica has the
     * block and a scrub has repaired the archive.
     */
    private void recordArchiveLoss(SimulatedOrganization organization, SimulatedReplica damaged) {
        if (damaged.equals(organization.findUnreliableReplica())) {
            return;
        }
        long height = organization.getCertifiedHeight();
        var awaitsScrub = new AtomicBoolean(true);
        context.schedule(
                choices.drawDuration(100, 8_000),
                () -> scrubUntilIntact(damaged, context.getSimulation().getWallMillis(), () -> awaitsScrub.set(false)));
        budget.recordLoss(
                damaged,
                () -> !awaitsScrub.get()
                        && organization.getReplicas().stream()
                                .map(SimulatedReplica::getStatus)
                                .allMatch(status -> status.getReady() && status.getCertifiedHeight() >= height));
    }

    /** Does what {@code troth replica scrub} does, from {@code startMillis}. */
    private void scrubUntilIntact(SimulatedReplica replica, long startMillis, Runnable onIntact) {
        var request = ScrubArchiveRequest.newBuilder()
                .setMaxAgeMillis(context.getSimulation().getWallMillis() - startMillis)
                .build();
        replica.call(service -> service.scrubArchive(Identities.ADMIN, request), reply -> {
            if (replica.isDecommissioned()
                    || (reply instanceof Reply.Success<ReplicaStatus>(ReplicaStatus status)
                            && status.getReady()
                            && status.getArchive().getScrubComplete())) {
                context.recordStep("operator.scrub", replica);
                onIntact.run();
            } else {
                context.schedule(Duration.ofMillis(200), () -> scrubUntilIntact(replica, startMillis, onIntact));
            }
        });
    }

    static void deleteFiles(SimulatedStorage storage, String directoryName) {
        Disk disk = storage.openDisk(directoryName);
        disk.listFiles().forEach(disk::delete);
        disk.syncDirectory();
    }

    @Nullable
    Runnable loseData(SimulatedOrganization organization, SimulatedReplica replica, Consumer<SimulatedStorage> damage) {
        if (replica.isDecommissioned() || !budget.allowsLoss(organization)) {
            return null;
        }
        context.recordStep("data_loss", replica);
        Runnable restart =
                replica.beginOutage(choices.drawChance(0.5) ? SimulatedMachine::crash : SimulatedMachine::losePower);
        damage.accept(replica.getMachine().getStorage());
        budget.recordLoss(
                replica, () -> replica.isDecommissioned() || replica.getStatus().getReady());
        return restart;
    }

    /** Returns the position of the last nonzero byte up to {@code position}, or 0. Most of a small log segment is padding. */
    private static int skipPadding(DiskFile file, int position) {
        ByteBuffer bytes = ByteBuffer.allocate(position + 1);
        file.read(0, bytes);
        int index = position;
        while (index > 0 && bytes.get(index) == 0) {
            index--;
        }
        return index;
    }

    /** Flips one bit, often near the end of a file, where corruption resembles a torn write. */
    private void corruptFile(SimulatedStorage storage, String directoryName) {
        Disk disk = storage.openDisk(directoryName);
        if (disk.listFiles().isEmpty()) {
            return;
        }
        String fileName = choices.drawElement(disk.listFiles());
        try (DiskFile file = disk.open(fileName)) {
            int size = (int) file.getSize();
            if (size > 0) {
                int position = choices.drawInt(choices.drawChance(0.3) ? Math.max(0, size - 512) : 0, size - 1);
                position = directoryName.equals("raft") ? skipPadding(file, position) : position;
                context.recordStep("corrupt_byte", directoryName + "/" + fileName + " at " + position + " of " + size);
                storage.corruptByte(directoryName, fileName, position);
            }
        }
    }
}
