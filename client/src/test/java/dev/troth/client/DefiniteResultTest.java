package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A write is reported as refused only if it has no effect, and as accepted only with a valid receipt. */
class DefiniteResultTest extends TwoReplicaFixture {
    enum Result {
        ACCEPTED,
        REFUSED,
        UNKNOWN
    }

    private final FakeHome home = new FakeHome();

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OK")
    void retriesAStatusThatNoReplicaSent(Status.Code code) {
        assertResult(client, Result.ACCEPTED, code.toStatus().asRuntimeException());
    }

    @ParameterizedTest
    @CsvSource({
        "INVALID_ARGUMENT, REFUSED, UNKNOWN",
        "UNAUTHENTICATED, REFUSED, UNKNOWN",
        "PERMISSION_DENIED, REFUSED, UNKNOWN",
        "NOT_FOUND, REFUSED, UNKNOWN",
        "TOO_LARGE, REFUSED, UNKNOWN",
        "INTERNAL, UNKNOWN, UNKNOWN",
        "UNSPECIFIED, UNKNOWN, UNKNOWN",
        "ID_CONFLICT, REFUSED, REFUSED",
        "DEADLINE_PASSED, REFUSED, REFUSED",
        "INSUFFICIENT_CAPACITY, REFUSED, REFUSED"
    })
    void extendsOnlyAFinalRefusalToEarlierAttempts(String code, Result expectedAlone, Result expectedAfterRetry) {
        ApiException error = createError(code);

        assertResult(client, expectedAlone, error);
        assertResult(client, expectedAfterRetry, createError("UNAVAILABLE"), error);
    }

    @Test
    void reportsUnknownResultWhenAStreamIsRefusedAfterAFailover() {
        setFailures(
                Status.UNAVAILABLE.asRuntimeException(),
                FakeReplica.toStatus(createError("UNAUTHENTICATED").getError()));
        try (PledgeStream stream = client.openPledgeStream()) {
            assertThat(stream.submit(createPledge(1)).join().isUnknown()).isTrue();
        }
    }

    @Test
    void distinguishesAReadThatNoReplicaImplements() {
        assertThatThrownBy(() -> await(client.checkResource(PutResourceRequest.getDefaultInstance())))
                .isInstanceOf(UnimplementedMethodException.class)
                .hasMessageStartingWith("no replica implements troth.v1.Troth/CheckResource");
    }

    @Test
    void sendsTheSameVersionWithEveryAttemptOfAPut() {
        List<PutResourceRequest> received = new CopyOnWriteArrayList<>();
        first.resourceHandler = second.resourceHandler = request -> {
            received.add(request);
            throw createError(received.size() == 1 ? "UNAVAILABLE" : "INVALID_STATE");
        };
        var request = PutResourceRequest.newBuilder().setName("battery");

        assertThatThrownBy(() -> await(client.putResource(request.build()))).isInstanceOf(UnknownResultException.class);
        assertThat(received).hasSize(2).containsOnly(request.setIfVersion(0).build());
    }

    @Test
    void verifiesReceiptsByDefault() {
        try (TrothClient verifying = newDefaultBuilder().build()) {
            first.pledgeHandler = second.pledgeHandler = request -> certifyAcceptance(home, request);
            assertThat(submitBothWays(verifying)).containsOnly(Result.ACCEPTED);

            first.pledgeHandler = second.pledgeHandler = _ -> FakeReplica.ACCEPTED;
            assertThat(submitBothWays(verifying)).containsOnly(Result.UNKNOWN);
        }
    }

    @Test
    void sendsNoPledgeToAHomeThatTheFederationFileLacks() {
        first.federationHandler = second.federationHandler = home::createFederation;
        try (TrothClient pinned = newDefaultBuilder()
                .setFederation(FEDERATION_WITHOUT_HOME)
                .setOrganization("org-02")
                .build()) {
            assertThat(submitBothWays(pinned)).containsOnly(Result.REFUSED);
        }
        assertThat(first.receivedPledges).isEmpty();
    }

