package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ParticipationRow;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas that start from a checkpoint between a large round's outcome and the end of its holds. */
class DeferredHoldRecoveryTest extends ArchiveDamageScenario {
    private static final int PLEDGE_COUNT = 300;
    private static final GetResourceRequest HISTORY =
            GetResourceRequest.newBuilder().setName("plant").setHistory(true).build();

    private boolean hasDeferredHolds;

    @Override
    Rules getRules() {
        return Rules.VERSION_6;
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return candidates.subList(0, 1);
    }

    /** A new leader's first block is a checkpoint. */
    @BeforeEach
    void storeCheckpointAfterTheOutcome() {
        appendBlocks(30);
        monitor.addBlockListener(
                block -> hasDeferredHolds |= block.output().effects().size() == PLEDGE_COUNT);
        openRound(ofSeconds(5));
        simulation.runFor(ofSeconds(1));
        IntStream.range(0, PLEDGE_COUNT)
                .mapToObj(index -> send(getReplica(0), submit("p" + index)))
                .toList()
                .forEach(this::await);
        simulation.runUntil("the effects are issued", () -> hasDeferredHolds, ofSeconds(10));
        assertRefused(getReplica(0), service -> service.getResource(ADMIN, HISTORY), ErrorCode.ERROR_CODE_OVERLOADED);
        participant.findLeader().beginOutage(SimulatedMachine::crash).run();
        simulation.runUntil(
                "every replica has stored the checkpoint",
                () -> participant.getReplicas().stream().allMatch(DeferredHoldRecoveryTest::storesDeferredHolds),
                ofSeconds(2));
    }

    @Test
    void endsEachHoldOnceAfterEveryReplicaHasRestarted() {
        participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList()
                .forEach(Runnable::run);

        checkEveryReplica();
    }

    @Test
    void endsEachHoldOnceAfterAStateTransfer() {
        // The next checkpoint certifies the digest of this one.
        simulation.runFor(ofMillis(2_100));
        appendBlocks(1);
        simulation.runFor(ofMillis(200));
        SimulatedReplica receiver = findFollower();
        AtomicBoolean installedDeferredHolds = new AtomicBoolean();
        receiver.setInstallationListener(() -> installedDeferredHolds.set(storesDeferredHolds(receiver)));
        Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
        receiver.getMachine().getStorage().erase();
        restart.run();

        checkEveryReplica();
        assertThat(installedDeferredHolds).isTrue();
    }

    private static boolean storesDeferredHolds(SimulatedReplica replica) {
        ParticipationRow row =
                Table.LIVE_PARTICIPATION.findRow(replica.getStateReader(), ParticipationRow.parser(), ROUND_ID);
        return row != null && row.getHoldsDeferredAtMillis() != 0;
    }

    private void checkEveryReplica() {
        waitUntilReady(participant);
        appendCheckpoint();
        var view = GetResourceRequest.newBuilder().setName("plant").build();
        var feed = ListEffectsRequest.newBuilder().setLimit(1_000).build();
        for (SimulatedReplica replica : participant.getReplicas()) {
            EscrowInterval interval =
                    call(replica, service -> service.getResource(ADMIN, view)).getEscrow(0);
            assertThat(interval.getCommittedKw()).isEqualTo(PLEDGE_COUNT);
            assertThat(interval.getFreeKw()).isEqualTo(1_000 - PLEDGE_COUNT);
            assertThat(call(replica, service -> service.listEffects(ADMIN, feed))
                            .getEffectsCount())
                    .isEqualTo(PLEDGE_COUNT);
            assertThat(call(replica, service -> service.getResource(ADMIN, HISTORY))
                            .getHistoryCount())
                    .isEqualTo(PLEDGE_COUNT);
            StateDigestCheck.checkStore(context, replica);
        }
    }
}
