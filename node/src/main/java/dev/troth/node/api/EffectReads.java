package dev.troth.node.api;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Feature;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.PledgeView;
import dev.troth.node.api.feed.AgentGrants;
import dev.troth.node.api.feed.EffectFeed;
import dev.troth.node.api.feed.FeedCursor;
import dev.troth.node.api.feed.FeedPage;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Caller;
import dev.troth.proto.Effect;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Role;
import dev.troth.proto.StoredFormerAgent;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the effect feed: cursors, each caller's scope, and long polling. */
final class EffectReads {
    /** Signalled for every entry. No resource has this id. */
    private static final String ANY_RESOURCE = "";

    /** Followed by a subject, it is signalled when that agent gains a resource. No resource id has a space. */
    private static final String AGENT_KEY_PREFIX = "agent ";

    /** A larger scope waits for any entry, because registering its keys would delay the API executor's pledges. */
    private static final int MAX_WAIT_KEY_COUNT = 1_000;

    private static final long WAIT_KEY_COST = 256;
    /** Each active effect costs a lookup on the fold thread, which may read the disk. */
    private static final int MAX_LOOKUPS_PER_READ = 100;

    /** In reads of the store, about 30 µs each. A page that needs more continues on the history executor. */
    private static final int MAX_POLL_READ_COUNT = 16;

    /** On the history executor, tokens take turns after this many. */
    private static final int HISTORY_READS_PER_TURN = 128;

    private final Environment environment;
    private final ReplicaService replica;
    private final EffectFeed feed;
    private final AgentGrants grants;
    private final FormerAgentReads formerReads;
    private final ScopeCache scopes;
    private final AdmissionControl admission;
    private final Executor queryExecutor;
    private final FairExecutor historyExecutor;
    private final WaitRegistry waiters;

    /**
     * What a caller may read.
     *
     * @param grantHeight that of its latest grant, or 0 if it reads no other resource
     * @param removals by id, the resources outside {@code scope} of which it is a former agent
     */
    private record Access(ResourceScope scope, long grantHeight, Map<String, StoredFormerAgent> removals) {
        Access(ResourceScope scope, long grantHeight) {
            this(scope, grantHeight, Map.of());
        }

        /** Returns null for every resource. */
        @Nullable
        Set<String> getResourceIds() {
            Set<String> ids = scope.resourceIds();
            return ids == null || removals.isEmpty() ? ids : Sets.union(ids, removals.keySet());
        }
    }

    /**
     * A caller's access, with the feed's length and the certified height when it was read. A page must stop at {@code
     * end}: a later entry may be on a resource that the caller has gained since.
     */
    private record FeedView(Access access, long end, long height) {}

    private record Poll(
            Caller caller,
            String resourceId,
            int limit,
            long windowStartMillis,
            boolean includesWarnings,
            boolean includesLost,
            long deadlineNanos,
            CompletionStage<?> callEnded) {}

    EffectReads(
            Environment environment,
            ReplicaService replica,
            EffectFeed feed,
            AgentGrants grants,
            FormerAgentReads formerReads,
            ScopeCache scopes,
            AdmissionControl admission,
            Executor queryExecutor,
            FairExecutor historyExecutor,
            WaitRegistry waiters) {
        this.environment = environment;
        this.replica = replica;
        this.feed = feed;
        this.grants = grants;
        this.formerReads = formerReads;
        this.scopes = scopes;
        this.admission = admission;
        this.queryExecutor = queryExecutor;
        this.historyExecutor = historyExecutor;
        this.waiters = waiters;
    }

    /** Call it on the API executor. */
    void onCertified(CertifiedBlock block) {
        if (waiters.isEmpty()) {
            return;
        }
        BlockOutput output = block.output();
        output.effects().forEach(effect -> waiters.signal(effect.resourceId()));
        output.notices().forEach(notice -> waiters.signal(notice.getResource()));
        output.warnings().forEach(warning -> waiters.signal(warning.resourceId()));
        if (!output.effects().isEmpty()
                || !output.notices().isEmpty()
                || !output.warnings().isEmpty()) {
            waiters.signal(ANY_RESOURCE);
        }
        AgentGrants.listPuts(block).forEach(put -> signalAgents(put.addedAgents()));
    }

    /** Wakes the polls of agents that have a new grant. Call it on the API executor. */
    void signalAgents(Collection<String> subjects) {
        subjects.forEach(subject -> waiters.signal(AGENT_KEY_PREFIX + subject));
    }

