package dev.troth.node.api;

import com.google.protobuf.Message;
import dev.troth.core.validation.Defaults;
import dev.troth.core.validation.Validation;
import dev.troth.core.view.ResourceView;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.Resource;
import dev.troth.proto.Role;
import dev.troth.proto.StoredFormerAgent;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers reads of resources and lists of rounds, filtered to what the caller may see. */
final class StateReads {
    /** In microseconds. A longer check of a resource waits in the {@link ScanQueue}. */
    private static final long MAX_UNQUEUED_CHECK_WORK = 500;

    private static final int MAX_UNDECIDED_ROUNDS_PER_READ = 1_000;

    /** A decided round costs up to three reads of the store. */
    private static final int MAX_DECIDED_ROUNDS_PER_READ = 100;

    private record Scoped<T>(@Nullable T value, ResourceScope scope) {}

    private final ReplicaService replica;
    private final OrganizationTime time;
    private final Executor queryExecutor;
    private final Executor smallViewExecutor;
    private final Executor bulkExecutor;
    private final ReceiptReader receipts;
    private final EffectHistoryReader effectHistory;
    private final FormerAgentReads formerReads;

    /** A resource's view is built on {@code smallViewExecutor} or {@code bulkExecutor}, so that no effect waits for it. */
    StateReads(
            ReplicaService replica,
            Executor queryExecutor,
            Executor smallViewExecutor,
            Executor bulkExecutor,
            ReceiptReader receipts,
            FormerAgentReads formerReads) {
        this.formerReads = formerReads;
        this.replica = replica;
        this.time = new OrganizationTime(replica);
        this.queryExecutor = queryExecutor;
        this.smallViewExecutor = smallViewExecutor;
        this.bulkExecutor = bulkExecutor;
        this.receipts = receipts;
        this.effectHistory = new EffectHistoryReader(replica, bulkExecutor);
    }

