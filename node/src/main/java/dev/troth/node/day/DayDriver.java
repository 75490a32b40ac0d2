package dev.troth.node.day;

import dev.troth.core.day.DayVerifier;
import dev.troth.core.home.day.DayAttempt;
import dev.troth.core.home.day.DayReview;
import dev.troth.core.home.day.DayTask;
import dev.troth.core.view.CommandResult;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.DayProposal;
import dev.troth.proto.Role;
import dev.troth.solver.DaySolver;
import dev.troth.solver.SolverOptions;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the work of each {@link DayTask}. Every replica computes the review, and the leader runs the solver and submits the
 * commands. The state lists a task until its round is decided, so a later tick or another leader repeats what has failed.
 *
 * <p>Runs on one executor, except for {@link #onExecuted}.
 */
public final class DayDriver {
    /** Logs commands. */
    @FunctionalInterface
    public interface Submitter {
        void submit(Caller caller, List<Command> commands, CompletableFuture<List<CommandResult>> result);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(DayDriver.class);

    /** No token has an empty name. */
    private static final Caller CALLER =
            Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build();

    /** The fold verifies so many pledges in less time than one more block would add. */
    private static final int MAX_INLINE_PLEDGE_COUNT = 500;

    /** Each further search has another seed and four times the steps. */
    private static final int MAX_SEARCH_COUNT = 3;

    // A search has so many steps for each pair of pledges, which keeps a small round's latency in milliseconds.
    private static final long STEPS_PER_PAIR = 2_000;
    private static final long MIN_STEPS = 150_000;

    private static final long MIN_SEARCH_MILLIS = 50;

    /** The steps end a day's first search within about 6 s of CPU time. This timeout allows for a leader without a free core. */
    private static final long MAX_DAY_SEARCH_MILLIS = 20_000;

    private static final int MAX_SEARCH_WORKER_COUNT = 2;

    /** The driver's part of one attempt. */
    private static final class Progress {
        DayTask task;

        @Nullable
        DayReview startedReview;

        @Nullable
        DayReview computedReview;
        /** Set to cancel the running search. Null if none runs. */
        @Nullable
        AtomicBoolean cancellation;

        int searchCount;
        /** The block time from which this replica has been the leader for the attempt, or 0. */
        long leadMillis;

        @Nullable
        DayProposal unsentProposal;

        /** A command's result can precede the task that shows its proposal. */
        int loggedProposalCount;

        boolean isSubmitting;
        boolean awaitsTick;

        Progress(DayTask task) {
            this.task = task;
        }

        void cancelSearch() {
            if (cancellation != null) {
                cancellation.set(true);
                cancellation = null;
                searchCount--;
            }
        }
    }

    /** A day takes seconds, so rounds without intervals have workers of their own. */
    private record Workers(LongTaskQueue reviews, LongTaskQueue searches) {}

    private final Environment environment;
    private final Executor executor;
    private final Submitter submitter;
    private final BooleanSupplier isLeader;
    private final Workers dayWorkers;
    private final Workers zoneWorkers;

    private Map<String, Progress> progressByRoundId = new LinkedHashMap<>();
    private long blockMillis;
    /** Confined to the thread of {@link #onExecuted}. */
    private boolean hadTasks;

    public DayDriver(Environment environment, Executor executor, Submitter submitter, BooleanSupplier isLeader) {
        this.environment = environment;
        this.executor = executor;
        this.submitter = submitter;
        this.isLeader = isLeader;
        dayWorkers = createWorkers("day");
        zoneWorkers = createWorkers("zone");
    }

    /** Call it on the fold's executor after each block. */
    public void onExecuted(List<DayTask> tasks, long timeMillis) {
        if (hadTasks || !tasks.isEmpty()) {
            executor.execute(() -> updateTasks(tasks, timeMillis));
        }
        hadTasks = !tasks.isEmpty();
    }

    public void onTick() {
        for (Progress progress : progressByRoundId.values()) {
            progress.awaitsTick = false;
            advanceTask(progress);
        }
    }

    private Workers createWorkers(String name) {
        return new Workers(
                new LongTaskQueue(environment, executor, name + "-review", 1),
                new LongTaskQueue(environment, executor, name + "-search", MAX_SEARCH_WORKER_COUNT));
    }

    private void updateTasks(List<DayTask> tasks, long timeMillis) {
        blockMillis = timeMillis;
        Map<String, Progress> previous = progressByRoundId;
        progressByRoundId = new LinkedHashMap<>();
        for (DayTask task : tasks) {
            Progress progress = previous.get(task.roundId());
            if (progress != null && progress.task.attempt() == task.attempt()) {
                previous.remove(task.roundId());
                progress.task = task;
            } else {
                progress = new Progress(task);
            }
            progressByRoundId.put(task.roundId(), progress);
        }
        previous.values().forEach(Progress::cancelSearch);
        progressByRoundId.values().forEach(this::advanceTask);
    }

    private void advanceTask(Progress progress) {
        DayTask task = progress.task;
        if (!progress.equals(progressByRoundId.get(task.roundId()))) {
            return;
        }
        DayReview review = task.review();
        if (!review.equals(progress.startedReview)) {
            startReview(progress, review);
        }
        if (review.hasProposal() || !isLeader.getAsBoolean()) {
            progress.cancelSearch();
            progress.unsentProposal = null;
        }
        if (!isLeader.getAsBoolean()) {
            progress.leadMillis = 0;
            progress.searchCount = 0;
            return;
        }
        progress.leadMillis = progress.leadMillis == 0 ? blockMillis : progress.leadMillis;
        if (!review.hasProposal()
                && task.proposalCount() >= progress.loggedProposalCount
                && progress.cancellation == null
                && progress.unsentProposal == null
                && progress.searchCount < MAX_SEARCH_COUNT) {
            startSearch(progress);
        }
        if (!progress.isSubmitting && !progress.awaitsTick) {
            submitCommands(progress, listCommands(progress));
        }
    }

    private List<Command> listCommands(Progress progress) {
        DayTask task = progress.task;
        if (progress.unsentProposal != null) {
            Command proposal = task.createProposal(progress.unsentProposal);
            return task.review().getAttempt().getPledgeCount() <= MAX_INLINE_PLEDGE_COUNT
                    ? List.of(proposal, task.createSearchEnd(/* followsProposal= */ true))
                    : List.of(proposal);
        }
        long timeoutMillis = Math.min(task.cutoffMillis(), progress.leadMillis + DayTask.SEARCH_TIMEOUT_MILLIS);
        return !task.isSearchEnded()
                        && task.review().equals(progress.computedReview)
                        && (task.review().hasProposal() || blockMillis >= timeoutMillis)
                ? List.of(task.createSearchEnd(/* followsProposal= */ false))
                : List.of();
    }

    private void submitCommands(Progress progress, List<Command> commands) {
        if (commands.isEmpty()) {
            return;
        }
        progress.isSubmitting = true;
        DayTask submittedTask = progress.task;
        var result = new CompletableFuture<List<CommandResult>>();
        submitter.submit(CALLER, commands, result);
        var _ = result.whenCompleteAsync(
                (results, failure) -> {
                    progress.isSubmitting = false;
                    if (failure != null) {
                        LOGGER.info(
                                "The solver's command failed: round_id={}: {}",
                                submittedTask.roundId(),
                                failure.getMessage());
                    } else if (commands.getFirst().hasProposeDay()
                            && results.stream().noneMatch(CommandResult.Refused.class::isInstance)) {
                        progress.unsentProposal = null;
                        progress.loggedProposalCount = submittedTask.proposalCount() + 1;
                    }
                    // A command without an effect would otherwise be repeated at once.
                    progress.awaitsTick = progress.task.equals(submittedTask);
                    advanceTask(progress);
                },
                executor);
    }

    private void startReview(Progress progress, DayReview review) {
        progress.startedReview = review;
        selectWorkers(review.getAttempt())
                .reviews
                .submitTask(
                        () -> {
                            review.computeResult();
                            return review;
                        },
                        computed -> {
                            progress.computedReview = computed;
                            advanceTask(progress);
                        });
    }

    private void startSearch(Progress progress) {
        DayTask task = progress.task;
        DayAttempt attempt = task.review().getAttempt();
        var cancellation = new AtomicBoolean();
        int searchIndex = progress.searchCount++;
        progress.cancellation = cancellation;
        SolverOptions options = createOptions(task, searchIndex).withCancellation(cancellation::get);
        selectWorkers(attempt)
                .searches
                .submitTask(
                        () -> cancellation.get()
                                ? Optional.<DayProposal>empty()
                                : searchProposal(task, options, searchIndex == MAX_SEARCH_COUNT - 1),
                        proposal -> {
                            if (!cancellation.get()) {
                                progress.cancellation = null;
                                progress.unsentProposal = proposal.orElse(null);
                                advanceTask(progress);
                            }
                        });
    }

    private SolverOptions createOptions(DayTask task, int searchIndex) {
        SolverOptions defaults = SolverOptions.DEFAULT;
        long pledgeCount = task.review().getAttempt().getPledgeCount();
        long steps = Math.clamp(STEPS_PER_PAIR * pledgeCount * pledgeCount, MIN_STEPS, defaults.maxSteps());
        long maxMillis = task.review().getAttempt().getTerms().hasIntervals()
                ? MAX_DAY_SEARCH_MILLIS
                : defaults.timeout().toMillis() << searchIndex;
        long timeoutMillis = Math.clamp((task.cutoffMillis() - blockMillis) / 2, MIN_SEARCH_MILLIS, maxMillis);
        return new SolverOptions(
                steps << (2 * searchIndex),
                Duration.ofMillis(timeoutMillis),
                defaults.targetGap(),
                defaults.seed() + searchIndex,
                environment::getMonotonicNanos,
                defaults.isCancelled());
    }

    /**
     * A defect of the solver must not halt the replica, because the round can take its baseline. The last search reports that
     * it found nothing only if no near cutoff has shortened it, so a lack of time lets the round expire, and does not abort it.
     */
    private Optional<DayProposal> searchProposal(DayTask task, SolverOptions options, boolean isLast) {
        DayVerifier verifier = task.review().getAttempt().getVerifier();
        long startNanos = environment.getMonotonicNanos();
        DayProposal proposal;
        try {
            proposal = DaySolver.solveDay(verifier, options);
        } catch (RuntimeException e) {
            LOGGER.error("The solver failed: round_id={} attempt={}", task.roundId(), task.attempt(), e);
            return Optional.empty();
        }
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - startNanos);
        if (task.review().getAttempt().getTerms().hasIntervals() || proposal == null) {
            LOGGER.info(
                    "The solver has ended: round_id={} attempt={} pledges={} has_result={} elapsed_ms={}",
                    task.roundId(),
                    task.attempt(),
                    verifier.getDay().getPledgeCount(),
                    proposal != null,
                    elapsedMillis);
        }
        boolean isComplete = options.timeout().compareTo(SolverOptions.DEFAULT.timeout()) >= 0
                || elapsedMillis < options.timeout().toMillis() / 2;
        if (proposal == null && isLast && isComplete) {
            return Optional.of(DayProposal.newBuilder()
                    .setCandidatesHash(verifier.hashCandidates())
                    .build());
        }
        return Optional.ofNullable(proposal);
    }

    private Workers selectWorkers(DayAttempt attempt) {
        return attempt.getTerms().hasIntervals() ? dayWorkers : zoneWorkers;
    }
}
