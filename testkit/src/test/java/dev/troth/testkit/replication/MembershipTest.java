package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void toleratesTwoFailuresAfterGrowingFromThreeToFive() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> members = new ArrayList<>(group.getMembers());
        members.addAll(List.of(group.startReplica(), group.startReplica()));
        group.changeMembersAndWait(members);

        members.subList(0, 2).forEach(member -> member.getMachine().losePower());
        group.waitUntilCommitting(members.subList(2, 5));
    }

    @Test
    void toleratesAnotherFailureAfterReplacingADeadMember() {
        var group = SimulatedGroup.start(2, 3);
        TestReplica dead = group.getFollowers().getFirst();
        dead.getMachine().losePower();
        List<TestReplica> members = group.getMembersExcept(dead);
        members.add(group.startReplica());
        group.changeMembersAndWait(members);

        members.getFirst().getMachine().losePower();
        group.waitUntilCommitting(members.subList(1, 3));
    }

    @Test
    void keepsAFormerMemberUntilAMajorityOfTheOthersHasArchivedItsBlocks() {
        var group = SimulatedGroup.start(1, 3);
        TestReplica leader = group.getLeader();
        TestReplica lagging = group.getFollowers().getFirst();
        TestReplica replaced = group.getFollowers().getLast();
        TestReplica added = group.startReplica();
        lagging.setArchiving(false);
        added.setArchiving(false);
        group.runFor(ofSeconds(3));

        group.changeMembersAndWait(List.of(leader, lagging, added));

        assertThat(leader.getStatus().voterIds()).contains(replaced.getId());

        // The lagging replica archives what the logs have dropped, and nothing after the removal.
        long archivedHeight = lagging.getArchivedHeight();
        lagging.setArchiving(true);
        group.waitUntil("it archives", () -> lagging.getArchivedHeight() > archivedHeight);
        lagging.setArchiving(false);
        group.runFor(ofSeconds(3));

        assertThat(leader.getStatus().voterIds()).doesNotContain(replaced.getId());
        assertThat(leader.getMesh().getMemberDirectory().getUnrevokedFormerIds())
                .containsExactly(replaced.getId());

        added.setArchiving(true);
        group.waitUntil(
                "it is revoked",
                () -> leader.getMesh()
                        .getMemberDirectory()
                        .getUnrevokedFormerIds()
                        .isEmpty());
    }

    @Test
    void replacesEveryMemberOfEpochZeroAndRestartsWithoutThem() {
        var group = SimulatedGroup.start(3, 3);
        List<TestReplica> members = List.of(group.startReplica(), group.startReplica(), group.startReplica());
        group.changeMembersAndWait(members);

        group.getReplicas().forEach(replica -> replica.getMachine().losePower());
        members.getFirst().eraseDisk();
        members.forEach(TestReplica::start);
        group.waitUntilCommitting(members);
    }

    @Test
    void admitsAMemberThatNeverSawTheEpochOfTheCurrentVoters() {
        var group = SimulatedGroup.start(7, 3);
        List<TestReplica> second = List.of(group.startReplica(), group.startReplica(), group.startReplica());
        group.changeMembersAndWait(second);
        List<TestReplica> third = List.of(second.getFirst(), group.addReplica(), group.addReplica());
        group.changeMembers(third, group.getLeader());
        group.runFor(ofSeconds(2));

        third.subList(1, 3).forEach(TestReplica::start);
        group.waitUntilCommitting(third);
    }

    @Test
    void shrinksFromFiveToThreeWithoutItsLeader() {
        var group = SimulatedGroup.start(4, 5);
        TestReplica formerLeader = group.getLeader();
        List<TestReplica> members = group.getFollowers().subList(0, 3);
        group.changeMembersAndWait(members);
        assertThat(formerLeader.getStatus().waitReason()).contains("key epoch 1 does not list");

        group.isolate(members.get(0), members.get(1));
        group.waitUntilCommitting(members.subList(0, 2));
    }

    @Test
    void ignoresAKeySetOfAnEarlierEpoch() {
        var group = SimulatedGroup.start(5, 3);
        List<TestReplica> members = group.getFollowers();
        members.add(group.startReplica());
        group.changeMembersAndWait(members);

        members.forEach(member -> member.getLog().setKeySet(group.getInitialKeySet()));
        group.runFor(ofSeconds(3));

        group.isolate(members.get(1), members.get(2));
        group.waitUntilCommitting(members.subList(1, 3));
    }

    @Test
    void keepsItsVotersWhileTheNewMembersAreDown() {
        var group = SimulatedGroup.start(6, 3);
        List<TestReplica> original = group.getMembers();
        List<TestReplica> members = new ArrayList<>(original);
        members.addAll(List.of(group.addReplica(), group.addReplica()));
        group.changeMembers(members, group.getLeader());
        group.runFor(ofSeconds(3));

        original.getFirst().getMachine().losePower();
        group.waitUntilCommitting(original.subList(1, 3));
    }
}
