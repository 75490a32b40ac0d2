package dev.troth.node.api;

import dev.troth.core.block.ChainState;
import dev.troth.core.validation.Validation;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.ledger.InvariantViolation;
import dev.troth.node.api.PledgeCall.Group;
import dev.troth.node.history.CertifiedBlock;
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
import java.util.HashMap;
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

    /**
     * A command's result must be handled before its block, which can hold the answer. The executor's queue does not
     * give that order: a future that completes before its callback is attached would enqueue behind the block.
     */
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();

    private final Map<String, List<PledgeCall>> waitingCallsByName = new HashMap<>();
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
            WaitRegistry roundWaiters) {
        this.environment = environment;
        this.executor = executor;
        this.replica = replica;
        this.receipts = receipts;
        this.roundWaiters = roundWaiters;
    }

    /** Any thread. Each call of {@code group}, which is not empty, gets exactly one result. */
    void dispatch(Group group) {
        executor.execute(() -> {
            group.startNanos = environment.getMonotonicNanos();
            unexpiredGroups.add(group);
            scheduleExpiry();
            admit(group);
            flush();
        });
    }

    /** Call it before signalling the block's events, because it registers the calls that wait for them. */
    void onCertified(CertifiedBlock block) {
        runCompletions();
        if (!waitingCallsByName.isEmpty()) {
            for (PledgeView pledge : block.output().answeredPledges()) {
                List<PledgeCall> calls = waitingCallsByName.remove(pledge.getName());
                if (calls != null) {
                    for (PledgeCall call : calls) {
                        advance(call, pledge, block);
                    }
                }
            }
        }
        flush();
    }

    private void admit(Group group) {
        List<PledgeCall> admitted = new ArrayList<>(group.calls.size());
        List<PledgeCall> unreachable = new ArrayList<>();
        Map<String, Boolean> unreachableByHome = new HashMap<>();
        for (PledgeCall call : group.calls) {
            ApiError error = Validation.validateCommand(call.command, replica.getOrganizationId());
            if (error != null) {
                fail(call, error);
            } else if (call.command.hasSubmitPledge()
                    && unreachableByHome.computeIfAbsent(getHomeId(call), this::isUnreachable)) {
                unreachable.add(call);
            } else {
                admitted.add(call);
            }
        }
        submit(admitted);
        if (!unreachable.isEmpty()) {
            submitOnlyRetries(unreachable);
        }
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

    /** A name that is already bound holds nothing new, so its status is available while the home is unreachable. */
    private void submitOnlyRetries(List<PledgeCall> calls) {
        CompletableFuture<Map<Boolean, List<PledgeCall>>> partition = replica.read(
                true,
                queries -> calls.stream()
                        .collect(Collectors.partitioningBy(call ->
                                queries.getPledge(call.command.getSubmitPledge().getName()) != null)));
        continueWith(partition, calls, callsByBound -> {
            submit(callsByBound.getOrDefault(true, List.of()));
            for (PledgeCall call : callsByBound.getOrDefault(false, List.of())) {
                String message = "the round's home, " + getHomeId(call) + ", is unreachable; this request held nothing";
                fail(call, ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, message));
            }
        });
    }

    private void submit(List<PledgeCall> calls) {
        int start = 0;
        while (start < calls.size()) {
            List<Command> commands = new ArrayList<>();
            for (int bytes = 0; bytes < MAX_SUBMISSION_BYTES && start + commands.size() < calls.size(); ) {
                Command command = calls.get(start + commands.size()).command;
                commands.add(command);
                bytes += command.getSerializedSize();
            }
            List<PledgeCall> submitted = calls.subList(start, start + commands.size());
            Caller caller = submitted.getFirst().group.caller;
            continueWith(replica.submit(caller, commands), submitted, results -> onResults(submitted, results));
            start += commands.size();
        }
    }

    private void onResults(List<PledgeCall> calls, List<CommandResult> results) {
        Map<String, Map<PledgeCall, ApiError>> errorsByUnknownRound = new LinkedHashMap<>();
        for (int index = 0; index < calls.size(); index++) {
            PledgeCall call = calls.get(index);
            switch (results.get(index)) {
                case CommandResult.OfPledge(PledgeView pledge) -> advance(call, pledge, null);
                case CommandResult.Refused(ApiError error)
                when error.getCode() == ErrorCode.ERROR_CODE_UNKNOWN_ROUND && call.command.hasSubmitPledge() ->
                    errorsByUnknownRound
                            .computeIfAbsent(call.command.getSubmitPledge().getRoundId(), _ -> new LinkedHashMap<>())
                            .put(call, error);
                case CommandResult.Refused(ApiError error) -> fail(call, error);
                default -> throw new InvariantViolation("a pledge command has the result " + results.get(index));
            }
        }
        if (!errorsByUnknownRound.isEmpty()) {
            awaitAnnouncements(calls.getFirst().group, errorsByUnknownRound);
        }
    }

    private void awaitAnnouncements(Group group, Map<String, Map<PledgeCall, ApiError>> errorsByUnknownRound) {
        if (group.announcementDeadlineNanos == null) {
            group.announcementDeadlineNanos =
                    environment.getMonotonicNanos() + ApiLimits.ANNOUNCEMENT_TIMEOUT.toNanos();
        }
        long deadlineNanos = group.announcementDeadlineNanos;
        errorsByUnknownRound.forEach((roundId, errors) -> roundWaiters.register(
                List.of(roundId), deadlineNanos, () -> submit(List.copyOf(errors.keySet())), () -> {
                    errors.forEach(this::fail);
                    flush();
                }));
    }

    /** Finishes {@code call} with {@code pledge}, or keeps it waiting for the home's answer. */
    private void advance(PledgeCall call, PledgeView pledge, @Nullable CertifiedBlock block) {
        if (call.isUnanswered(pledge) && !call.group.expired) {
            call.pendingPledge = pledge;
            waitingCallsByName
                    .computeIfAbsent(pledge.getName(), _ -> new ArrayList<>(1))
                    .add(call);
            return;
        }
        call.pendingPledge = null;
        MessageLocation location = pledge.getAnswerLocation();
        if (location == null) {
            finish(call).addResult(call, pledge, null);
        } else if (block != null && location.getHeight() == block.height()) {
            finish(call).addResult(call, pledge, block.proofs().getReceipt(location));
        } else {
            archivedAnswers.add(new ArchivedAnswer(call, pledge, location));
        }
    }

    private void readArchivedAnswers() {
        List<ArchivedAnswer> answers = archivedAnswers;
        archivedAnswers = new ArrayList<>();
        continueWith(
                receipts.readAll(answers.stream().map(ArchivedAnswer::location).toList()),
                answers.stream().map(ArchivedAnswer::call).toList(),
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
                PledgeView pledge = call.pendingPledge;
                if (pledge != null) {
                    waitingCallsByName.computeIfPresent(
                            pledge.getName(), (_, calls) -> calls.remove(call) && calls.isEmpty() ? null : calls);
                    advance(call, pledge, null);
                }
            }
        }
        expiryScheduled = false;
        scheduleExpiry();
        flush();
    }

    private long getRemainingNanos(Group group) {
        return group.startNanos + ApiLimits.ANSWER_TIMEOUT.toNanos() - environment.getMonotonicNanos();
    }

    /** Continues on the API executor. If {@code future} fails, so do {@code calls}. */
    private <T> void continueWith(CompletableFuture<T> future, List<PledgeCall> calls, Consumer<T> continuation) {
        Futures.onCompletion(
                future,
                value -> enqueueCompletion(() -> continuation.accept(value)),
                error -> enqueueCompletion(() -> calls.forEach(call -> fail(call, error))));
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

    /** Counts {@code call} as finished, and returns the sink that takes its result. */
    private PledgeSink finish(PledgeCall call) {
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
    }

    private static String getHomeId(PledgeCall call) {
        return Identifiers.getOrganizationId(call.command.getSubmitPledge().getRoundId());
    }
}
