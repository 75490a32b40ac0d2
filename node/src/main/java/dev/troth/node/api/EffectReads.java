package dev.troth.node.api;

import dev.troth.core.view.IssuedEffect;
import dev.troth.node.api.feed.EffectFeed;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the effect feed: cursors, each caller's scope, and long polling. */
final class EffectReads {
    /** Signalled for every effect. No resource has this id. */
    private static final String ANY_RESOURCE = "";

    /** A larger scope waits for any effect, because registering its keys would delay the API executor's pledges. */
    private static final int MAX_WAIT_KEY_COUNT = 1_000;

    private final ReplicaService replica;
    private final EffectFeed feed;
    private final Executor queryExecutor;
    private final WaitRegistry waiters;
    /** A cursor names its organization, so that another organization refuses it instead of skipping effects. */
    private final Pattern cursorPattern;

    /**
     * A caller's scope, with the feed's length when that scope was read. A page must stop at {@code end}: a later effect
     * may be on a resource that the caller has gained since, and the cursor would skip it for good.
     */
    private record FeedView(ResourceScope scope, long end) {}

    EffectReads(ReplicaService replica, EffectFeed feed, Executor queryExecutor, WaitRegistry waiters) {
        this.replica = replica;
        this.feed = feed;
        this.queryExecutor = queryExecutor;
        this.waiters = waiters;
        this.cursorPattern = Pattern.compile(Pattern.quote(replica.getOrganizationId()) + ":([0-9]{1,18})");
    }

    /** Call it on the API executor. */
    void onEffectsIssued(List<IssuedEffect> effects) {
        if (!waiters.isEmpty()) {
            effects.forEach(effect -> waiters.signal(effect.resourceId()));
            waiters.signal(ANY_RESOURCE);
        }
    }

    CompletableFuture<ListEffectsResponse> listEffects(Caller caller, ListEffectsRequest request) {
        long start = parseCursor(request.getAfter());
        int limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
        Duration wait = Parameters.getWait(request.getWaitMillis());
        if (!request.getResource().isEmpty()) {
            Parameters.requireId("resource", request.getResource());
        }
        return readView(caller, request, request.getStale()).thenCompose(view -> {
            // A stale read may reach a replica that is behind the one that issued the cursor.
            if (!request.getStale() && start > feed.getCount()) {
                throw createCursorError(request.getAfter());
            }
            CompletableFuture<FeedView> finalView = wait.isZero()
                    ? CompletableFuture.completedFuture(view)
                    : waitForEffect(start, view.scope(), wait).thenCompose(_ -> readView(caller, request, true));
            return finalView.thenCompose(current -> readPage(start, current, limit));
        });
    }

    private CompletableFuture<FeedView> readView(Caller caller, ListEffectsRequest request, boolean stale) {
        record Lookup(FeedView view, boolean hasResource) {}
        String resourceId = request.getResource();
        return replica.read(
                        stale,
                        queries -> new Lookup(
                                new FeedView(ResourceScope.read(queries, caller), feed.getCount()),
                                !resourceId.isEmpty() && queries.hasResource(resourceId)))
                .thenApply(lookup -> {
                    FeedView view = lookup.view();
                    if (resourceId.isEmpty()) {
                        return view;
                    }
                    view.scope().require(resourceId, "resource " + resourceId);
                    // An empty page would be indistinguishable from a resource that was never dispatched.
                    if (!lookup.hasResource()) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_NOT_FOUND,
                                "resource " + resourceId + " does not exist in " + replica.getOrganizationId());
                    }
                    return new FeedView(new ResourceScope(new TreeSet<>(List.of(resourceId))), view.end());
                });
    }

    private CompletableFuture<Boolean> waitForEffect(long start, ResourceScope scope, Duration timeout) {
        Set<String> resourceIds = scope.resourceIds();
        Collection<String> keys =
                resourceIds == null || resourceIds.size() > MAX_WAIT_KEY_COUNT ? List.of(ANY_RESOURCE) : resourceIds;
        AtomicLong position = new AtomicLong(start);
        Supplier<Boolean> hasEffect = () -> {
            EffectFeed.Page page = feed.read(position.get(), Long.MAX_VALUE, resourceIds, 1);
            position.set(page.nextSequence());
            return !page.effects().isEmpty();
        };
        return waiters.waitUntil(keys, timeout, () -> CompletableFuture.supplyAsync(hasEffect, queryExecutor));
    }

    private CompletableFuture<ListEffectsResponse> readPage(long start, FeedView view, int limit) {
        return CompletableFuture.supplyAsync(
                () -> {
                    EffectFeed.Page page =
                            feed.read(start, view.end(), view.scope().resourceIds(), limit);
                    return ListEffectsResponse.newBuilder()
                            .addAllEffects(page.effects())
                            .setNextCursor(replica.getOrganizationId() + ':' + page.nextSequence())
                            .build();
                },
                queryExecutor);
    }

    private long parseCursor(String cursor) {
        if (cursor.isEmpty() || cursor.equals("0")) {
            return 0;
        }
        Matcher matcher = cursorPattern.matcher(cursor);
        if (!matcher.matches()) {
            throw createCursorError(cursor);
        }
        return Long.parseLong(matcher.group(1));
    }

    private ApiException createCursorError(String cursor) {
        return InputErrors.createMismatch("after", "a next_cursor from " + replica.getOrganizationId(), cursor);
    }
}
