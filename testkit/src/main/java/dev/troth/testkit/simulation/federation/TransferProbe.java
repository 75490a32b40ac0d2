package dev.troth.testkit.simulation.federation;

import dev.troth.core.store.EncodedRow;
import dev.troth.node.runtime.StateCopies;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * After healing, erases one replica's disk and injects faults into its state transfer, which is too short for faults at
 * random times to hit. At the instant when the replica reports that it is ready, it must have every block and the right state.
 */
record TransferProbe(RunContext context, Choices choices, SimulatedOrganization organization, Duration timeout) {
    /** Enough for a transfer with any of the small log options. */
    private static final int MIN_HEIGHT = 160;

    void run() {
        while (organization.getCertifiedHeight() < MIN_HEIGHT) {
            addBlock();
        }
        context.getSimulation().runFor(Duration.ofSeconds(2));
        addBlock();
        context.getSimulation().runFor(DataLossBudget.STABLE_DURATION);
        SimulatedReplica receiver = choices.drawElement(organization.getReplicas());
        List<SimulatedReplica> sources = organization.getReplicas().stream()
                .filter(replica -> !replica.equals(receiver))
                .toList();
        choices.drawSubset(sources, 0.3).forEach(this::falsifySnapshots);

        Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
        getStorage(receiver).erase();
        restart.run();
        injectFault(receiver, sources);
        context.getSimulation()
                .runUntil(
                        receiver + " is ready after a transfer",
                        () -> receiver.getStatus().getReady(),
                        timeout);

        checkArchive(receiver);
        StateDigestCheck.checkStore(context, receiver);
        sources.forEach(source -> getStorage(source).setWrongSnapshotRows(List.of()));
        context.recordStep("completed.transfer_probe", receiver);
    }

    private void injectFault(SimulatedReplica receiver, List<SimulatedReplica> sources) {
        switch (choices.drawInt(0, 4)) {
            case 0 -> {
                runUntil(receiver, () -> !listIncomingFiles(receiver).isEmpty());
                losePowerAtRandomWrite(receiver, 150);
            }
            case 1 -> {
                runUntil(receiver, () -> listIncomingFiles(receiver).contains(StateCopies.VERIFIED_FILE));
                receiver.beginOutage(SimulatedMachine::losePower).run();
            }
            case 2 -> {
                runUntil(receiver, () -> receiver.getStatus().getMissingBlockCount() > 0);
                losePowerAtRandomWrite(receiver, 40);
            }
            case 3 -> {
                runUntil(receiver, () -> !listIncomingFiles(receiver).isEmpty());
                findSource(sources)
                        .ifPresent(source -> context.schedule(
                                choices.drawDuration(100, 8_000), source.beginOutage(SimulatedMachine::losePower)));
            }
            default -> {
                runUntil(receiver, () -> findSource(sources).isPresent());
                findSource(sources)
                        .ifPresent(source -> getStorage(source)
                                .corruptByte(
                                        StateCopies.SNAPSHOT_DIRECTORY,
                                        choices.drawElement(listSnapshotFiles(source)),
                                        7));
            }
        }
    }

    /** Changes or drops a row that the digest covers. */
    private void falsifySnapshots(SimulatedReplica source) {
        List<EncodedRow> rows = source.getStateReader().scan(new byte[] {0x01}, new byte[] {0x30}, Integer.MAX_VALUE);
        byte[] value =
                choices.drawChance(0.5) ? null : choices.drawElement(rows).value();
        getStorage(source)
                .setWrongSnapshotRows(
                        List.of(new EncodedRow(choices.drawElement(rows).key(), value)));
        context.recordStep("probe.wrong_snapshot", source);
    }

    private void losePowerAtRandomWrite(SimulatedReplica receiver, int maxMutationCount) {
        getStorage(receiver).schedulePowerLoss(choices.drawInt(1, maxMutationCount));
        runUntil(receiver, () -> !receiver.getMachine().isRunning());
        receiver.beginOutage(SimulatedMachine::losePower).run();
    }

    private void checkArchive(SimulatedReplica receiver) {
        try {
            for (long height = 1; height <= receiver.getHistory().getCertifiedHeight(); height++) {
                receiver.getHistory().readBlock(height);
            }
        } catch (ApiException missing) {
            throw context.createFailure(receiver + " is ready, but " + missing.getMessage());
        }
    }

    private void addBlock() {
        var request = PutResourceRequest.newBuilder()
                .setName("transfer-" + organization.getCertifiedHeight())
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(1))
                .build();
        organization.callAndWait(service -> service.putResource(Identities.ADMIN, request), timeout);
    }

    /** Also returns once {@code receiver} is ready, since it may catch up without reaching {@code condition}. */
    private void runUntil(SimulatedReplica receiver, BooleanSupplier condition) {
        context.getSimulation()
                .tryRunUntil(
                        () -> condition.getAsBoolean() || receiver.getStatus().getReady(), timeout);
    }

    private static Optional<SimulatedReplica> findSource(List<SimulatedReplica> sources) {
        return sources.stream()
                .filter(source -> !listSnapshotFiles(source).isEmpty())
                .findFirst();
    }

    private static List<String> listIncomingFiles(SimulatedReplica replica) {
        return getStorage(replica).openDisk(StateCopies.INCOMING_DIRECTORY).listFiles();
    }

    private static List<String> listSnapshotFiles(SimulatedReplica replica) {
        return getStorage(replica).openDisk(StateCopies.SNAPSHOT_DIRECTORY).listFiles();
    }

    private static SimulatedStorage getStorage(SimulatedReplica replica) {
        return replica.getMachine().getStorage();
    }
}
