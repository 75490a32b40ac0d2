package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundStatus;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home's leader whose one link, to its group and to its peers, has 256 kbit/s. */
class NarrowLeaderLinkTest extends TwoOrganizationScenario {
    private static final int PLEDGE_COUNT = 4_000;
    private static final int BITS_PER_SECOND = 256_000;

    NarrowLeaderLinkTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 130, 370, 820, 1520, 3650})
    void healthyReplicasTakeOverBeforeTheDeadline(int startDelayMillis) {
        simulation.runFor(ofMillis(startDelayMillis));
        SimulatedReplica leader = home.findLeader();
        long term = leader.getStatus().getTerm();
        simulation.getNetwork().limitBandwidth(List.of(leader.getMachine()), BITS_PER_SECOND);

        submitPledges(5);
        simulation.runFor(ofSeconds(90));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
        assertThat(home.findLeader()).isNotEqualTo(leader);
        assertThat(home.findLeader().getStatus().getTerm()).isLessThanOrEqualTo(term + 2);
    }

    @Test
    void healthyReplicasTakeOverWhileALargeBlockFillsTheUplink() {
        SimulatedReplica leader = participant.findLeader();
        SimulatedReplica follower = findFollower();
        simulation.getNetwork().limitBandwidth(List.of(leader.getMachine()), BITS_PER_SECOND);
        var _ = send(leader, putResource("large", createLargeTerms().toBuilder()));
        simulation.runFor(ofMillis(100));

        assertThat(call(follower, putResource("small")).getId()).isEqualTo("org-2:small");

        assertThat(participant.findLeader()).isNotEqualTo(leader);
    }

    @Test
    void healthyReplicasTakeOverFromASuccessorAfterItsFirstMinute() {
        Runnable restart = home.findLeader().beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(2));
        restart.run();

        healthyReplicasTakeOverBeforeTheDeadline(60_000);
    }

    @Test
    void groupWhoseLinksAreAllNarrowStillLogsThePledges() {
        limitEachLink(home, BITS_PER_SECOND);

        submitPledges(200);
        simulation.runFor(ofSeconds(280));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 130, 370, 820, 1520, 3650})
    void groupWithEqualAndSufficientLinksMeetsTheDeadline(int startDelayMillis) {
        simulation.runFor(ofMillis(startDelayMillis));
        long term = home.findLeader().getStatus().getTerm();
        limitEachLink(home, 4_000_000);

        submitPledges(5);
        simulation.runFor(ofSeconds(30));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
        assertThat(home.findLeader().getStatus().getTerm()).isLessThanOrEqualTo(term + 2);
    }

    @Test
    void groupWithEqualLinksChangesItsLeaderOnceForLargeBlocks() {
        long term = participant.findLeader().getStatus().getTerm();
        limitEachLink(participant, 1_000_000);

        for (int index = 0; index < 4; index++) {
            var _ = send(participant.findLeader(), putResource("large-" + index, createLargeTerms().toBuilder()));
            simulation.runFor(ofSeconds(10));
        }

        assertThat(participant.findLeader().getStatus().getTerm()).isLessThanOrEqualTo(term + 2);
    }

    /** Passes while the fault exists: the leader discards a transfer that no successor can finish sooner. */
    @Test
    @Tag("known-issue")
    void replacesTheLeaderOfAGroupWithEqualLinks() {
        SimulatedReplica leader = participant.findLeader();
        long term = leader.getStatus().getTerm();
        limitEachLink(participant, 1_000_000);
        simulation.runFor(ofSeconds(70));
        assertThat(leader.getStatus().getTerm()).isEqualTo(term);

        var _ = send(leader, putResource("large", createLargeTerms().toBuilder()));
        simulation.runFor(ofSeconds(10));

        assertThat(leader.getStatus().getTerm()).isGreaterThan(term);
    }

    @Test
    void routeThatFailedWhileCongestedCausesNoHandover() {
        long term = home.findLeader().getStatus().getTerm();
        SimulatedReplica nearFollower = congestPeerLinkBesideADistantFollower();
        simulation.getNetwork().isolate(participant.getMachines());
        simulation.runFor(ofSeconds(10));

        var _ = nearFollower.beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(5));

        assertThat(home.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    @Test
    void keepsLeadingForAPeersNarrowLinkIfTheNearFollowerStops() {
        long term = home.findLeader().getStatus().getTerm();
        SimulatedReplica nearFollower = congestPeerLinkBesideADistantFollower();
        assertThat(home.findLeader().getStatus().getTerm()).isEqualTo(term);

        var _ = nearFollower.beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(5));

        assertThat(home.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    @Test
    void keepsLeadingForAPeersNarrowLinkIfTheNearFollowerBecomesDistant() {
        long term = home.findLeader().getStatus().getTerm();
        SimulatedReplica nearFollower = congestPeerLinkBesideADistantFollower();

        simulation.getNetwork().setExtraRoundTrip(nearFollower.getMachine(), ofMillis(20));
        simulation.runFor(ofSeconds(5));

        assertThat(home.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    /** Returns the home's other follower, without which the round trip to a majority rises to 30 ms. */
    private SimulatedReplica congestPeerLinkBesideADistantFollower() {
        SimulatedReplica leader = home.findLeader();
        List<SimulatedReplica> followers = home.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        simulation.getNetwork().setExtraRoundTrip(followers.getLast().getMachine(), ofMillis(30));
        // A successor does not hand over in its first minute.
        simulation.runFor(ofSeconds(70));
        simulation.getNetwork().limitBandwidth(participant.getMachines(), BITS_PER_SECOND);
        submitPledges(200);
        simulation.runFor(ofSeconds(3));
        return followers.getFirst();
    }

    private void limitEachLink(SimulatedOrganization organization, int bitsPerSecond) {
        organization
                .getMachines()
                .forEach(machine -> simulation.getNetwork().limitBandwidth(List.of(machine), bitsPerSecond));
    }

    /** Opens a round that needs all the pledges. */
    private void submitPledges(int secondsBeforeDeadline) {
        call(home.findLeader(), openRound("round", PLEDGE_COUNT, ofSeconds(secondsBeforeDeadline + 1L)));
        call(getReplica(0), putResource("plant", ResourceTerms.newBuilder().setCapacityKw(PLEDGE_COUNT), 1));
        simulation.runFor(ofSeconds(1));
        for (int index = 0; index < PLEDGE_COUNT; index++) {
            var _ = send(getReplica(0), submit("pledge-%050d".formatted(index)));
        }
    }
}
