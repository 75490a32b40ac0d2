package dev.troth.node.api;

import static java.util.Objects.requireNonNull;

import dev.troth.core.block.ChainState;
import dev.troth.core.validation.Validation;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.ledger.InvariantViolation;
import dev.troth.node.api.PledgeCall.Group;
import dev.troth.node.api.PledgeCall.Submission;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.HeapBudget;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.MessageLocation;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes submissions and withdrawals from admission to the home's certified answer. All state belongs to the API
 * executor. Futures, timers and thread hand-offs are per group or per block, never per pledge.
 */
final class PledgeDispatcher {
    private static final int MAX_SUBMISSION_BYTES = 256 << 10;

    private record ArchivedAnswer(PledgeCall call, PledgeView pledge, MessageLocation location) {}

    private final Environment environment;
    private final SerialExecutor executor;
    private final ReplicaService replica;
    private final ReceiptReader receipts;
    private final WaitRegistry roundWaiters;
    private final HeapBudget heap;
    private final PledgeScheduler scheduler;

    /**
     * Work for the executor, in order. A command's result is added before its block, which can hold the answer, reaches
     * {@link #onCertified}. Unlike the executor's own queue, this one takes work without waking a thread.
     */
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();

    /** Each value heads a list through {@link PledgeCall#nextWaiting}, which almost always has one element. */
    private final Map<String, PledgeCall> waitingCallsByName = new HashMap<>();
    /**
     * The results, by identity, of the withdrawals' batches whose blocks have not reached {@link #onCertified}. Until
     * then, every answer is older than their commands.
     */
    private final Set<List<CommandResult>> resultsAwaitingBlock = Collections.newSetFromMap(new IdentityHashMap<>());
    /** In order of arrival, and so of expiry. */
    private final SequencedSet<Group> unexpiredGroups = new LinkedHashSet<>();

    private final Set<PledgeSink> unflushedSinks = new LinkedHashSet<>();
    private List<ArchivedAnswer> archivedAnswers = new ArrayList<>();
    private boolean expiryScheduled;

    PledgeDispatcher(
            Environment environment,
            SerialExecutor executor,
            ReplicaService replica,
            ReceiptReader receipts,
            WaitRegistry roundWaiters,
            HeapBudget heap) {
        this.environment = environment;
        this.executor = executor;
        this.replica = replica;
        this.receipts = receipts;
        this.roundWaiters = roundWaiters;
        this.heap = heap;
        scheduler = new PledgeScheduler(environment::getMonotonicNanos, executor, this::submit, this::refuseExpired);
    }

    /**
     * Any thread. Each call of {@code group}, which is not empty, has one submission and gets exactly one result. The
     * calling thread validates and submits them, so the executor does not wake until there is a result.
     */
    void dispatch(Group group, List<Submission> submissions) {
        group.startNanos = environment.getMonotonicNanos();
        // It runs ahead of the group's first result, which comes before the timeout.
        completions.add(() -> {
            unexpiredGroups.add(group);
            scheduleExpiry();
        });
        admit(submissions);
    }

    /** Call it before signalling the block's events, because it registers the calls that wait for them. */
    void onCertified(CertifiedBlock block) {
        handleAnswers(block.output().results(), block.output().answeredPledges(), block);
    }

    /**
     * Gives each answer only to calls whose commands executed before it. Every answer is newer than a PENDING pledge, so
     * this restricts only withdrawals. Another home's answers execute before the block's commands. This organization
     * answers right after each command, so its last answer about a pledge follows all of the block's withdrawals of it.
     *
     * @param block the source of receipts, or null to read them from the archive
     */
    void handleAnswers(
            List<List<CommandResult>> results, List<PledgeView> answeredPledges, @Nullable CertifiedBlock block) {
        runCompletions();
        advanceWaitingCalls(answeredPledges, _ -> true, block);
        int awaitingCount = resultsAwaitingBlock.size();
        results.forEach(resultsAwaitingBlock::remove);
        if (resultsAwaitingBlock.size() < awaitingCount) {
            advanceWaitingCalls(answeredPledges.reversed(), call -> call.localHome, block);
        }
        flush();
    }

