package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first replica answers no probe, and holds its result until the client has that of the hedge. */
class HedgingTest extends TwoReplicaFixture {
    private static final String PLEDGE_CASES = """
            OK, NOT_FOUND, ACCEPTED
            NOT_FOUND, NOT_FOUND, REFUSED
            UNKNOWN_ROUND, UNKNOWN_ROUND, REFUSED
            UNAVAILABLE, NOT_FOUND, UNKNOWN
            """;

    private final CompletableFuture<Boolean> hedgeAnswered = new CompletableFuture<>();
    private TrothClient hedging;

    @BeforeEach
    void connect() {
        hedging = newBuilder().setFailoverTimeout(Duration.ofSeconds(2)).build();
        await(hedging.getStatus());
        first.ignoresProbes = true;
    }

    @AfterEach
    void disconnect() {
        hedging.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = PLEDGE_CASES)
    void combinesTheResultsOfAPledgeAndItsHedge(String original, String hedge, String expected) {
        first.pledgeHandler = _ -> answerOriginal(original, FakeReplica.ACCEPTED);
        second.pledgeHandler = _ -> answerHedge(hedge, FakeReplica.ACCEPTED);

        assertThat(classify(hedging.submitPledge(createPledge(1)))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(textBlock = PLEDGE_CASES)
    void combinesTheResultsOfAStreamedPledgeAndItsHedge(String original, String hedge, String expected) {
        first.pledgeHandler = _ -> answerOriginal(original, FakeReplica.ACCEPTED);
        second.pledgeHandler = _ -> answerHedge(hedge, FakeReplica.ACCEPTED);

        try (PledgeStream stream = hedging.openPledgeStream()) {
            PledgeResponse response = stream.submit(createPledge(1)).join();
            assertThat(response.isAccepted() ? "ACCEPTED" : response.isRefused() ? "REFUSED" : "UNKNOWN")
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"OK, ACCEPTED", "INVALID_STATE, REFUSED", "UNAVAILABLE, UNKNOWN"})
    void reportsTheConflictOfAHedgedPutOnlyIfTheOriginalWasRefused(String original, String expected) {
        first.resourceHandler = _ -> answerOriginal(original, Resource.getDefaultInstance());
        second.resourceHandler = _ -> answerHedge("INVALID_STATE", Resource.getDefaultInstance());

        assertThat(classify(hedging.putResource(PutResourceRequest.getDefaultInstance())))
                .isEqualTo(expected);
    }

    private <T> T answerOriginal(String code, T response) {
        hedgeAnswered.join();
        return answer(code, response);
    }

    private <T> T answerHedge(String code, T response) {
        var _ = hedgeAnswered.completeOnTimeout(true, 50, TimeUnit.MILLISECONDS);
        return answer(code, response);
    }

    private static <T> T answer(String code, T response) {
        if (!code.equals("OK")) {
            throw ApiErrors.createException(ErrorCode.valueOf("ERROR_CODE_" + code), "scripted");
        }
        return response;
    }

    private static String classify(CompletableFuture<?> write) {
        try {
            await(write);
            return "ACCEPTED";
        } catch (ApiException e) {
            return e instanceof UnknownResultException ? "UNKNOWN" : "REFUSED";
        }
    }
}
