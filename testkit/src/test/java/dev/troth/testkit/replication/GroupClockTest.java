package dev.troth.testkit.replication;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupClockTest {
    @ParameterizedTest(name = "{0} replicas, {1} dead, step of {2} hours")
    @CsvSource({"3,0,5", "3,0,-5", "3,1,5", "3,1,-5", "4,0,5", "4,1,-5", "5,0,-5", "5,2,5"})
    void ignoresAStepOfOneClock(int size, int deadCount, int stepHours) {
        var group = startIdleGroup(size);
        List<TestReplica> running = group.getMembers().subList(deadCount, size);
        group.getMembers()
                .subList(0, deadCount)
                .forEach(dead -> dead.getMachine().losePower());
        group.runFor(ofSeconds(15));
        TestReplica stepped = running.getFirst();

        stepped.getMachine().setClockOffset(ofHours(stepHours));

        assertTimeFollows(group, running, Duration.ZERO);
        assertThat(running)
                .filteredOn(replica -> replica.getClock().isOutlier())
                .containsExactly(stepped);
        assertThat(stepped.getClock().getSkewMillis())
                .isCloseTo(ofHours(stepHours).toMillis(), within(5L));
    }

    @Test
    void takesTheTimeFromTheOnlyOtherReplicaAfterStartingWithAWrongClock() {
        var group = startIdleGroup(3);
        List<TestReplica> running = group.getMembers().subList(1, 3);
        group.getMembers().getFirst().getMachine().losePower();
        running.getFirst().getMachine().crash();
        running.getFirst().getMachine().setClockOffset(ofHours(5));
        running.getFirst().start();
        group.runFor(ofMillis(200));
        assertTimeFollows(group, running, Duration.ZERO);
    }

    @Test
    void reportsNoTimeWhenTwoStartingReplicasDisagree() {
        var group = startIdleGroup(3);
        List<TestReplica> running = group.getMembers().subList(1, 3);
        group.getMembers().forEach(member -> member.getMachine().losePower());
        running.getFirst().getMachine().setClockOffset(ofHours(5));
        running.forEach(TestReplica::start);
        group.runFor(ofSeconds(3));
        assertThat(running)
                .allMatch(replica -> replica.getClock().getTimeMillis().isEmpty());

        group.getMembers().getFirst().start();
        group.runFor(ofMillis(300));
        assertTimeFollows(group, group.getMembers(), Duration.ZERO);
    }

    @ParameterizedTest(name = "step of {0} hours")
    @ValueSource(ints = {5, -5})
    void ignoresTwoClocksThatAreWrongOneAfterTheOther(int stepHours) {
        var group = startIdleGroup(3);
        TestReplica corrected = group.getMembers().getFirst();
        List<TestReplica> running = group.getMembers().subList(1, 3);
        corrected.getMachine().setClockOffset(ofHours(stepHours));
        group.runFor(ofSeconds(2));
        // The others keep their last sample of its wrong clock.
        corrected.getMachine().setClockOffset(Duration.ZERO);
        corrected.getMachine().losePower();
        group.runFor(ofSeconds(5));

        running.getFirst().getMachine().setClockOffset(ofHours(stepHours));

        assertTimeFollows(group, running, Duration.ZERO);
    }

    @ParameterizedTest(name = "{0} replicas, steps of {1} and {2} hours")
    @CsvSource({"3, 1, -3", "3, -1, 3", "4, 1, -3", "5, 1, -3"})
    void ignoresTwoClocksThatStepInOppositeDirections(int size, int firstStepHours, int secondStepHours) {
        var group = startIdleGroup(size);
        group.runFor(ofSeconds(2));

        group.getMembers().get(0).getMachine().setClockOffset(ofHours(firstStepHours));
        group.getMembers().get(1).getMachine().setClockOffset(ofHours(secondStepHours));

        assertTimeFollows(group, group.getMembers(), Duration.ZERO);
        group.getMembers().getLast().getMachine().losePower();
        assertTimeFollows(group, group.getMembers().subList(0, size - 1), Duration.ZERO);
    }

    @Test
    void followsAStepOfAMajority() {
        var group = startIdleGroup(3);
        group.getMembers().subList(0, 2).forEach(member -> member.getMachine().setClockOffset(ofHours(1)));
        group.runFor(ofSeconds(2));
        assertTimeFollows(group, group.getMembers(), ofHours(1));
    }

    private static SimulatedGroup startIdleGroup(int size) {
        var group = SimulatedGroup.start(size, size);
        group.setProposing(false);
        return group;
    }

    private static void assertTimeFollows(SimulatedGroup group, List<TestReplica> replicas, Duration expectedOffset) {
        for (int step = 0; step < 400; step++) {
            long expectedMillis = group.getSimulation().getWallMillis() + expectedOffset.toMillis();
            for (TestReplica replica : replicas) {
                assertThat(replica.getClock().getTimeMillis().orElseThrow()).isCloseTo(expectedMillis, within(25L));
            }
            group.runFor(ofMillis(37));
        }
    }
}
