package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An agent that follows its cursor receives every effect and notice of the resources that list it. */
class AgentFeedTest extends AgentScenario {
    private static final Duration LONG_WAIT = Duration.ofSeconds(60);

    @Test
    void readsALongStoredHistoryInTurnsOrSkipsWhatHasEnded() {
        setAgents("battery", FIRST);
        List<String> endedIds = new ArrayList<>();
        for (int roundIndex = 0; roundIndex < 2; roundIndex++) {
            Duration length = Duration.ofSeconds(5 + roundIndex);
            // The window ends before the next round's starts, because each round takes most of the capacity.
            String roundId = call(home.findLeader(), openRound("ended-" + roundIndex, 1, Duration.ofSeconds(5), length))
                    .getId();
            List<SubmitPledgeRequest> requests = IntStream.range(0, 800)
                    .mapToObj(index -> SubmitPledgeRequest.newBuilder()
                            .setRoundId(roundId)
                            .setName(length.toSeconds() + "-" + index)
                            .setTerms(createTerms("battery", 1))
                            .build())
                    .toList();
            requests.stream()
                    .map(request -> send(getReplica(0), service -> service.submitPledge(ADMIN, request)))
                    .toList()
                    .forEach(pledge -> endedIds.add(await(pledge).getId()));
            simulation.runFor(Duration.ofSeconds(45));
        }
        commitPledges("battery", "coming");
        checkpointAndRestart();
        long nowMillis = simulation.getWallMillis();
        var request = ListEffectsRequest.newBuilder().setLimit(10_000);

        ListEffectsResponse whole = call(getReplica(1), service -> service.listEffects(FIRST, request.build()));
        request.setWindowStartMillis(nowMillis);
        ListEffectsResponse unended = call(getReplica(2), service -> service.listEffects(FIRST, request.build()));

        endedIds.add("org-2:coming");
        assertThat(whole.getEffectsList()).extracting(Effect::getId).containsExactlyInAnyOrderElementsOf(endedIds);
        assertThat(unended.getEffectsList()).extracting(Effect::getId).containsExactly("org-2:coming");
        assertThat(unended.getWarningsList())
                .extracting(EffectWarning::getEffectId)
                .containsOnly("org-2:coming");
        assertThat(List.of(whole.getHasMore(), unended.getHasMore())).containsOnly(false);
        assertThat(unended.getNextCursor()).isEqualTo(whole.getNextCursor());
    }

    @Test
    void agentThatIsListedAgainReceivesTheEffectThatItsCursorPassed() {
        setAgents("battery", FIRST);
        setAgents("battery");
        commitPledges("battery", "missed");
        ListEffectsResponse unlisted = readFeed(FIRST, "");
        assertThat(unlisted.getEffectsList()).isEmpty();

        setAgents("battery", FIRST);
        ListEffectsResponse listed = readFeed(FIRST, unlisted.getNextCursor());

        assertThat(listed.getEffectsList()).extracting(Effect::getId).containsExactly("org-2:missed");
        assertThat(readFeed(FIRST, listed.getNextCursor()).getEffectsList()).isEmpty();
        assertThat(readFeed(FIRST, "").getEffectsList()).hasSize(1);
    }

    @Test
    void catchUpSpansPagesReplicasRestartsAndFurtherGrants() {
        setAgents("own", FIRST);
        setAgents("battery", SECOND);
        setAgents("pump", SECOND);
        commitPledges("pump", "pump-1");
        commitPledges("battery", "battery-1", "battery-2", "battery-3");
        commitPledges("own", "own-1");
        String cursor = readFeed(FIRST, "").getNextCursor();
        setAgents("battery", FIRST);
        commitPledges("own", "own-2");

        List<String> effectIds = new ArrayList<>();
        for (int pageIndex = 0; pageIndex < 6; pageIndex++) {
            var page = call(getReplica(pageIndex % 3), readFeed(FIRST, cursor, 1, Duration.ZERO));
            page.getEffectsList().forEach(effect -> effectIds.add(Identifiers.getName(effect.getId())));
            cursor = page.getNextCursor();
            if (pageIndex == 0) {
                setAgents("pump", FIRST, SECOND);
                checkpointAndRestart();
            }
        }

        assertThat(effectIds).containsExactly("battery-1", "battery-2", "battery-3", "pump-1", "own-2");
    }

