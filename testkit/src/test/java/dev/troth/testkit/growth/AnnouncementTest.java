package dev.troth.testkit.growth;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Which announcements wait for the batching interval, in virtual time with round trips of 40 to 50 ms. The system
 * property {@code troth.organizations} sets another size; 60 gives the journal's figures.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AnnouncementTest {
    /** The batching interval is then 185 ms. */
    private static final int ORGANIZATION_COUNT = Integer.getInteger("troth.organizations", 24);

    private static final Duration SHORT = Duration.ofSeconds(20);
    private static final Duration LONG = Duration.ofHours(1);

    private final Simulation simulation = new Simulation(1, Profile.PRODUCTION);
    private final GrowthFederation federation = new GrowthFederation(simulation, ORGANIZATION_COUNT);
    private int roundCount;

    @BeforeAll
    void createResources() {
        var request = PutResourceRequest.newBuilder()
                .setName("plant")
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(1_000))
                .build();
        for (int index = 0; index < ORGANIZATION_COUNT; index++) {
            federation.call(index, service -> service.putResource(ADMIN, request), _ -> {});
        }
        federation.runUntilAnswered();
        simulation.runFor(Duration.ofSeconds(1));
    }

    @BeforeEach
    void refillRateLimit() {
        setRemoteLatency(Duration.ofMillis(20));
        simulation.runFor(Duration.ofSeconds(10));
    }

    @Test
    void onlyShortRoundsWithinTheRateLimitAreAnnouncedAtOnce() {
        // The simulation delays some frames fivefold, and those too must arrive before the count.
        setRemoteLatency(Duration.ofMillis(5));

        assertThat(countListingOrganizations(LONG)).isLessThan(ORGANIZATION_COUNT * 3 / 4);
        assertThat(countListingOrganizations(SHORT)).isEqualTo(ORGANIZATION_COUNT);
        assertThat(countListingOrganizations(SHORT)).isEqualTo(ORGANIZATION_COUNT);
        assertThat(countListingOrganizations(SHORT)).isLessThan(ORGANIZATION_COUNT * 3 / 4);
    }

    @Test
    void aBatchedAnnouncementWaitsForAnotherInputToStartABlock() {
        setRemoteLatency(Duration.ofMillis(1));
        List<Long> heights = federation.getHeights();

        // Only the home: a receiver defers for 92 ms.
        assertThat(countListingOrganizations(LONG)).isOne();
        simulation.runFor(Duration.ofMillis(300));

        List<Long> laterHeights = federation.getHeights();
        assertThat(IntStream.range(0, ORGANIZATION_COUNT)
                        .map(index -> (int) (laterHeights.get(index) - heights.get(index))))
                .containsOnly(1);
    }

    @Test
    void readOfAnUnknownRoundEndsTheDeferralOfItsAnnouncement() {
        setRemoteLatency(Duration.ofMillis(1));
        String roundId = openRound(LONG);
        // The announcement now waits at about half of the receivers.
        simulation.runFor(Duration.ofMillis(100));
        long startNanos = simulation.getElapsedNanos();
        LongSummaryStatistics millis = new LongSummaryStatistics();
        var request = GetRoundRequest.newBuilder().setRoundId(roundId).build();

        for (int index = 1; index < ORGANIZATION_COUNT; index++) {
            federation.call(
                    index, service -> service.getRound(ADMIN, request), _ -> millis.accept(getMillisSince(startNanos)));
        }
        federation.runUntilAnswered();

        System.out.println("read, deferred: " + millis);
        assertThat(millis.getAverage()).isLessThan(20);
    }

    @Test
    void pledgeToAnUnknownRoundFetchesItsAnnouncement() {
        assertThat(measureMillis("pledge, long", LONG, this::submitPledge).getAverage())
                .isLessThan(130);
        assertThat(measureMillis("pledge, short", SHORT, this::submitPledge).getAverage())
                .isLessThan(110);
    }

    @Test
    void readOfAnUnknownRoundFetchesItsAnnouncement() {
        LongSummaryStatistics millis = measureMillis("read, long", LONG, (trial, onReply) -> {
            var request =
                    GetRoundRequest.newBuilder().setRoundId(trial.roundId()).build();
            federation.call(trial.organizationIndex(), service -> service.getRound(ADMIN, request), _ -> onReply.run());
        });

        assertThat(millis.getAverage()).isLessThan(75);
    }

    @Test
    void agentThatFollowsTheRoundFeedPledgesToAShortRoundAtOnce() {
        simulation.runFor(Duration.ofSeconds(1));
        var request = ListRoundUpdatesRequest.newBuilder()
                .setAfter("now")
                .setKind(RoundUpdateKind.ROUND_UPDATE_KIND_OPENING)
                .setWaitMillis(10_000)
                .build();
        LongSummaryStatistics millis = new LongSummaryStatistics();
        long startNanos = simulation.getElapsedNanos() + Duration.ofMillis(100).toNanos();
        IntStream.range(1, ORGANIZATION_COUNT)
                .forEach(index -> federation.call(
                        index,
                        service -> service.listRoundUpdates(ADMIN, request),
                        page -> submitPledge(
                                new Trial(page.getUpdates(0).getId(), index),
                                () -> millis.accept(getMillisSince(startNanos)))));
        simulation.runFor(Duration.ofMillis(100));

        openRound(SHORT);
        federation.runUntilAnswered();

        System.out.println("feed and pledge, short: " + millis);
        assertThat(millis.getCount()).isEqualTo(ORGANIZATION_COUNT - 1);
        assertThat(millis.getAverage()).isLessThan(110);
    }

    private void setRemoteLatency(Duration latency) {
        simulation.getNetwork().setLatency(Duration.ofMillis(1).dividedBy(4), latency);
    }

    private long getMillisSince(long startNanos) {
        return Duration.ofNanos(simulation.getElapsedNanos() - startNanos).toMillis();
    }

    private record Trial(String roundId, int organizationIndex) {}

    /** Returns how many organizations list a new round 60 ms after its home has certified it. */
    private int countListingOrganizations(Duration lifetime) {
        String roundId = openRound(lifetime);
        simulation.runFor(Duration.ofMillis(60));
        List<Boolean> isListed = new ArrayList<>();
        for (int index = 0; index < ORGANIZATION_COUNT; index++) {
            federation.call(
                    index,
                    service -> service.listRounds(ADMIN, ListRoundsRequest.getDefaultInstance()),
                    page -> isListed.add(page.getRoundsList().stream()
                            .anyMatch(round -> round.getId().equals(roundId))));
        }
        federation.runUntilAnswered();
        return (int) isListed.stream().filter(listed -> listed).count();
    }

    /** Opens a round, and times {@code action} at every other organization from the request to open it. */
    private LongSummaryStatistics measureMillis(String label, Duration lifetime, BiConsumer<Trial, Runnable> action) {
        simulation.runFor(Duration.ofSeconds(1));
        long startNanos = simulation.getElapsedNanos();
        String roundId = openRound(lifetime);
        LongSummaryStatistics millis = new LongSummaryStatistics();
        for (int index = 1; index < ORGANIZATION_COUNT; index++) {
            action.accept(new Trial(roundId, index), () -> millis.accept(getMillisSince(startNanos)));
        }
        simulation.runUntil("every action ends", () -> millis.getCount() == ORGANIZATION_COUNT - 1, SHORT);
        System.out.println(label + ": " + millis);
        return millis;
    }

    private void submitPledge(Trial trial, Runnable onAccepted) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(trial.roundId())
                .setName("pledge-" + roundCount)
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(federation.getOrganizationIds().get(trial.organizationIndex()) + ":plant")
                        .setKw(1))
                .build();
        federation.call(trial.organizationIndex(), service -> service.submitPledge(ADMIN, request), pledge -> {
            assertThat(pledge.getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
            onAccepted.run();
        });
    }

    private String openRound(Duration lifetime) {
        long deadlineMillis = simulation.getWallMillis() + lifetime.toMillis();
        var request = OpenRoundRequest.newBuilder()
                .setName("round-" + ++roundCount)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(1_000)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis)
                                .setEndMillis(deadlineMillis + 60_000)))
                .build();
        List<String> roundIds = new ArrayList<>();
        federation.call(0, service -> service.openRound(ADMIN, request), round -> roundIds.add(round.getId()));
        simulation.runUntil("the round is open", () -> !roundIds.isEmpty(), SHORT);
        return roundIds.getFirst();
    }
}
