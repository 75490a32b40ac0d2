package dev.troth.testkit.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Injects random faults into a group. The only restriction is that a majority never loses its disks together. */
final class RandomFaults {
    private static final int STEP_COUNT = 40;

    private enum Fault {
        CRASH,
        POWER_LOSS_DURING_WRITE,
        GROUP_POWER_LOSS,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_DISK,
        SLOW_DISK,
        PAUSE,
        ISOLATION,
        ONE_WAY_PARTITION,
        CONNECTION_RESET,
        LEADERSHIP_TRANSFER,
        ARCHIVE_STALL,
        MEMBERSHIP_CHANGE
    }

    private final SimulatedGroup group;
    private final RandomGenerator random;
    private final boolean changesMembers;
    private final Map<TestReplica, TestReplica.Backup> backups = new HashMap<>();
    private final Set<TestReplica> damaged = new HashSet<>();
    private boolean skipsRecovery;

    RandomFaults(SimulatedGroup group, boolean changesMembers) {
        this.group = group;
        this.random = group.getSimulation().createRandom();
        this.changesMembers = changesMembers;
    }

    /** Plants a bug: every replica trusts its disk, which removes the vote filter. */
    void skipRecovery() {
        skipsRecovery = true;
    }

    /** Injects faults, then ends them all and requires every member to commit again. */
    void run() {
        for (int step = 0; step < STEP_COUNT; step++) {
            TestReplica replica = pick(group.getReplicas());
            if (random.nextInt(3) == 0) {
                backups.put(replica, replica.takeBackup());
            }
            damaged.removeIf(TestReplica::isRecovered);
            inject(
                    pick(List.of(Fault.values())),
                    random.nextBoolean() ? group.findLeader().orElse(replica) : replica);
            group.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 50 : 1200)));
        }
        group.runFor(Duration.ofSeconds(3));
        group.getReplicas().forEach(replica -> replica.getMachine().getStorage().schedulePowerLoss(0));
        group.getReplicas().forEach(this::startIfDown);
        group.getMembers().forEach(member -> member.getLog().setKeySet(group.getKeySet()));
        group.waitUntilCommitting(group.getMembers());
    }

    private void inject(Fault fault, TestReplica replica) {
        SimulatedMachine machine = replica.getMachine();
        SimulatedStorage storage = machine.getStorage();
        switch (fault) {
            case CRASH -> machine.crash();
            case POWER_LOSS_DURING_WRITE -> storage.schedulePowerLoss(1 + random.nextInt(30));
            case GROUP_POWER_LOSS ->
                group.getReplicas().forEach(each -> each.getMachine().losePower());
            case EMPTY_DISK -> damageDisk(replica, replica::eraseDisk);
            case OLD_DISK ->
                damageDisk(
                        replica,
                        () -> replica.restoreBackup(backups.computeIfAbsent(replica, TestReplica::takeBackup)));
            case CORRUPT_DISK -> damageDisk(replica, () -> corruptRandomByte(machine));
            case SLOW_DISK -> {
                storage.setSyncLatency(Duration.ofMillis(random.nextInt(200)));
                scheduleRepair(() -> storage.setSyncLatency(SimulatedStorage.DEFAULT_SYNC_LATENCY));
            }
            case PAUSE -> {
                machine.pause();
                scheduleRepair(machine::resume);
            }
            case ISOLATION -> {
                group.isolate(replica, pick(List.of(replica, pick(group.getReplicas()))));
                scheduleRepair(group.getNetwork()::heal);
            }
            case ONE_WAY_PARTITION -> {
                SimulatedMachine receiver = pick(group.getReplicas()).getMachine();
                group.getNetwork().block(machine, receiver);
                scheduleRepair(() -> group.getNetwork().unblock(machine, receiver));
            }
            case CONNECTION_RESET -> group.getNetwork().resetConnections(machine);
            case LEADERSHIP_TRANSFER ->
                group.findLeader().ifPresent(leader -> leader.getLog().transferLeadership());
            case ARCHIVE_STALL -> {
                group.setArchiving(false);
                scheduleRepair(() -> group.setArchiving(true));
            }
            case MEMBERSHIP_CHANGE ->
                group.findLeader().filter(_ -> changesMembers).ifPresent(this::changeMembers);
        }
        for (TestReplica each : group.getReplicas()) {
            if (!each.getMachine().isRunning()) {
                group.getSimulation()
                        .schedule(
                                Duration.ofMillis(random.nextInt(random.nextBoolean() ? 20 : 800)),
                                () -> startIfDown(each));
            }
        }
    }

    private void damageDisk(TestReplica replica, Runnable damage) {
        int maxDamagedCount = changesMembers ? 1 : group.getMembers().size() / 2;
        if (damaged.contains(replica) || damaged.size() < maxDamagedCount) {
            damaged.add(replica);
            damage.run();
        }
    }

    private void corruptRandomByte(SimulatedMachine machine) {
        machine.losePower();
        Disk disk = machine.getStorage().openDisk("raft");
        if (!disk.listFiles().isEmpty()) {
            String name = pick(disk.listFiles());
            try (DiskFile file = disk.open(name)) {
                if (file.getSize() > 0) {
                    machine.getStorage().corruptByte("raft", name, random.nextLong(file.getSize()));
                }
            }
        }
    }

    private void changeMembers(TestReplica leader) {
        List<TestReplica> members = new ArrayList<>(group.getMembers());
        for (int count = random.nextInt(3); count > 0; count--) {
            members.remove(pick(members));
        }
        for (int size = Math.max(members.size(), 3 + random.nextInt(3)); members.size() < size; ) {
            TestReplica added = random.nextInt(4) == 0 ? pick(group.getReplicas()) : group.addReplica();
            if (!members.contains(added)) {
                members.add(added);
            }
        }
        group.changeMembers(members, leader);
    }

    private void startIfDown(TestReplica replica) {
        if (!replica.getMachine().isRunning()) {
            replica.start();
            if (skipsRecovery) {
                replica.declareDiskIntact();
            }
        }
    }

    private void scheduleRepair(Runnable repair) {
        group.getSimulation().schedule(Duration.ofMillis(random.nextInt(2500)), repair);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
