package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Caller;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListPledgesRequest;
import dev.troth.proto.ListPledgesResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An agent finds the rounds that it is eligible for, and its own pledges. */
class FleetReadsTest extends AgentScenario {
    private static final Duration LONG_LIFETIME = Duration.ofMinutes(10);

    @Test
    void roundIsEligibleIfOneResourceHasBothItsProductAndOneOfItsZones() {
        putFleetResource("a", "shed", "north", 0, FIRST);
        putFleetResource("b", "reserve", "south", 0, FIRST);
        putFleetResource("c", "charge", "", 0, SECOND);
        open("any-zone", "shed", LONG_LIFETIME);
        open("own-zone", "shed", LONG_LIFETIME, "east", "north");
        open("zone-of-other-product", "shed", LONG_LIFETIME, "south");
        open("other-agent", "charge", LONG_LIFETIME);
        open("needs-a-zone", "charge", LONG_LIFETIME, "north");
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listEligible(FIRST)).containsExactly("any-zone", "own-zone");
        assertThat(listEligible(SECOND)).containsExactly("other-agent");
        assertThat(listEligible(ADMIN)).containsExactly("any-zone", "own-zone", "other-agent");

        putFleetResource("a", "shed", "north", 1, SECOND);
        call(
                getReplica(0),
                service -> service.deleteResource(
                        ADMIN,
                        DeleteResourceRequest.newBuilder()
                                .setName("c")
                                .setIfVersion(1)
                                .build()));
        assertThat(listEligible(FIRST)).isEmpty();
        assertThat(listEligible(SECOND)).containsExactly("any-zone", "own-zone");
    }

    @Test
    void waitingPollGetsARoundOfAResourceThatWasAddedMeanwhile() {
        putFleetResource("a", "shed", "", 0, FIRST);
        var poll = startEligibleRead(FIRST, "now", Duration.ofSeconds(50));
        open("before", "reserve", LONG_LIFETIME);
        simulation.runFor(Duration.ofSeconds(5));
        putFleetResource("b", "reserve", "", 0, FIRST);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(poll).isNotDone();

        open("after", "reserve", LONG_LIFETIME);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(poll).isDone();
        assertThat(listNames(await(poll))).containsExactly("after");
    }

    @Test
    void listsEachOwnPledgeOnceWithAnyPageSize() {
        putFleetResource("a", "shed", "", 0, FIRST);
        putFleetResource("b", "shed", "", 0, FIRST);
        putFleetResource("other", "shed", "", 0, SECOND);
        List<String> old = submitBatch(open("old", "shed", Duration.ofSeconds(8)), "a", 3);
        open("empty", "shed", Duration.ofSeconds(8));
        List<String> recent = submitBatch(open("recent", "shed", Duration.ofSeconds(12)), "b", 2);
        simulation.runFor(Duration.ofSeconds(15));
        String lateRoundId = open("late", "shed", LONG_LIFETIME.multipliedBy(2));
        List<String> foreign = submitBatch(lateRoundId, "other", 2_500);
        List<String> late = submitBatch(lateRoundId, "a", 2);
        List<String> early = submitBatch(open("early", "shed", LONG_LIFETIME), "b", 4);

        for (int limit : List.of(1, 3, 10_000)) {
            var request = ListPledgesRequest.newBuilder().setLimit(limit);
            assertThat(listPledges(FIRST, request.clone())).isEqualTo(concatenate(List.of(early, late, recent, old)));
            assertThat(listPledges(FIRST, request.clone().setUndecided(true)))
                    .isEqualTo(concatenate(List.of(early, late)));
            assertThat(listPledges(FIRST, request.clone().setResource("org-2:a")))
                    .isEqualTo(concatenate(List.of(late, old)));
        }
        assertThat(listPledges(SECOND, ListPledgesRequest.newBuilder())).isEqualTo(foreign);
        assertThat(listPledges(ADMIN, ListPledgesRequest.newBuilder())).hasSize(2_511);
    }

    @Test
    void omitsNoPledgeOfARoundThatIsDecidedBetweenTwoPages() {
        putFleetResource("a", "shed", "", 0, FIRST);
        List<String> names = submitBatch(open("closing", "shed", Duration.ofSeconds(10)), "a", 3);
        var request = ListPledgesRequest.newBuilder().setLimit(1);
        request.setAfter(call(getReplica(0), service -> service.listPledges(FIRST, request.build()))
                .getNextCursor());

        simulation.runFor(Duration.ofSeconds(15));

        assertThat(listPledges(FIRST, request)).isEqualTo(names);
    }

    @Test
    void listsManyActiveEffectsInOnePage() {
        putFleetResource("a", "shed", "", 0, FIRST);
        List<String> names = submitBatch(open("large", "shed", Duration.ofSeconds(5)), "a", 250);
        simulation.runFor(Duration.ofSeconds(10));
        var decline = RespondToEffectRequest.newBuilder()
                .setEffectId("org-2:" + names.get(200))
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        call(getReplica(0), service -> service.respondToEffect(FIRST, decline));

        ListEffectsResponse page = call(
                getReplica(1),
                service -> service.listEffects(
                        FIRST, ListEffectsRequest.newBuilder().setActive(true).build()));

        assertThat(page.getHasMore()).isFalse();
        assertThat(page.getEffectsList())
                .extracting(Effect::getId)
                .hasSize(249)
                .doesNotHaveDuplicates()
                .doesNotContain(decline.getEffectId());
    }

    @Test
    void refusesAForeignResourceAndAMalformedCursor() {
        putFleetResource("other", "shed", "", 0, SECOND);
        var foreign = ListPledgesRequest.newBuilder().setResource("org-2:other").build();
        var unknown = ListPledgesRequest.newBuilder().setResource("org-2:typo").build();
        assertRefused(
                getReplica(0), service -> service.listPledges(FIRST, foreign), ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        assertRefused(getReplica(0), service -> service.listPledges(ADMIN, unknown), ErrorCode.ERROR_CODE_NOT_FOUND);
        for (String cursor : List.of("garbage", "/", "99/0", "-1/0", "1_org-1:r/-1", "1_org-1:r/x")) {
            var request = ListPledgesRequest.newBuilder().setAfter(cursor).build();
            assertRefused(
                    getReplica(0),
                    service -> service.listPledges(FIRST, request),
                    ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        }
    }

    private static List<String> concatenate(List<List<String>> lists) {
        return lists.stream().flatMap(List::stream).toList();
    }

    private void putFleetResource(String name, String product, String zone, long version, Caller agent) {
        var terms = ResourceTerms.newBuilder()
                .setCapacityKw(10_000)
                .setProduct(product)
                .setZone(zone)
                .addAgents(agent.getSubject());
        call(getReplica(0), putResource(name, terms, version));
    }

    private String open(String name, String product, Duration lifetime, String... zones) {
        long deadlineMillis = simulation.getWallMillis() + lifetime.toMillis();
        var request = OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(1)
                        .setProduct(product)
                        .addAllZones(List.of(zones))
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis + 3_600_000)
                                .setEndMillis(deadlineMillis + 7_200_000)))
                .build();
        return call(home.findLeader(), service -> service.openRound(ADMIN, request))
                .getId();
    }

    /** Returns the pledges' names in the order in which the round has them. */
    private List<String> submitBatch(String roundId, String resourceName, int count) {
        List<String> names = IntStream.range(0, count)
                .mapToObj(index -> "%s-%s-%04d".formatted(Identifiers.getName(roundId), resourceName, index))
                .toList();
        var batch = PledgeBatch.newBuilder();
        names.forEach(name ->
                batch.addPledgesBuilder().setRoundId(roundId).setName(name).setTerms(createTerms(resourceName, 1)));
        assertThat(call(getReplica(0), service -> service.submitPledges(ADMIN, batch.build()))
                        .getResultsList())
                .allMatch(result -> result.hasMessageProof() && !result.hasError());
        return names;
    }

    /** Reads each page from another replica. */
    private List<String> listPledges(Caller caller, ListPledgesRequest.Builder request) {
        List<String> names = new ArrayList<>();
        int pageIndex = 0;
        do {
            ListPledgesResponse page =
                    call(getReplica(pageIndex++ % 3), service -> service.listPledges(caller, request.build()));
            assertThat(page.getPledgesCount())
                    .isLessThanOrEqualTo(request.getLimit() == 0 ? 1_000 : request.getLimit());
            page.getPledgesList().forEach(pledge -> names.add(Identifiers.getName(pledge.getId())));
            request.setAfter(page.getNextCursor());
        } while (!request.getAfter().isEmpty());
        return names;
    }

    private List<String> listEligible(Caller caller) {
        return listNames(await(startEligibleRead(caller, "", Duration.ZERO)));
    }

    private CompletableFuture<ListRoundUpdatesResponse> startEligibleRead(Caller caller, String after, Duration wait) {
        var request = ListRoundUpdatesRequest.newBuilder()
                .setEligible(true)
                .setAfter(after)
                .setWaitMillis(wait.toMillis())
                .build();
        return send(getReplica(1), service -> service.listRoundUpdates(caller, request));
    }

    private static List<String> listNames(ListRoundUpdatesResponse page) {
        return page.getUpdatesList().stream()
                .map(update -> Identifiers.getName(update.getId()))
                .toList();
    }
}
