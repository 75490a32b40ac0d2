package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An error is definite only if the request can have no effect, and no way of ending a call keeps its charge. */
class ApiErrorTest extends AgentScenario {
    @Override
    Rules getRules() {
        return Rules.VERSION_1;
    }

    @Test
    void roundWhoseAnnouncementIsLateIsRetryable() {
        simulation.getNetwork().isolate(home.getMachines());
        openRound(Duration.ofHours(1));
        var read = GetRoundRequest.newBuilder().setRoundId(ROUND_ID).build();
        var pledge = send(getReplica(0), submit("early"));
        var round = send(getReplica(0), service -> service.getRound(ADMIN, read));

        assertThat(List.of(waitForError(pledge), waitForError(round)))
                .extracting(ApiError::getCode, ApiError::getRetryable)
                .containsOnly(tuple(ErrorCode.ERROR_CODE_UNKNOWN_ROUND, true));
    }

    @Test
    void roundThatItsHomeDoesNotKnowIsDefinite() {
        ApiError error = waitForError(send(getReplica(0), submit("org-2:missing", "p", "org-2:plant")));

        assertThat(error.getCode()).isEqualTo(ErrorCode.ERROR_CODE_UNKNOWN_ROUND);
        assertThat(error.getRetryable()).isFalse();
    }

    @Test
    void withdrawingAReplacedPledgeNamesItsReplacement() {
        openRound(Duration.ofHours(1));
        submit(ROUND_ID, "original", createTerms("plant", 1));
        submit(ROUND_ID, "replacement", createTerms("plant", 2).setReplaces("org-2:original"));
        var request = WithdrawPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName("original")
                .build();

        ApiError error = waitForError(send(getReplica(0), service -> service.withdrawPledge(ADMIN, request)));

        assertThat(error.getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_STATE);
        assertThat(error.getMessage()).contains("org-2:replacement");
    }

    @Test
    void pollsThatARevocationEndsReleaseTheirCharge() {
        openRound(Duration.ofHours(1));
        var creation = CreateTokenRequest.newBuilder()
                .setName("first")
                .setRole(Role.ROLE_AGENT)
                .build();
        call(getReplica(0), service -> service.createToken(ADMIN, creation));
        var read = GetRoundRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setWaitMillis(60_000)
                .build();
        var effects = send(getReplica(0), readFeed(FIRST, "", 0, Duration.ofSeconds(60)));
        var round = send(getReplica(0), service -> service.getRound(FIRST, read));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getReplica(0).getService().getMemory().getUsedBytes()).isPositive();

        var revocation = RevokeTokenRequest.newBuilder().setName("first").build();
        call(getReplica(0), service -> service.revokeToken(ADMIN, revocation));

        assertThat(List.of(waitForError(effects), waitForError(round)))
                .extracting(ApiError::getCode)
                .containsOnly(ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        assertThat(getReplica(0).getService().getMemory().getUsedBytes()).isZero();
    }

    @Test
    void waitingPollsOfManyTokensLeaveCapacityForPledgesAndReads() {
        openRound(Duration.ofHours(1));
        List<CompletableFuture<?>> polls = new ArrayList<>();
        for (int index = 1; index <= 50_000; index++) {
            polls.add(send(
                    getReplica(0),
                    readFeed(createCaller("agent-" + index, Role.ROLE_AGENT), "", 0, Duration.ofSeconds(60))));
            if (index % 1_000 == 0) {
                simulation.runFor(Duration.ofMillis(600));
            }
        }
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(polls).anyMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(polls.stream().filter(poll -> !poll.isDone()).count()).isGreaterThan(40_000);
        assertThat(await(send(getReplica(0), readFeed(ADMIN, "", 0, Duration.ZERO)))
                        .getNextCursor())
                .isNotEmpty();

        var pledges = IntStream.range(0, 100)
                .mapToObj(index -> send(getReplica(0), submit("p" + index)))
                .toList();

        assertThat(pledges)
                .extracting(pledge -> await(pledge).getStatus())
                .containsOnly(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    private ApiError waitForError(CompletableFuture<?> reply) {
        simulation.runUntil("the reply arrives", reply::isDone, Duration.ofSeconds(30));
        return ((ApiException) reply.exceptionNow()).getError();
    }
}