    CompletableFuture<Resource> getResource(Caller caller, GetResourceRequest request) {
        Parameters.requireName("name", request.getName());
        Optional<Window> window = parseWindow(request);
        return read(
                caller, request.getStale(), queries -> queries.getResource(request.getName()), (resource, scope) -> {
                    String id = Identifiers.join(replica.getOrganizationId(), request.getName());
                    if (resource == null) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_NOT_FOUND, "resource " + id + " does not exist");
                    }
                    StoredFormerAgent removal = formerReads.getRemovals(caller).get(id);
                    if (request.getHistory() && removal != null && !scope.contains(id)) {
                        return effectHistory
                                .readPage(id, resource, request.getAfter())
                                .thenCompose(page -> formerReads.filterHistory(page, removal));
                    }
                    scope.require(id, "resource " + id);
                    if (request.getHistory()) {
                        return effectHistory.readPage(id, resource, request.getAfter());
                    }
                    return CompletableFuture.supplyAsync(
                            () -> describeResource(resource, window),
                            resource.isLarge() ? bulkExecutor : smallViewExecutor);
                });
    }

    private static Optional<Window> parseWindow(GetResourceRequest request) {
        if (request.getStartMillis() == 0 && request.getEndMillis() == 0) {
            return Optional.empty();
        }
        Window window = Window.newBuilder()
                .setStartMillis(request.getStartMillis())
                .setEndMillis(request.getEndMillis())
                .build();
        ApiError invalid = Validation.validateWindow(window);
        if (invalid != null) {
            throw new ApiException(invalid);
        }
        return Optional.of(window);
    }

    private Resource describeResource(ResourceView view, Optional<Window> window) {
        Resource.Builder resource = view.toProto(time.getLowerBoundMillis()).toBuilder();
        window.map(view::computeFreeKw).ifPresent(resource::setFreeKw);
        window.map(view::computeFreeSharedKw).ifPresent(resource::setFreeSharedKw);
        return resource.build();
    }

    CompletableFuture<CheckResourceResponse> checkResource(
            Caller caller, PutResourceRequest request, long freeHeapBytes, ScanQueue scans) {
        ApiError invalid = Validation.validateCommand(
                Command.newBuilder().setPutResource(request).build(), replica.getOrganizationId());
        if (invalid != null) {
            throw new ApiException(invalid);
        }
        Parameters.requireAddressable(request);
        PutResourceRequest canonical = request.toBuilder()
                .setTerms(Defaults.apply(request.getTerms()))
                .setIfVersion(request.getIfVersion())
                .build();
        long clockMillis = time.getLowerBoundMillis();
        record Check(@Nullable ApiError refusal, CheckResourceResponse estimate) {}
        Function<StateQueries, Check> query = queries -> new Check(
                queries.checkPutResource(caller, canonical, clockMillis),
                queries.estimatePutResource(caller, canonical));
        return replica.read(
                        false,
                        queries -> queries.estimatePutWork(caller, canonical) <= MAX_UNQUEUED_CHECK_WORK
                                ? Optional.of(query.apply(queries))
                                : Optional.<Check>empty())
                .thenCompose(check -> check.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> scans.runScan(caller.getTokenName(), () -> replica.read(true, query))))
                .thenApply(check -> {
                    if (check.refusal() != null) {
                        throw new ApiException(check.refusal());
                    }
                    return check.estimate().toBuilder()
                            .setFreeBytes(Math.min(check.estimate().getFreeBytes(), freeHeapBytes))
                            .build();
                });
    }

    CompletableFuture<ListResourcesResponse> listResources(Caller caller, ListResourcesRequest request) {
        int limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
        return readPage(
                limit,
                ListResourcesResponse::getResourcesList,
                pageSize -> replica.read(
                                request.getStale(),
                                queries -> caller.getRole() == Role.ROLE_AGENT
                                        ? queries.listResourcesOfAgent(
                                                caller.getSubject(), request.getAfter(), pageSize)
                                        : queries.listResources(request.getAfter(), pageSize))
                        .thenApplyAsync(Function.identity(), queryExecutor));
    }

    CompletableFuture<ListRoundsResponse> listRounds(ListRoundsRequest request) {
        return readPage(
                Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE),
                ListRoundsResponse::getRoundsList,
                pageSize -> appendRounds(ListRoundsResponse.newBuilder(), request, pageSize));
    }

    /** Fills {@code page} up to {@code limit} in several reads, between which the fold executes blocks. */
    private CompletableFuture<ListRoundsResponse> appendRounds(
            ListRoundsResponse.Builder page, ListRoundsRequest request, int limit) {
        int readLimit = Math.min(
                limit - page.getRoundsCount(),
                request.getDecided() ? MAX_DECIDED_ROUNDS_PER_READ : MAX_UNDECIDED_ROUNDS_PER_READ);
        return replica.read(
                        request.getStale(),
                        queries -> queries.listRounds(request.getDecided(), request.getAfter(), readLimit))
                .thenComposeAsync(
                        part -> {
                            page.addAllRounds(part.getRoundsList()).setNextCursor(part.getNextCursor());
                            if (page.getNextCursor().isEmpty()
                                    || page.getRoundsCount() == limit
                                    || isTooLarge(page.getRoundsList())) {
                                return CompletableFuture.completedFuture(page.build());
                            }
                            // A stale read cannot observe an earlier state than the first read did.
                            return appendRounds(
                                    page,
                                    request.toBuilder()
                                            .setAfter(page.getNextCursor())
                                            .setStale(true)
                                            .build(),
                                    limit);
                        },
                        queryExecutor);
    }

    /** Runs {@code query} on the fold thread and {@code continuation} on the query executor. */
    private <T, R> CompletableFuture<R> read(
            Caller caller,
            boolean stale,
            Function<StateQueries, @Nullable T> query,
            BiFunction<@Nullable T, ResourceScope, CompletableFuture<R>> continuation) {
        return replica.read(stale, queries -> new Scoped<T>(query.apply(queries), ResourceScope.read(queries, caller)))
                .thenComposeAsync(result -> continuation.apply(result.value(), result.scope()), queryExecutor);
    }

    /** A cursor is opaque here, so a page that is too large is read again with half the limit. */
    private <T> CompletableFuture<T> readPage(
            int limit, Function<T, List<? extends Message>> getItems, IntFunction<CompletableFuture<T>> reader) {
        return reader.apply(limit)
                .thenCompose(page -> limit > 1 && isTooLarge(getItems.apply(page))
                        ? readPage(limit / 2, getItems, reader)
                        : CompletableFuture.completedFuture(page));
    }

    private static boolean isTooLarge(List<? extends Message> items) {
        return items.stream().mapToLong(Message::getSerializedSize).sum() > ApiLimits.MAX_PAGE_BYTES;
    }

    CompletableFuture<Receipt> getAdmission(String id) {
        Parameters.requireName("id", id);
        return replica.read(false, queries -> Optional.ofNullable(queries.findAdmission(id)))
                .thenCompose(location -> receipts.read(location.orElse(null)))
                .thenApply(receipt -> receipt.orElseThrow(() -> ApiErrors.createException(
                        ErrorCode.ERROR_CODE_NOT_FOUND,
                        "organization id=" + id + " was not admitted under rules version 4 or later")));
    }
}
