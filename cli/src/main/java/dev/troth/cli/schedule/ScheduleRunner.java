package dev.troth.cli.schedule;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.client.UnknownResultException;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Round;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.JsonLayout;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Opens the rounds of a schedule that are due. It stores nothing: a round's name is its idempotency key, so a restart, or a
 * second runner with the same subject, opens no round twice.
 */
final class ScheduleRunner {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 100;

    private record Failure(RoundSchedule.Occurrence round, String cause, Instant retryAt) {}

    private final RoundSchedule schedule;
    private final Function<OpenRoundRequest, CompletableFuture<Round>> opener;
    private final Consumer<Round> listener;
    private final PrintWriter err;
    private final Set<String> finishedNames = new HashSet<>();
    private final Map<String, Failure> failuresByName = new HashMap<>();

    /** @param listener receives each round once, when it is known to exist with the template's terms */
    ScheduleRunner(
            RoundSchedule schedule,
            Function<OpenRoundRequest, CompletableFuture<Round>> opener,
            Consumer<Round> listener,
            PrintWriter err) {
        this.schedule = schedule;
        this.opener = opener;
        this.listener = listener;
        this.err = err;
    }

    /** Returns the exit status for the rounds that it tried. A round that fails is tried again until its deadline. */
    int openDueRounds(Instant now) {
        for (Failure failure : List.copyOf(failuresByName.values())) {
            if (!failure.round().getDeadline().isAfter(now)) {
                report(failure.round(), "MISSED, its deadline has passed; the last failure was: " + failure.cause());
                failuresByName.remove(failure.round().name());
            }
        }
        List<RoundSchedule.Occurrence> due = schedule.listOccurrences(now, now);
        finishedNames.retainAll(due.stream().map(RoundSchedule.Occurrence::name).collect(Collectors.toSet()));
        int exitStatus = ExitStatus.SUCCESS;
        for (List<RoundSchedule.Occurrence> batch : due.stream()
                .filter(round -> needsAttempt(round, now))
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_REQUEST_COUNT))
                .toList()) {
            List<CompletableFuture<Round>> results =
                    batch.stream().map(this::sendRequest).toList();
            for (int index = 0; index < batch.size(); index++) {
                exitStatus = Math.max(exitStatus, awaitResult(batch.get(index), results.get(index), now));
            }
        }
        return exitStatus;
    }

    private boolean needsAttempt(RoundSchedule.Occurrence round, Instant now) {
        Failure failure = failuresByName.get(round.name());
        return !finishedNames.contains(round.name())
                && (failure == null || !failure.retryAt().isAfter(now));
    }

    private CompletableFuture<Round> sendRequest(RoundSchedule.Occurrence round) {
        try {
            boolean isRetry = failuresByName.containsKey(round.name());
            return opener.apply(schedule.createRequest(round, isRetry ? _ -> {} : note -> report(round, note)));
        } catch (ApiException e) {
            return CompletableFuture.failedFuture(e);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(InputErrors.create(String.valueOf(e.getMessage())));
        }
    }

    private int awaitResult(RoundSchedule.Occurrence round, CompletableFuture<Round> result, Instant now) {
        Failure previous = failuresByName.remove(round.name());
        try {
            listener.accept(await(result));
            finishedNames.add(round.name());
            return ExitStatus.SUCCESS;
        } catch (ApiException e) {
            if (e.getError().getCode() == ErrorCode.ERROR_CODE_ID_CONFLICT) {
                report(round, "is left as it is: " + Text.formatError(e.getError()));
                finishedNames.add(round.name());
                return ExitStatus.FAILURE;
            }
            String cause = e instanceof UnknownResultException unknown
                    ? Text.formatUnknownResult(unknown)
                    : JsonLayout.formatEnum(e.getError().getCode()) + ": "
                            + e.getError().getMessage();
            if (previous == null || !previous.cause().equals(cause)) {
                report(round, cause);
            }
            failuresByName.put(round.name(), new Failure(round, cause, now.plus(RETRY_INTERVAL)));
            return e.getError().getRetryable() ? ExitStatus.UNKNOWN_RESULT : ExitStatus.FAILURE;
        }
    }

    private void report(RoundSchedule.Occurrence round, String message) {
        ("troth: " + round.name() + ": " + message).lines().map(Text::sanitize).forEach(err::println);
        err.flush();
    }
}
