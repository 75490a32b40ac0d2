package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.testkit.simulation.Profile;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One block takes seconds on every replica of an organization, as the closing of a very large round does. */
class LongBlockTest extends AgentScenario {
    private static final int PLEDGE_COUNT = 15;
    private static final Duration STALL_DURATION = Duration.ofMillis(4_500);

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsThePledgesThatReachAStalledHomeInTime(boolean local) {
        call(home.findLeader(), putResource("plant"));
        SimulatedReplica replica = local ? home.findLeader() : getReplica(0);
        String resourceId = local ? "org-1:plant" : "org-2:plant";

        submitDuringStall(() -> stallExecution(home), replica, resourceId);

        assertCommitted(replica, resourceId);
    }

    @Test
    void acceptsThePledgesThatReachAHomeWhoseFollowersAreStalled() {
        SimulatedReplica leader = home.findLeader();

        submitDuringStall(
                () -> home.getReplicas().stream()
                        .filter(replica -> !replica.equals(leader))
                        .forEach(replica -> replica.getMachine().stallThreads("fold"::equals, STALL_DURATION)),
                getReplica(0),
                "org-2:plant");

        assertCommitted(getReplica(0), "org-2:plant");
    }

    /** The announcements have 1.5 MiB, and stand for the messages of a common deadline. */
    @Test
    void acceptsThePledgesThatReachAStalledHomeBehindOtherMessages() {
        submitDuringStall(
                () -> {
                    stallExecution(home);
                    SimulatedReplica leader = participant.findLeader();
                    for (int index = 0; index < 12_000; index++) {
                        var _ = send(leader, openRound("r%063d".formatted(index), 1, Duration.ofHours(1)));
                    }
                },
                getReplica(0),
                "org-2:plant");

        assertCommitted(getReplica(0), "org-2:plant");
    }

    /**
     * A very large checkpoint stalls the seal stage for that long. After 15 s of it, another owner reports the home as
     * unreachable and refuses new pledges, so its pledges are sent earlier.
     */
    @ParameterizedTest
    @CsvSource({"false, 12", "true, 18"})
    void acceptsThePledgesThatReachABusyHomeLateInAStallOf25Seconds(boolean local, int delaySeconds) {
        call(home.findLeader(), putResource("plant"));
        openRound(Duration.ofSeconds(delaySeconds + 4));
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedReplica leader = home.findLeader();
        home.getMachines().forEach(machine -> machine.stallThreads("seal"::equals, Duration.ofSeconds(25)));
        for (int index = 0; index < 20 * delaySeconds; index++) {
            var _ = send(leader, putResource("filler-" + index));
            simulation.runFor(Duration.ofMillis(50));
        }

        SimulatedReplica replica = local ? leader : getReplica(0);
        String resourceId = local ? "org-1:plant" : "org-2:plant";
        submitPledges(replica, resourceId);
        simulation.runFor(Duration.ofSeconds(18 - delaySeconds));

        assertCommitted(replica, resourceId);
    }

    @Test
    void graceDoesNotElapseWhileItsRequestIsStalled() {
        call(home.findLeader(), putResource("plant"));
        openRound(Duration.ofSeconds(5));
        long deadlineMillis = readRound().getTerms().getDeadlineMillis();
        call(home.findLeader(), submit(ROUND_ID, "firm", "org-1:plant"));
        submit(ROUND_ID, "shared", createTerms("plant", 1).setEscrow(Escrow.ESCROW_SHARED));
        simulation.runFor(Duration.ofMillis(deadlineMillis - 100 - simulation.getWallMillis()));

        SimulatedReplica leader = home.findLeader();
        stallExecution(home);
        for (int index = 0; index < 50; index++) {
            var _ = send(leader, putResource("filler-" + index));
            simulation.runFor(Duration.ofMillis(100));
        }
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listEffectIds()).containsExactly("org-2:shared");
    }

    /** Passes while the fault exists: an owner sends no offer while it applies a very large outcome in one block. */
    @Test
    @Tag("known-issue")
    void refusesThePledgesOfAStalledOwnerAsLate() {
        submitDuringStall(() -> stallExecution(participant), getReplica(0), "org-2:plant");

        assertRefused(getReplica(0), submit("p0"), ErrorCode.ERROR_CODE_DEADLINE_PASSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesAnEffectIfAStallOutlastsItsWindow(boolean isPipelineFull) {
        long deadlineMillis = simulation.getWallMillis() + 5_000;
        RoundTerms.Builder terms = RoundTerms.newBuilder().setTargetKw(1).setDeadlineMillis(deadlineMillis);
        terms.getWindowBuilder().setStartMillis(deadlineMillis + 1_000).setEndMillis(deadlineMillis + 7_000);
        var request =
                OpenRoundRequest.newBuilder().setName("round").setTerms(terms).build();
        call(home.findLeader(), putResource("plant"));
        call(home.findLeader(), service -> service.openRound(ADMIN, request));
        simulation.runFor(Duration.ofSeconds(1));
        call(home.findLeader(), submit(ROUND_ID, "firm", "org-1:plant"));
        call(getReplica(0), submit("firm"));
        simulation.runFor(Duration.ofMillis(deadlineMillis - 1_000 - simulation.getWallMillis()));

        SimulatedReplica leader = participant.findLeader();
        participant.getMachines().forEach(machine -> machine.stallThreads("fold"::equals, Duration.ofSeconds(9)));
        for (int index = 0; isPipelineFull && index < 8; index++) {
            var _ = send(leader, putResource("filler-" + index));
            simulation.runFor(Duration.ofMillis(100));
        }
        simulation.runFor(Duration.ofSeconds(15));

        var feed = readFeed(ADMIN, "");
        assertThat(feed.getEffectsList()).singleElement().matches(effect -> !effect.getLate());
        assertThat(feed.getNoticesList())
                .singleElement()
                .matches(notice -> notice.getReason() == NoticeReason.NOTICE_REASON_DECLINED && notice.getIssued());
        assertThat(readRound().getRemainingKw()).isEqualTo(1);
    }

    /** The round's deadline is 1 s after the last pledge, and 2 s before the stall ends. */
    private void submitDuringStall(Runnable beginStall, SimulatedReplica replica, String resourceId) {
        openRound(Duration.ofMillis(4_500));
        simulation.runFor(Duration.ofSeconds(2));
        beginStall.run();
        submitPledges(replica, resourceId);
    }

    private void submitPledges(SimulatedReplica replica, String resourceId) {
        for (int index = 0; index < PLEDGE_COUNT; index++) {
            var _ = send(replica, submit(ROUND_ID, "p" + index, resourceId));
            simulation.runFor(Duration.ofMillis(100));
        }
        simulation.runFor(Duration.ofSeconds(10));
    }

    private void assertCommitted(SimulatedReplica replica, String resourceId) {
        for (int index = 0; index < PLEDGE_COUNT; index++) {
            assertThat(call(replica, submit(ROUND_ID, "p" + index, resourceId)).getStatus())
                    .isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        }
        assertThat(readRound().getCommittedKw()).isEqualTo(PLEDGE_COUNT);
    }

    private static void stallExecution(SimulatedOrganization organization) {
        organization.getMachines().forEach(machine -> machine.stallThreads("fold"::equals, STALL_DURATION));
    }
}