    private void advanceWaitingCalls(
            List<PledgeView> answeredPledges, Predicate<PledgeCall> filter, @Nullable CertifiedBlock block) {
        if (waitingCallsByName.isEmpty()) {
            return;
        }
        for (PledgeView pledge : answeredPledges) {
            for (PledgeCall call = waitingCallsByName.remove(pledge.getName()), next; call != null; call = next) {
                next = call.nextWaiting;
                if (filter.test(call) && !resultsAwaitingBlock.contains(call.batchResults)) {
                    advance(call, pledge, block);
                } else {
                    call.nextWaiting = waitingCallsByName.put(call.pledgeName, call);
                }
            }
        }
    }

    private void admit(List<Submission> submissions) {
        List<Submission> admitted = new ArrayList<>(submissions.size());
        List<Submission> unreachable = new ArrayList<>();
        List<Submission> overBudget = new ArrayList<>();
        List<Submission> unaddressable = new ArrayList<>();
        Map<PledgeCall, ApiError> invalid = new LinkedHashMap<>();
        Map<String, Boolean> unreachableByHome = new HashMap<>();
        for (Submission submission : submissions) {
            ApiError error = Validation.validateCommand(submission.command(), replica.getOrganizationId());
            if (error != null) {
                invalid.put(submission.call(), error);
            } else if (Parameters.isDotSegment(
                    submission.command().getSubmitPledge().getName())) {
                unaddressable.add(submission);
            } else if (submission.command().hasSubmitPledge()
                    && unreachableByHome.computeIfAbsent(submission.getHomeId(), this::isUnreachable)) {
                unreachable.add(submission);
            } else if (submission.command().hasSubmitPledge() && heap.isExhausted()) {
                overBudget.add(submission);
            } else {
                admitted.add(submission);
            }
        }
        if (!invalid.isEmpty()) {
            enqueueCompletion(() -> invalid.forEach(this::fail));
        }
        scheduler.schedulePledges(admitted);
        submitOnlyRetries(unreachable, PledgeDispatcher::createUnreachableError);
        submitOnlyRetries(
                unaddressable,
                submission -> Parameters.createDotSegmentError(
                                submission.command().getSubmitPledge().getName())
                        .getError());
        submitOnlyRetries(overBudget, _ -> heap.createRefusal());
    }

    private void refuseExpired(List<Submission> submissions) {
        ApiError error = ApiErrors.create(
                ErrorCode.ERROR_CODE_OVERLOADED,
                "the caller's pledges arrive faster than the round's home answers them; this request held nothing");
        submissions.forEach(submission -> fail(submission.call(), error));
        flush();
    }

    /** An organization outside the federation is not unreachable: its rounds are unknown. */
    private boolean isUnreachable(String homeId) {
        if (homeId.equals(replica.getOrganizationId()) || replica.isReachable(homeId)) {
            return false;
        }
        ChainState chain = replica.getHistory().getChainState();
        return chain == null
                || chain.getInboxState().getFederation().getOrganizationsList().stream()
                        .anyMatch(organization -> organization.getId().equals(homeId));
    }

    /** A name that is already bound holds nothing new, so its status is available while new ones are refused. */
    private void submitOnlyRetries(List<Submission> submissions, Function<Submission, ApiError> createRefusal) {
        if (submissions.isEmpty()) {
            return;
        }
        CompletableFuture<Map<Boolean, List<Submission>>> partition = replica.read(
                true,
                queries -> submissions.stream()
                        .collect(Collectors.partitioningBy(submission -> !queries.mayAddMemory(submission.command()))));
        continueWith(partition, submissions, Submission::call, submissionsByBound -> {
            submit(submissionsByBound.getOrDefault(true, List.of()));
            for (Submission submission : submissionsByBound.getOrDefault(false, List.of())) {
                fail(submission.call(), createRefusal.apply(submission));
            }
        });
    }

