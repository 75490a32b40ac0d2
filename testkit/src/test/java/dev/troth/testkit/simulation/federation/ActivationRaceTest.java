package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The members confirm a rules version while a block that is not yet certified adds a replica that has not confirmed it. */
class ActivationRaceTest {
    private static final Duration LATENCY = Duration.ofMillis(10);
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
    private static final long MAX_DELAY_MILLIS = 4_096;

    /** A bisection finds the last millisecond at which the change still precedes the activation. */
    @Test
    void activationWaitsForAMemberThatAnUncertifiedBlockAdds() {
        long earlyMillis = 0;
        long lateMillis = MAX_DELAY_MILLIS;
        assertThat(new Upgrade().addMemberAfter(earlyMillis)).isFalse();
        assertThat(new Upgrade().addMemberAfter(lateMillis)).isTrue();

        while (lateMillis - earlyMillis > 1) {
            long delayMillis = (earlyMillis + lateMillis) / 2;
            if (new Upgrade().addMemberAfter(delayMillis)) {
                lateMillis = delayMillis;
            } else {
                earlyMillis = delayMillis;
            }
        }
    }

    /** The home's replicas have the new release, and the last one is about to start. */
    private static final class Upgrade extends TwoOrganizationScenario {
        private int activationMemberCount;

        Upgrade() {
            startFederation();
            simulation.getNetwork().setLatency(LATENCY, LATENCY);
            monitor.addBlockListener(block -> {
                if (block.output().events().list().stream()
                        .anyMatch(event -> event.getOrganization().hasRulesActivated() && event.getHeight() > 1)) {
                    activationMemberCount = block.sealed().getSigningKeySet().getMembersCount();
                }
            });
            for (SimulatedReplica replica : home.getReplicas()) {
                waitUntilReady(home);
                Runnable restart = replica.beginOutage(SimulatedMachine::crash);
                replica.setMaxRules(Rules.NEWEST);
                simulation.runFor(Duration.ofSeconds(2));
                context.schedule(RESTART_DELAY, restart);
            }
        }

        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }

        @Override
        Rules getRules() {
            return Rules.VERSION_4;
        }

        /** Three of the four can change the key set while the last one starts. */
        @Override
        int getHomeReplicaCount() {
            return 4;
        }

        /** The added replica never starts, so it confirms nothing. Returns whether the rules were activated. */
        boolean addMemberAfter(long delayMillis) {
            simulation.runFor(Duration.ofMillis(delayMillis));
            Member added = home.createNextMember();
            KeySet next =
                    home.getKeySet().toBuilder().setEpoch(1).addMembers(added).build();
            CompletableFuture<KeySet> change = send(home.findLeader(), service -> service.changeKeySet(ADMIN, next));
            await(change);
            simulation.runFor(Duration.ofSeconds(2));

            assertThat(activationMemberCount).as("delayMillis=%d", delayMillis).isIn(0, 4);
            return activationMemberCount > 0;
        }
    }
}