    @Test
    void returnsAnOutcomeWithoutAReceiptOnlyIfThatIsWithheld() {
        var outcome = Round.newBuilder().setStatus(RoundStatus.ROUND_STATUS_FINALIZED);
        first.roundHandler = second.roundHandler = outcome::build;
        try (TrothClient verifying =
                newDefaultBuilder().setFederation(home.createFederation()).build()) {
            assertThatThrownBy(() -> await(verifying.awaitOutcome("org-01:peak")))
                    .hasMessageContaining("missing");

            first.roundHandler = second.roundHandler = outcome.setReceiptWithheld(true)::build;
            assertThat(await(verifying.awaitOutcome("org-01:peak"))).isEqualTo(outcome.build());
        }
    }

    @Test
    void awaitsALateAnnouncementUnlessAReadAsksForNoWait() {
        var attemptCount = new AtomicInteger();
        first.roundHandler = second.roundHandler = () -> {
            if (attemptCount.incrementAndGet() < 4) {
                throw new ApiException(createError("UNKNOWN_ROUND").getError().toBuilder()
                        .setRetryable(true)
                        .build());
            }
            return Round.newBuilder()
                    .setStatus(RoundStatus.ROUND_STATUS_ABORTED)
                    .build();
        };

        assertThatThrownBy(() -> await(client.getRound(GetRoundRequest.getDefaultInstance())))
                .hasMessage("scripted");
        assertThat(await(client.awaitOutcome("org-01:peak")).getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);
    }

    private void assertResult(TrothClient subject, Result expected, RuntimeException... failures) {
        setFailures(failures);
        assertThat(classify(subject.submitPledge(createPledge(1)))).as("unary").isEqualTo(expected);
        setFailures(failures);
        assertThat(submitOnStream(subject)).as("stream").isEqualTo(expected);
    }

    /** The next attempts fail in this order, and later ones succeed. */
    private void setFailures(RuntimeException... failures) {
        var attemptCount = new AtomicInteger();
        first.pledgeHandler = second.pledgeHandler = _ -> {
            int index = attemptCount.getAndIncrement();
            if (index < failures.length) {
                throw failures[index];
            }
            return FakeReplica.ACCEPTED;
        };
    }

    private static List<Result> submitBothWays(TrothClient subject) {
        return List.of(submitOnStream(subject), classify(subject.submitPledge(createPledge(1))));
    }

    private static Result submitOnStream(TrothClient subject) {
        try (PledgeStream stream = subject.openPledgeStream()) {
            PledgeResponse response = stream.submit(createPledge(1)).join();
            assertThat(List.of(response.isAccepted(), response.isRefused(), response.isUnknown()))
                    .containsOnlyOnce(true);
            return response.isAccepted() ? Result.ACCEPTED : response.isRefused() ? Result.REFUSED : Result.UNKNOWN;
        }
    }

    private static Result classify(CompletableFuture<Pledge> submission) {
        try {
            await(submission);
            return Result.ACCEPTED;
        } catch (ApiException e) {
            assertThat(e.getError().getRetryable()).isEqualTo(e instanceof UnknownResultException);
            return e instanceof UnknownResultException ? Result.UNKNOWN : Result.REFUSED;
        }
    }

    static Pledge certifyAcceptance(FakeHome signer, SubmitPledgeRequest request) {
        var answer = PledgeAnswer.newBuilder()
                .setName(request.getName())
                .setTerms(request.getTerms())
                .setNumber(1);
        return FakeReplica.ACCEPTED.toBuilder()
                .setId("org-01:" + request.getName())
                .setRoundId(request.getRoundId())
                .setTerms(request.getTerms())
                .setReceipt(signer.certify(answer.build()))
                .build();
    }

    private static ApiException createError(String code) {
        return ApiErrors.createException(ErrorCode.valueOf("ERROR_CODE_" + code), "scripted");
    }
}
