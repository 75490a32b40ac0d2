package dev.troth.node.api;

import dev.troth.core.view.PledgeListing;
import dev.troth.core.view.PledgeRange;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListPledgesRequest;
import dev.troth.proto.ListPledgesResponse;
import dev.troth.proto.Pledge;
import dev.troth.protocol.ApiErrors;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Fills one page of ListPledges in several reads, between which the fold executes blocks. */
final class PledgeListPage {
    /** A page ends here even if it is empty, so that no filter makes a request long. */
    private static final int MAX_READ_COUNT = 20;

    /** Decoded conditions can take 40 times as much. */
    private static final int MAX_TERMS_BYTES = 512 << 10;

    private record Snapshot(PledgeListing listing, Predicate<String> resourceFilter) {}

    private final ReplicaService replica;
    private final Executor executor;
    private final Caller caller;
    private final ListPledgesRequest request;
    private final int limit;
    private final ListPledgesResponse.Builder page = ListPledgesResponse.newBuilder();
    private long termsBytes;
    private long pageBytes;
    private int readCount;

    /** {@code executor} decodes the pledges. */
    PledgeListPage(ReplicaService replica, Executor executor, Caller caller, ListPledgesRequest request) {
        this.replica = replica;
        this.executor = executor;
        this.caller = caller;
        this.request = request;
        limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
        if (!request.getResource().isEmpty()) {
            Parameters.requireId("resource", request.getResource());
        }
        page.setNextCursor(request.getAfter());
    }

    CompletableFuture<ListPledgesResponse> fillPage() {
        String after = page.getNextCursor();
        String resourceId = request.getResource();
        // A stale read cannot observe an earlier state than the first read did.
        return replica.read(request.getStale() || readCount > 0, queries -> {
                    ResourceScope scope = ResourceScope.read(queries, caller);
                    if (!resourceId.isEmpty()) {
                        scope.require(resourceId, "resource " + resourceId);
                        if (!queries.hasResource(resourceId)) {
                            throw ApiErrors.createException(
                                    ErrorCode.ERROR_CODE_NOT_FOUND,
                                    "resource " + resourceId + " does not exist in " + replica.getOrganizationId());
                        }
                    }
                    return new Snapshot(
                            queries.listOwnPledges(after, !request.getUndecided()),
                            resourceId.isEmpty() ? scope::contains : resourceId::equals);
                })
                .thenComposeAsync(
                        snapshot -> {
                            page.setNextCursor(addPledges(snapshot));
                            boolean isComplete =
                                    page.getNextCursor().isEmpty() || isFull() || ++readCount == MAX_READ_COUNT;
                            return isComplete ? CompletableFuture.completedFuture(page.build()) : fillPage();
                        },
                        executor);
    }

    /** Returns the next cursor. */
    private String addPledges(Snapshot snapshot) {
        for (PledgeListing.Segment segment : snapshot.listing().segments()) {
            int maxCount = isFull() ? 0 : limit - page.getPledgesCount();
            PledgeRange.Page decoded =
                    segment.decoder().listPledges(snapshot.resourceFilter(), maxCount, MAX_TERMS_BYTES - termsBytes);
            for (Pledge pledge : decoded.pledges()) {
                page.addPledges(pledge);
                termsBytes += pledge.getTerms().getSerializedSize();
                pageBytes += pledge.getSerializedSize();
            }
            if (decoded.endIndex() < segment.endIndex()) {
                return segment.cursorPrefix() + decoded.endIndex();
            }
        }
        return snapshot.listing().nextCursor();
    }

    private boolean isFull() {
        return page.getPledgesCount() == limit
                || termsBytes >= MAX_TERMS_BYTES
                || pageBytes >= ApiLimits.MAX_PAGE_BYTES;
    }
}
