package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.testkit.simulation.Profile;
import java.time.Duration;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A common deadline passes while the home's state store is behind. */
class SlowStoreTest {
    @Nested
    class Version5 extends SlowStoreScenario {
        @Override
        Rules getRules() {
            return Rules.VERSION_5;
        }

        @Test
        void throttlesATimerBacklogWhileTheStoreIsBehind() {
            int roundCount = 6_000;
            long deadlineMillis = openRoundsAndStallStore(roundCount, Duration.ofSeconds(4));

            simulation.runFor(Duration.ofMillis(deadlineMillis + 500 - simulation.getWallMillis()));
            assertThat(monitor.getUnsettledRoundIds().size()).isBetween(roundCount / 2, roundCount - 1_500);

            simulation.runFor(Duration.ofSeconds(1));
            assertThat(monitor.getUnsettledRoundIds()).isEmpty();
        }

        /** Passes while the fault exists: a saturated store delays the outcomes of a common deadline. */
        @Test
        @Tag("known-issue")
        void leavesRoundsOfACommonDeadlineUndecidedWhileTheStoreIsBehind() {
            long deadlineMillis = openRoundsAndStallStore(20_000, Duration.ofSeconds(20));

            simulation.runFor(Duration.ofMillis(deadlineMillis + 3_000 - simulation.getWallMillis()));

            // Expected failure: these rounds await nothing, so all should have settled.
            assertThat(monitor.getUnsettledRoundIds().size()).isBetween(5_000, 19_999);
        }
    }

    @Nested
    class Newest extends SlowStoreScenario {
        @Override
        Rules getRules() {
            return Rules.NEWEST;
        }

        @Test
        void decidesEveryRoundAtOnce() {
            long deadlineMillis = openRoundsAndStallStore(20_000, Duration.ofSeconds(20));

            simulation.runFor(Duration.ofMillis(deadlineMillis + 250 - simulation.getWallMillis()));

            assertThat(monitor.getUnsettledRoundIds()).isEmpty();
        }
    }

    abstract static class SlowStoreScenario extends AgentScenario {
        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }

        /** Returns the rounds' common deadline, which is 3 s after the stall begins. */
        long openRoundsAndStallStore(int roundCount, Duration stallDuration) {
            SimulatedReplica leader = home.findLeader();
            long deadlineMillis = simulation.getWallMillis() + 10_000;
            RoundTerms.Builder terms = RoundTerms.newBuilder()
                    .setTargetKw(1)
                    .setDeadlineMillis(deadlineMillis)
                    .addAudience("org-1");
            terms.getWindowBuilder().setStartMillis(deadlineMillis).setEndMillis(deadlineMillis + 60_000);
            for (int index = 0; index < roundCount; index++) {
                var request = OpenRoundRequest.newBuilder()
                        .setName("r" + index)
                        .setTerms(terms)
                        .build();
                var _ = send(leader, service -> service.openRound(ADMIN, request));
            }
            simulation.runFor(Duration.ofSeconds(7));
            home.getMachines().forEach(machine -> machine.stallThreads("checkpoint"::equals, stallDuration));
            call(leader, putResource("checkpointed"));
            return deadlineMillis;
        }
    }
}