    /** With {@code includesLost}, a listing of active effects also has the commitments that have lost their condition. */
    CompletableFuture<ListEffectsResponse> listEffects(
            Caller caller, ListEffectsRequest request, boolean includesLost, CompletionStage<?> callEnded) {
        FeedCursor cursor = FeedCursor.parse(replica.getOrganizationId(), request.getAfter());
        if (cursor == null) {
            throw createCursorError(request.getAfter());
        }
        int limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
        long waitNanos = Parameters.getWait(request.getWaitMillis()).toNanos();
        if (!request.getResource().isEmpty()) {
            Parameters.requireId("resource", request.getResource());
        }
        if (request.getActive() && (waitNanos > 0 || request.getIncludeWarnings())) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "active cannot be combined with wait or include_warnings");
        }
        var poll = new Poll(
                caller,
                request.getResource(),
                limit,
                request.getWindowStartMillis(),
                request.hasIncludeWarnings() ? request.getIncludeWarnings() : !request.getActive(),
                includesLost,
                environment.getMonotonicNanos() + waitNanos,
                callEnded);
        return readView(poll, request.getStale()).thenCompose(view -> {
            // A stale read may reach a replica that is behind the one that issued the cursor.
            if (!request.getStale() && cursor.isAfter(feed.getCount(), view.height())) {
                throw createCursorError(request.getAfter());
            }
            return request.getActive() ? readActive(poll, cursor, view) : readOrWait(poll, cursor, view);
        });
    }

    private CompletableFuture<ListEffectsResponse> readActive(Poll poll, FeedCursor cursor, FeedView view) {
        long nowMillis = new OrganizationTime(replica).getMillis();
        // An outage stops reading at its limit of pledges, so it takes small pages.
        int limit = poll.includesLost() ? Math.min(poll.limit(), MAX_LOOKUPS_PER_READ) : poll.limit();
        FeedPage page = FeedPage.createForUnendedEffects(limit, nowMillis, poll.includesLost());
        return readPage(page, poll, cursor, view)
                .thenCompose(next -> finishPage(page, next))
                .thenCompose(unended -> addActiveEffects(
                        unended.toBuilder().clearEffects(), unended.getEffectsList(), poll, nowMillis));
    }

    /** Adds those of {@code unended} that are active, in several reads, between which the fold executes blocks. */
    private CompletableFuture<ListEffectsResponse> addActiveEffects(
            ListEffectsResponse.Builder page, List<Effect> unended, Poll poll, long nowMillis) {
        int count = Math.min(unended.size(), MAX_LOOKUPS_PER_READ);
        return replica.read(true, queries -> {
                    for (Effect effect : unended.subList(0, count)) {
                        PledgeView pledge =
                                Objects.requireNonNull(queries.getPledge(Identifiers.getName(effect.getId())));
                        // A stand-down at or before the start leaves nothing to deliver.
                        long firstMillis =
                                Math.max(nowMillis, effect.getWindow().getStartMillis());
                        if (poll.includesLost() ? pledge.hasCommitment(nowMillis) : pledge.isInForce(firstMillis)) {
                            page.addEffects(effect.toBuilder().setStandDownAtMillis(pledge.getStandDownAtMillis()));
                        }
                    }
                    return page;
                })
                .thenCompose(_ -> count == unended.size()
                        ? CompletableFuture.completedFuture(page.build())
                        : addActiveEffects(page, unended.subList(count, unended.size()), poll, nowMillis));
    }

    private CompletableFuture<ListEffectsResponse> readOrWait(Poll poll, FeedCursor cursor, FeedView view) {
        var page = new FeedPage(poll.limit(), poll.includesWarnings());
        return readPage(page, poll, cursor, view)
                .thenCompose(next ->
                        finishPage(page, next).thenCompose(response -> waitIfEmpty(poll, next, view, response)));
    }

    /** Fills {@code page}, and returns the next cursor. No scan of the history delays the polls on the query executor. */
    private CompletableFuture<FeedCursor> readPage(FeedPage page, Poll poll, FeedCursor cursor, FeedView view) {
        page.skipEndedBy(poll.windowStartMillis());
        page.allowStoreReads(MAX_POLL_READ_COUNT);
        return CompletableFuture.supplyAsync(() -> fillPage(page, poll, cursor, view), queryExecutor)
                .thenCompose(next -> resumePage(page, poll, next, view));
    }

    private CompletableFuture<FeedCursor> resumePage(FeedPage page, Poll poll, FeedCursor cursor, FeedView view) {
        if (!page.isPaused()) {
            return CompletableFuture.completedFuture(cursor);
        }
        // Each turn looks up every resource again, so the turn of a larger scope must be longer.
        Set<String> resourceIds = view.access().getResourceIds();
        page.allowStoreReads(HISTORY_READS_PER_TURN + (resourceIds == null ? 0L : resourceIds.size()));
        return CompletableFuture.supplyAsync(
                        () -> fillPage(page, poll, cursor, view),
                        task -> historyExecutor.executeTask(poll.caller().getTokenName(), task))
                .thenCompose(next -> resumePage(page, poll, next, view));
    }

    private CompletableFuture<ListEffectsResponse> finishPage(FeedPage page, FeedCursor next) {
        return formerReads.filterPage(
                page.toResponse(next.format(replica.getOrganizationId())), page.getRemovalsByEffectId());
    }

    private CompletableFuture<ListEffectsResponse> waitIfEmpty(
            Poll poll, FeedCursor next, FeedView view, ListEffectsResponse response) {
        long remainingNanos = poll.deadlineNanos() - environment.getMonotonicNanos();
        int entryCount = response.getEffectsCount() + response.getNoticesCount() + response.getWarningsCount();
        if (entryCount > 0 || response.getHasMore() || remainingNanos <= 0) {
            return CompletableFuture.completedFuture(response);
        }
        return waitForChange(poll, next, view, Duration.ofNanos(remainingNanos))
                .thenCompose(_ -> readView(poll, true))
                .thenCompose(laterView -> readOrWait(poll, next, laterView));
    }

    /** Adds the earlier entries of newly granted resources, and then those from the cursor's position on. */
    private FeedCursor fillPage(FeedPage page, Poll poll, FeedCursor start, FeedView view) {
        // The scope of an older state can lack a resource that the cursor has caught up with.
        if (start.isAfter(view.end(), view.height())) {
            return start;
        }
        Access access = view.access();
        page.setRemovals(access.removals());
        boolean isFormerResource = access.removals().containsKey(poll.resourceId());
        FeedCursor cursor = isFormerResource ? start : start.rewindToResumePosition();
        while (access.grantHeight() > cursor.grantHeight()) {
            long lastHeight = cursor.catchUpHeight() > 0 ? cursor.catchUpHeight() : access.grantHeight();
            Set<String> grantedIds =
                    grants.listResourceIds(poll.caller().getSubject(), cursor.grantHeight(), lastHeight);
            grantedIds.removeIf(resourceId -> !access.scope().contains(resourceId));
            long reached = feed.read(cursor.catchUpPosition(), cursor.position(), grantedIds, page);
            if (reached < cursor.position()) {
                return new FeedCursor(cursor.position(), cursor.grantHeight(), lastHeight, reached);
            }
            cursor = new FeedCursor(cursor.position(), lastHeight, 0, 0);
        }
        long position = feed.read(cursor.position(), view.end(), access.getResourceIds(), page);
        return new FeedCursor(
                position,
                cursor.grantHeight(),
                cursor.catchUpHeight(),
                cursor.catchUpPosition(),
                isFormerResource ? cursor.resumePosition() : position);
    }

    private CompletableFuture<FeedView> readView(Poll poll, boolean stale) {
        record Cached(@Nullable FeedView view, long height) {}
        return replica.readCertified(stale, () -> {
                    long height = replica.getHistory().getCertifiedHeight();
                    ResourceScope scope = scopes.findScope(poll.caller(), poll.resourceId(), height);
                    return new Cached(
                            scope == null
                                    ? null
                                    : new FeedView(new Access(scope, getGrantHeight(poll)), feed.getCount(), height),
                            height);
                })
                .thenCompose(cached -> {
                    FeedView view = cached.view();
                    return view == null
                            ? queryView(poll, cached.height())
                            : CompletableFuture.completedFuture(resolveView(poll, view, /* hasResource= */ true));
                });
    }

    private CompletableFuture<FeedView> queryView(Poll poll, long certifiedHeight) {
        record Lookup(FeedView view, boolean hasResource) {}
        Caller caller = poll.caller();
        String resourceId = poll.resourceId();
        return replica.read(
                        true,
                        queries -> new Lookup(
                                new FeedView(
                                        new Access(ResourceScope.read(queries, caller), getGrantHeight(poll)),
                                        feed.getCount(),
                                        replica.getHistory().getCertifiedHeight()),
                                !resourceId.isEmpty() && queries.hasResource(resourceId)))
                .thenCompose(lookup -> {
                    FeedView view = lookup.view();
                    scopes.addScope(caller, view.access().scope(), certifiedHeight);
                    if (lookup.hasResource()) {
                        scopes.addResource(resourceId);
                    }
                    // The fold runs ahead of the projections, so the scope can have a grant that they had not seen.
                    if (getGrantHeight(poll) != view.access().grantHeight()) {
                        return readView(poll, true);
                    }
                    return CompletableFuture.completedFuture(resolveView(poll, view, lookup.hasResource()));
                });
    }

    /**
     * A cursor with a resource filter needs no grants: it skips entries only for a former agent, and records from where.
     * Under earlier rules the group can have replicas that refuse a cursor with a grant height, so the catch-up waits.
     */
    private long getGrantHeight(Poll poll) {
        ChainState chain = replica.getHistory().getChainState();
        boolean tracksGrants = poll.caller().getRole() == Role.ROLE_AGENT
                && poll.resourceId().isEmpty()
                && chain != null
                && chain.getRules().has(Feature.EFFECT_NOTICES);
        return tracksGrants ? grants.getLatestHeight(poll.caller().getSubject()) : 0;
    }

    /** Adds the caller's former resources to {@code view}, and applies the request's filter. */
    private FeedView resolveView(Poll poll, FeedView view, boolean hasResource) {
        ResourceScope scope = view.access().scope();
        Map<String, StoredFormerAgent> removals = formerReads.getRemovals(poll.caller());
        String resourceId = poll.resourceId();
        if (resourceId.isEmpty()) {
            // A removal can be later than the view.
            var earlier = Map.copyOf(Maps.filterKeys(removals, id -> !scope.contains(id)));
            return new FeedView(new Access(scope, view.access().grantHeight(), earlier), view.end(), view.height());
        }
        StoredFormerAgent removal = removals.get(resourceId);
        if (removal != null && !scope.contains(resourceId)) {
            var access = new Access(new ResourceScope(new TreeSet<>()), 0, Map.of(resourceId, removal));
            return new FeedView(access, view.end(), view.height());
        }
        scope.require(resourceId, "resource " + resourceId);
        // An empty page would be indistinguishable from a resource that was never dispatched.
        if (!hasResource) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_NOT_FOUND,
                    "resource " + resourceId + " does not exist in " + replica.getOrganizationId());
        }
        return new FeedView(
                new Access(new ResourceScope(new TreeSet<>(List.of(resourceId))), 0), view.end(), view.height());
    }

    /** Waits until the feed has an entry for the caller, or the caller's access differs from that of {@code view}. */
    private CompletableFuture<Boolean> waitForChange(Poll poll, FeedCursor cursor, FeedView view, Duration timeout) {
        Set<String> resourceIds = view.access().getResourceIds();
        boolean isLargeScope = resourceIds != null && resourceIds.size() > MAX_WAIT_KEY_COUNT;
        List<String> keys = new ArrayList<>(resourceIds == null || isLargeScope ? List.of(ANY_RESOURCE) : resourceIds);
        keys.add(AGENT_KEY_PREFIX + poll.caller().getSubject());
        AtomicLong position = new AtomicLong(cursor.position());
        Supplier<Boolean> hasEntry = () -> {
            if (cursor.isAfter(feed.getCount(), replica.getHistory().getCertifiedHeight())) {
                return false;
            }
            FeedPage page = new FeedPage(1, poll.includesWarnings());
            position.set(feed.read(position.get(), Long.MAX_VALUE, resourceIds, page));
            return !page.isEmpty();
        };
        Supplier<CompletableFuture<Boolean>> hasChange = () -> CompletableFuture.supplyAsync(hasEntry, queryExecutor)
                .thenCompose(found -> found || resourceIds == null
                        ? CompletableFuture.completedFuture(found)
                        : readView(poll, true)
                                .thenApply(later -> !later.access().equals(view.access())));
        return admission.run(
                poll.caller().getTokenName(),
                WAIT_KEY_COST * keys.size(),
                0,
                () -> isLargeScope
                        ? waiters.waitUntil(keys, timeout, poll.callEnded(), hasChange)
                        : waiters.waitForSignal(keys, timeout, poll.callEnded(), hasChange));
    }

    private ApiException createCursorError(String cursor) {
        return InputErrors.createMismatch("after", "a next_cursor from " + replica.getOrganizationId(), cursor);
    }
}