    private static ApiError createUnreachableError(Submission submission) {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "the round's home, " + submission.getHomeId() + ", is unreachable; this request held nothing");
    }

    private void submit(List<Submission> submissions) {
        int start = 0;
        while (start < submissions.size()) {
            List<Command> commands = new ArrayList<>();
            for (int bytes = 0; bytes < MAX_SUBMISSION_BYTES && start + commands.size() < submissions.size(); ) {
                Command command = submissions.get(start + commands.size()).command();
                commands.add(command);
                bytes += command.getSerializedSize();
            }
            List<Submission> submitted = submissions.subList(start, start + commands.size());
            Caller caller = submitted.getFirst().call().group.caller;
            // The callback comes first, because this thread can be descheduled until later blocks have been handled.
            CompletableFuture<List<CommandResult>> result = new CompletableFuture<>();
            continueWith(result, submitted, Submission::call, results -> onResults(submitted, results));
            replica.submit(caller, commands, result);
            start += commands.size();
        }
    }

    private void onResults(List<Submission> submissions, List<CommandResult> results) {
        Map<String, List<Submission>> submissionsByUnknownRound = new LinkedHashMap<>();
        for (int index = 0; index < submissions.size(); index++) {
            Submission submission = submissions.get(index);
            if (submission.command().hasWithdrawPledge()) {
                resultsAwaitingBlock.add(results);
                submission.call().batchResults = results;
                submission.call().localHome = submission.getHomeId().equals(replica.getOrganizationId());
            }
            switch (results.get(index)) {
                case CommandResult.OfPledge(PledgeView pledge) -> advance(submission.call(), pledge, null);
                case CommandResult.Refused(ApiError error)
                when error.getCode() == ErrorCode.ERROR_CODE_UNKNOWN_ROUND
                        && submission.command().hasSubmitPledge() ->
                    submissionsByUnknownRound
                            .computeIfAbsent(
                                    submission.command().getSubmitPledge().getRoundId(), _ -> new ArrayList<>())
                            .add(submission);
                case CommandResult.Refused(ApiError error) -> fail(submission.call(), error);
                default -> throw new InvariantViolation("a pledge command has the result " + results.get(index));
            }
        }
        if (!submissionsByUnknownRound.isEmpty()) {
            awaitAnnouncements(submissions.getFirst().call().group, submissionsByUnknownRound);
        }
    }

    private void awaitAnnouncements(Group group, Map<String, List<Submission>> submissionsByUnknownRound) {
        if (group.announcementDeadlineNanos == null) {
            group.announcementDeadlineNanos =
                    environment.getMonotonicNanos() + ApiLimits.ANNOUNCEMENT_TIMEOUT.toNanos();
        }
        long deadlineNanos = group.announcementDeadlineNanos;
        submissionsByUnknownRound.keySet().stream()
                .map(Identifiers::getOrganizationId)
                .distinct()
                .forEach(replica::requestAnnouncements);
        submissionsByUnknownRound.forEach((roundId, waiting) ->
                roundWaiters.register(List.of(roundId), deadlineNanos, () -> submit(waiting), () -> {
                    ApiError error = UnknownRounds.createError(replica, roundId);
                    waiting.forEach(submission -> fail(submission.call(), error));
                    flush();
                }));
    }

    /** Finishes {@code call} with {@code pledge}, or keeps it waiting for the home's answer. */
    private void advance(PledgeCall call, PledgeView pledge, @Nullable CertifiedBlock block) {
        if (call.isUnanswered(pledge) && !call.group.expired) {
            call.pendingPledge = pledge;
            call.nextWaiting = waitingCallsByName.put(call.pledgeName, call);
            return;
        }
        boolean hasWaited = call.pendingPledge != null;
        call.pendingPledge = null;
        MessageLocation location = pledge.getAnswerLocation();
        if (hasWaited && pledge.isAbandonedWithoutAnswer()) {
            // The final error says that its attempt held nothing, which is true only of a repeat.
            fail(
                    call,
                    ApiErrors.create(
                            ErrorCode.ERROR_CODE_UNAVAILABLE,
                            "the round's home was retired while this request awaited its answer"));
        } else if (location == null) {
            finish(call).addResult(call, pledge, null);
        } else if (block != null && location.getHeight() == block.height()) {
            finish(call, /* isAnswered= */ true)
                    .addResult(call, pledge, block.proofs().getReceipt(location));
        } else {
            archivedAnswers.add(new ArchivedAnswer(call, pledge, location));
        }
    }

    private void readArchivedAnswers() {
        List<ArchivedAnswer> answers = archivedAnswers;
        archivedAnswers = new ArrayList<>();
        answers.stream()
                .collect(Collectors.partitioningBy(answer -> receipts.isOffloaded(answer.location())))
                .values()
                .stream()
                .filter(group -> !group.isEmpty())
                .forEach(this::readReceipts);
    }

    private void readReceipts(List<ArchivedAnswer> answers) {
        continueWith(
                receipts.readAll(answers.stream().map(ArchivedAnswer::location).toList()),
                answers,
                ArchivedAnswer::call,
                found -> {
                    for (int index = 0; index < answers.size(); index++) {
                        ArchivedAnswer answer = answers.get(index);
                        finish(answer.call()).addResult(answer.call(), answer.pledge(), found.get(index));
                    }
                });
    }

    private void scheduleExpiry() {
        if (!expiryScheduled && !unexpiredGroups.isEmpty()) {
            expiryScheduled = true;
            long delayNanos = Math.max(0, getRemainingNanos(unexpiredGroups.getFirst()));
            executor.schedule(Duration.ofNanos(delayNanos), this::expireGroups);
        }
    }

    private void expireGroups() {
        while (!unexpiredGroups.isEmpty() && getRemainingNanos(unexpiredGroups.getFirst()) <= 0) {
            Group group = unexpiredGroups.removeFirst();
            group.expired = true;
            for (PledgeCall call : group.calls) {
                if (call.pendingPledge != null) {
                    finishExpiredCalls(call.pledgeName);
                }
            }
        }
        expiryScheduled = false;
        scheduleExpiry();
        flush();
    }

    /** The calls of other groups that wait for the same pledge register again. */
    private void finishExpiredCalls(String pledgeName) {
        for (PledgeCall call = waitingCallsByName.remove(pledgeName), next; call != null; call = next) {
            next = call.nextWaiting;
            advance(call, requireNonNull(call.pendingPledge), null);
        }
    }

    private long getRemainingNanos(Group group) {
        return group.startNanos + ApiLimits.ANSWER_TIMEOUT.toNanos() - environment.getMonotonicNanos();
    }

    /** Continues on the API executor. If {@code future} fails, so does the call of each of {@code items}. */
    private <T, I> void continueWith(
            CompletableFuture<T> future, List<I> items, Function<I, PledgeCall> getCall, Consumer<T> continuation) {
        Futures.onCompletion(
                future,
                value -> enqueueCompletion(() -> continuation.accept(value)),
                error -> enqueueCompletion(() -> items.forEach(item -> fail(getCall.apply(item), error))));
    }

    private void enqueueCompletion(Runnable completion) {
        completions.add(completion);
        executor.execute(() -> {
            runCompletions();
            flush();
        });
    }

    private void runCompletions() {
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
    }

    private void fail(PledgeCall call, ApiError error) {
        finish(call).addError(call, error);
    }

    private PledgeSink finish(PledgeCall call) {
        return finish(call, /* isAnswered= */ false);
    }

    /** Counts {@code call} as finished, and returns the sink that takes its result. */
    private PledgeSink finish(PledgeCall call, boolean isAnswered) {
        scheduler.finishCall(call, isAnswered);
        Group group = call.group;
        group.finishedCount++;
        if (group.finishedCount == group.calls.size()) {
            unexpiredGroups.remove(group);
        }
        unflushedSinks.add(group.sink);
        return group.sink;
    }

    private void flush() {
        if (!archivedAnswers.isEmpty()) {
            readArchivedAnswers();
        }
        unflushedSinks.forEach(PledgeSink::flush);
        unflushedSinks.clear();
        scheduler.flushFinishedCalls();
    }
}
