package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectHistoryEntry;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Window;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent that was told to act can learn to stop after its resource has ceased to list it. */
class FormerAgentTest extends AgentScenario {
    private String cursor;

    @BeforeEach
    void acknowledgeEffect() {
        setAgents("battery", FIRST);
        commitPledges("battery", "running", "unanswered");
        cursor = readFeed(FIRST, "").getNextCursor();
        respond(FIRST, "running", EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @Test
    void noticesSurviveTheDeletionAndARestart() {
        respond(ADMIN, "running", EFFECT_RESPONSE_DECLINED);
        respond(ADMIN, "unanswered", EFFECT_RESPONSE_DECLINED);
        var deletion = DeleteResourceRequest.newBuilder()
                .setName("battery")
                .setIfVersion(1)
                .build();
        call(getReplica(0), service -> service.deleteResource(ADMIN, deletion));

        ListEffectsResponse page = readFeed(FIRST, cursor);

        assertThat(page.getNoticesList()).extracting(EffectNotice::getEffectId).contains("org-2:running");
        checkpointAndRestart();
        assertThat(call(getReplica(2), readResourceFeed(cursor)).getNoticesList())
                .isEqualTo(page.getNoticesList());
        assertThat(readFeed(SECOND, "").getNoticesList()).isEmpty();
    }

    @Test
    void declineAfterTheRemovalWakesTheFormerAgentsPoll() {
        var poll = send(getReplica(1), readFeed(FIRST, cursor, 0, Duration.ofSeconds(60)));
        setAgents("battery", SECOND);
        commitPledges("battery", "later");
        assertThat(poll).isNotDone();

        respond(SECOND, "running", EFFECT_RESPONSE_DECLINED);

        assertThat(await(poll).getNoticesList())
                .extracting(EffectNotice::getEffectId)
                .contains("org-2:running");
        assertThat(call(getReplica(1), readPledge("running")).getEffectResponse())
                .isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void formerAgentIsNotToldToActAndSeesNothingOfItsSuccessor() {
        setAgents("battery", SECOND);
        commitPledges("battery", "later");
        respond(SECOND, "later", EFFECT_RESPONSE_DECLINED);

        ListEffectsResponse page = readFeed(FIRST, "");

        assertThat(page.getEffectsList()).extracting(Effect::getId).containsExactly("org-2:running");
        assertThat(page.getNoticesList()).isEmpty();
        var resource = GetResourceRequest.newBuilder().setName("battery");
        assertThat(call(
                                getReplica(1),
                                service -> service.getResource(
                                        FIRST, resource.clone().setHistory(true).build()))
                        .getHistoryList())
                .extracting(EffectHistoryEntry::getEffectId)
                .containsOnly("org-2:running", "org-2:unanswered");
        assertRefused(
                getReplica(1), service -> service.getResource(FIRST, resource.build()), ERROR_CODE_PERMISSION_DENIED);
        assertRefused(getReplica(1), readPledge("later"), ERROR_CODE_PERMISSION_DENIED);
        long startMillis = simulation.getWallMillis() + Duration.ofDays(1).toMillis();
        var outage = DeclineResourceRequest.newBuilder()
                .setName("battery")
                .setWindow(Window.newBuilder().setStartMillis(startMillis).setEndMillis(startMillis + 1_000))
                .build();
        assertRefused(getReplica(1), service -> service.declineResource(FIRST, outage), ERROR_CODE_PERMISSION_DENIED);
    }

    @Test
    void accessEndsAnHourAfterTheLastWindow() {
        setAgents("battery", SECOND);
        assertThat(call(getReplica(1), readResourceFeed("")).getEffectsList()).isNotEmpty();

        simulation.runFor(Duration.ofMinutes(76));
        checkpointAndRestart();

        assertRefused(getReplica(1), readResourceFeed(""), ERROR_CODE_PERMISSION_DENIED);
    }

    @Test
    void agentThatIsListedAgainGetsTheSkippedEffectsAndNoEarlierOne() {
        String listedCursor = call(getReplica(1), readResourceFeed("")).getNextCursor();
        setAgents("battery", SECOND);
        commitPledges("battery", "later");
        ListEffectsResponse skipped = call(getReplica(1), readResourceFeed(listedCursor));
        commitPledges("battery", "last");
        var poll = send(getReplica(2), readResourceFeed(skipped.getNextCursor(), Duration.ofSeconds(60)));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(skipped.getEffectsList()).isEmpty();
        assertThat(poll).isNotDone();

        setAgents("battery", FIRST);

        ListEffectsResponse page = await(poll);
        assertThat(page.getEffectsList()).extracting(Effect::getId).containsExactly("org-2:later", "org-2:last");
        assertThat(call(getReplica(1), readResourceFeed(page.getNextCursor())).getEffectsList())
                .isEmpty();
        assertThat(readFeed(FIRST, cursor).getEffectsList())
                .extracting(Effect::getId)
                .contains("org-2:later", "org-2:last");
    }

    @Test
    void unansweredEffectIsNotLostToAFirstPollAfterTheRemoval() {
        setAgents("battery", SECOND);
        ListEffectsResponse page = call(getReplica(1), readResourceFeed(""));
        assertThat(page.getEffectsList()).extracting(Effect::getId).containsExactly("org-2:running");

        setAgents("battery", FIRST);
        checkpointAndRestart();

        assertThat(call(getReplica(2), readResourceFeed(page.getNextCursor())).getEffectsList())
                .extracting(Effect::getId)
                .containsExactly("org-2:running", "org-2:unanswered");
    }

    @Test
    void agentOfARecreatedResourceGetsTheSkippedEffects() {
        String listedCursor = call(getReplica(1), readResourceFeed("")).getNextCursor();
        setAgents("battery", SECOND);
        commitPledges("battery", "later");
        Stream.of("running", "unanswered", "later").forEach(name -> respond(ADMIN, name, EFFECT_RESPONSE_DECLINED));
        var deletion = DeleteResourceRequest.newBuilder()
                .setName("battery")
                .setIfVersion(2)
                .build();
        call(getReplica(0), service -> service.deleteResource(ADMIN, deletion));
        String filteredCursor =
                call(getReplica(1), readResourceFeed(listedCursor)).getNextCursor();
        String unfilteredCursor = readFeed(FIRST, cursor).getNextCursor();

        var terms = ResourceTerms.newBuilder().setCapacityKw(1_000).addAgents(FIRST.getSubject());
        call(getReplica(0), putResource("battery", terms, 3));

        for (ListEffectsResponse page :
                List.of(call(getReplica(1), readResourceFeed(filteredCursor)), readFeed(FIRST, unfilteredCursor))) {
            assertThat(page.getEffectsList()).extracting(Effect::getId).contains("org-2:later");
            assertThat(page.getNoticesList())
                    .extracting(EffectNotice::getEffectId)
                    .contains("org-2:later");
        }
    }

    private void respond(Caller caller, String name, EffectResponse response) {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId("org-2:" + name)
                .setResponse(response)
                .build();
        call(getReplica(0), service -> service.respondToEffect(caller, request));
    }

    private static Function<TrothService, CompletableFuture<ListEffectsResponse>> readResourceFeed(String after) {
        return readResourceFeed(after, Duration.ZERO);
    }

    private static Function<TrothService, CompletableFuture<ListEffectsResponse>> readResourceFeed(
            String after, Duration wait) {
        var request = ListEffectsRequest.newBuilder()
                .setResource("org-2:battery")
                .setAfter(after)
                .setWaitMillis(wait.toMillis())
                .build();
        return service -> service.listEffects(FIRST, request);
    }

    /** The pledge is the first of its round. */
    private static Function<TrothService, CompletableFuture<Pledge>> readPledge(String name) {
        var request = GetPledgeRequest.newBuilder()
                .setRoundId("org-1:" + name)
                .setName(name)
                .build();
        return service -> service.getPledge(FIRST, request);
    }
}
