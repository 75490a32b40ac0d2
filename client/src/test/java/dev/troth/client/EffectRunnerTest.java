package dev.troth.client;

import static dev.troth.client.SimulatedEffectLog.RESOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.BatchResults;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runner's threads and its real file. {@link RunnerScenarioTest} covers its decisions. */
@Timeout(60)
class EffectRunnerTest extends TwoReplicaFixture implements EffectRunner.Device {
    private static final long DISTANT_MILLIS = 32_000_000_000_000L;

    @TempDir
    Path directory;

    private final SimulatedEffectLog log = new SimulatedEffectLog();
    private final List<String> stoppedIds = new CopyOnWriteArrayList<>();
    private final Thread testThread = Thread.currentThread();

    @Test
    void readsNoEffectIfTheRulesHaveNoClaims() {
        assertThatThrownBy(new EffectRunner(client, "", getCursorFile(), "second", this)::run)
                .hasMessageContaining("instance=second needs rules version 4");

        assertThat(first.receivedWaitMillis).isEmpty();
        assertThat(second.receivedWaitMillis).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"agent@host-a", "host-a:8080"})
    void refusesAnInvalidInstance(String instance) {
        assertThatThrownBy(() -> new EffectRunner(client, "", getCursorFile(), instance, this))
                .hasMessageContaining("instance=" + instance + " must be empty or match");
    }

    @Test
    void stopsAtAScheduledStandDownWithoutANoticeBeforeItThrowsARefusal() throws Exception {
        Files.writeString(getCursorFile(), "0");
        log.issueEffect("own:p", DISTANT_MILLIS - 1, DISTANT_MILLIS, 1);
        log.addWarning("own:p", WarningReason.WARNING_REASON_STAND_DOWN, 1);

        assertThatThrownBy(createRunner(request -> {
                    if (!request.getAfter().equals("0")) {
                        throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAUTHENTICATED, "expired");
                    }
                    return log.readFeed(0, 2);
                })::run)
                .hasMessageContaining("expired");

        assertThat(stoppedIds).containsExactly("own:p");
        assertThat(Files.readAllLines(getCursorFile()).getFirst()).isEqualTo("own:2");
    }

    @Test
    void acknowledgesAndStoresNothingAfterRunHasEnded() throws Exception {
        log.issueEffect("own:p", 1, DISTANT_MILLIS, 1);
        var reader = new CompletableFuture<Thread>();
        var page = new CompletableFuture<ListEffectsResponse>();

        assertThatThrownBy(createRunner(_ -> {
                    reader.complete(Thread.currentThread());
                    testThread.interrupt();
                    return page.join();
                })::run)
                .isInstanceOf(InterruptedException.class);
        page.complete(log.readFeed(0, 1));
        reader.get().join();

        assertThat(log.getPledge("own:p").getEffectResponse()).isEqualTo(EffectResponse.EFFECT_RESPONSE_UNSPECIFIED);
        assertThat(getCursorFile()).doesNotExist();
    }

    @Test
    void followsItsScheduleWhileNoThreadCanStart() throws Exception {
        assertStopsStoredEffect(new AcceleratedHost() {
            @Override
            void startThread(String name, Runnable task) {
                throw new OutOfMemoryError("unable to create native thread");
            }
        });
    }

    @Test
    void followsItsScheduleAfterErrorsOfTheReaderAndOfACallback() throws Exception {
        assertStopsStoredEffect(new AcceleratedHost());
    }

    @Test
    void readsTheFeedAndAnswersOtherEffectsAfterAnErrorOfCheckEffect() {
        log.issueEffect("own:failing", DISTANT_MILLIS - 1, DISTANT_MILLIS, 1);
        log.issueEffect("own:healthy", DISTANT_MILLIS - 1, DISTANT_MILLIS, 1);

        assertThatThrownBy(createRunner(request -> {
                    if (!request.getAfter().isEmpty()) {
                        testThread.interrupt();
                        return new CompletableFuture<ListEffectsResponse>().join();
                    }
                    return log.readFeed(0, 2);
                })::run)
                .isInstanceOf(InterruptedException.class);

        assertThat(log.getPledge("own:healthy").getEffectResponse())
                .isEqualTo(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(log.getPledge("own:failing").getEffectResponse())
                .isEqualTo(EffectResponse.EFFECT_RESPONSE_UNSPECIFIED);
    }

    /** The reader and the warning's callback throw an {@link Error}. That warning also causes a write. */
    private void assertStopsStoredEffect(AcceleratedHost host) throws Exception {
        log.issueEffect("own:p", 1, AcceleratedHost.WINDOW_END_MILLIS, 1);
        var state = new ScheduleState("");
        state.cursor = "own:1";
        state.entries.put(
                "own:p",
                new ScheduleState.Entry(
                        log.effects.getFirst(), ScheduleState.Phase.SCHEDULED, AcceleratedHost.WINDOW_END_MILLIS, ""));
        Files.writeString(getCursorFile(), state.formatText());
        var api = new EffectReader.Api(
                () -> {
                    throw new OutOfMemoryError("reader");
                },
                _ -> {
                    throw new OutOfMemoryError("reader");
                },
                null,
                null);
        var device = new EffectRunner.Device() {
            @Override
            public void onStart(Effect effect) {
                host.nowMillis = 20_000;
            }

            @Override
            public void onWarning(EffectWarning warning) {
                host.nowMillis = AcceleratedHost.WINDOW_END_MILLIS;
                throw new OutOfMemoryError("callback");
            }

            @Override
            public void onStop(String effectId) {
                stoppedIds.add(effectId);
            }
        };

        assertThatThrownBy(new EffectRunner(api, RESOURCE_ID, host, "", device)::run)
                .hasRootCauseMessage("callback");
        assertThat(stoppedIds).containsExactly("own:p");
    }

    /** Its clocks start at 0, reach the timeout of a stored effect's verification at once, and then move only when set. */
    private class AcceleratedHost extends RunnerHost {
        static final long WINDOW_END_MILLIS = 60_000;

        volatile long nowMillis;

        AcceleratedHost() {
            super(getCursorFile());
        }

        @Override
        long getWallMillis() {
            return nowMillis;
        }

        @Override
        long getMonotonicMillis() {
            long millis = nowMillis;
            if (millis == 0) {
                nowMillis = 5_000;
            }
            return millis;
        }
    }

    /** No effect is active at its start. */
    private EffectRunner createRunner(Function<ListEffectsRequest, ListEffectsResponse> readFeed) {
        var api = new EffectReader.Api(
                ReplicaStatus::getDefaultInstance,
                request -> request.getActive() ? ListEffectsResponse.getDefaultInstance() : readFeed.apply(request),
                requests -> RunnerSimulation.executeBatch(
                        requests,
                        request -> log.getPledge("own:" + request.getName()).build()),
                requests -> RunnerSimulation.executeBatch(
                        requests,
                        request -> BatchResults.createResponseResult(
                                log.applyResponse(request, System.currentTimeMillis()))));
        return new EffectRunner(api, RESOURCE_ID, new RunnerHost(getCursorFile()), "", this);
    }

    private Path getCursorFile() {
        return directory.resolve("cursor");
    }

    @Override
    public Optional<String> checkEffect(Effect effect, Pledge pledge) {
        if (effect.getId().equals("own:failing")) {
            throw new OutOfMemoryError("unable to create native thread");
        }
        return Optional.empty();
    }

    @Override
    public void onStart(Effect effect) {}

    @Override
    public void onStop(String effectId) {
        stoppedIds.add(effectId);
    }
}