    @Test
    void waitingPollSeesAResourceThatTheAgentGains() {
        var poll = send(getReplica(1), readFeed(FIRST, "", 0, LONG_WAIT));
        simulation.runFor(Duration.ofSeconds(1));

        setAgents("battery", FIRST);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(poll).isNotDone();
        commitPledges("battery", "new");

        assertThat(poll).isDone();
        assertThat(poll.join().getEffectsList()).extracting(Effect::getId).containsExactly("org-2:new");
    }

    @Test
    void laggingReplicaDoesNotAdvanceACursorThatHasALaterGrant() {
        setAgents("battery", SECOND);
        commitPledges("battery", "one", "two");
        SimulatedReplica lagging = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(participant.findLeader()) && !replica.equals(getReplica(0)))
                .findFirst()
                .orElseThrow();
        simulation.getNetwork().isolate(List.of(lagging.getMachine()));
        setAgents("battery", FIRST);
        String cursor =
                call(getReplica(0), readFeed(FIRST, "", 1, Duration.ZERO)).getNextCursor();

        var request =
                ListEffectsRequest.newBuilder().setAfter(cursor).setStale(true).build();

        assertThat(call(lagging, service -> service.listEffects(FIRST, request)).getNextCursor())
                .isEqualTo(cursor);
    }

    @Test
    void declineByAnOperatorWakesTheDependentsPollWithANoticeThatSurvivesARestart() {
        setAgents("line", FIRST);
        setAgents("battery", SECOND);
        call(home.findLeader(), openRound("round", 12, Duration.ofSeconds(3)));
        submit(ROUND_ID, "line", createTerms("line", 7));
        submit(
                ROUND_ID,
                "dependent",
                createTerms("battery", 5).setCondition(Condition.newBuilder().setRequiresPledge("org-2:line")));
        String cursor = call(getReplica(1), readFeed(SECOND, "", 0, LONG_WAIT)).getNextCursor();
        var poll = send(getReplica(1), readFeed(SECOND, cursor, 0, LONG_WAIT));
        Caller operator = createCaller("operator", Role.ROLE_OPERATOR);

        assertRefused(
                getReplica(0),
                respond(operator, EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED),
                ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        call(getReplica(0), respond(operator, EffectResponse.EFFECT_RESPONSE_DECLINED));

        ListEffectsResponse page = await(poll);
        assertThat(page.getEffectsList()).isEmpty();
        assertThat(page.getNoticesList())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason, EffectNotice::getIssued)
                .containsExactly(tuple("org-2:dependent", NoticeReason.NOTICE_REASON_CONDITION_LOST, true));
        // The owner gave that notice before the home's Notice, which must not repeat it.
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(readFeed(FIRST, "").getNoticesList())
                .extracting(EffectNotice::getReason)
                .containsExactly(NoticeReason.NOTICE_REASON_DECLINED);
        assertThat(call(getReplica(1), service -> service.readMetrics(ADMIN))
                        .feed()
                        .notices()
                        .getCount(NoticeReason.NOTICE_REASON_CONDITION_LOST)
                        .count())
                .isEqualTo(1);

        assertThat(List.of(home.findLeader(), getReplica(1)))
                .extracting(replica -> call(replica, service -> service.readMetrics(ADMIN))
                        .feed()
                        .notices()
                        .sentAsHome()
                        .count())
                .containsExactly(1L, 0L);

        checkpointAndRestart();
        assertThat(readFeed(SECOND, cursor)).isEqualTo(page);
    }

    private static Function<TrothService, CompletableFuture<Pledge>> respond(Caller caller, EffectResponse response) {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId("org-2:line")
                .setResponse(response)
                .build();
        return service -> service.respondToEffect(caller, request);
    }
}
