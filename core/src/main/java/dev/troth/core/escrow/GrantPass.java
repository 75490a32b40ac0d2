package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.GrantReport;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a resource's grants, which divides its free capacity by priority and reports what has changed. After a
 * complete pass, a second one would report nothing. Before rules version 5, rounds that use locks precede all others.
 *
 * <p>Each step enters hypothetical amounts into the resource's {@link Capacity}, so that windows and energy budgets count
 * as they do everywhere else. All are removed before the first report.
 *
 * <p>Version 5 adds two waits that keep the order of priority: for an earlier round's first request, and for the recall of a
 * later round's intended kW. Neither applies if it could last until a waiting round expires.
 */
final class GrantPass {
    /** Finding the smallest pledge of a claim reads all of its pledges, but only after that one has ended. */
    private static final int PLEDGES_PER_VISIT = 64;

    /** No home requests a grant earlier than this before its deadline. */
    private static final long MAX_LEAD_MILLIS = 1_000;

    /** For how long after its deadline a round's first request is awaited. An unreachable home delays its rivals by this. */
    private static final long REQUEST_WAIT_MILLIS = 250;

    private static final int UNREQUESTED_CLAIMS_PER_VISIT = 16;

    /**
     * The kW of a lock request, or of a claim whose first request may be in flight.
     *
     * @param round null if the demand precedes every claim
     */
    private record Demand(@Nullable RoundPledges round, Window window, long kw) {
        boolean precedes(Claim claim) {
            return round == null || RoundPledges.PRIORITY.compare(round, claim.grant.round) < 0;
        }
    }

    private static final class Claim {
        final Grant grant;
        final Window window;
        final long requestedKw;
        final long declinedKw;
        final boolean isRecallOverdue;

        /** At least {@link #declinedKw}. */
        final long intendedKw;

        final long smallestKw;
        final long totalKw;

        long attainableKw;
        long expectedKw;

        /** What is free beside the earlier claims' shares, and what the later ones would not release. */
        long availableKw;

        /** What the claim is entitled to by its priority. */
        long shareKw;

        long grantedKw;

        /** What the capacity currently counts as locked for this claim. */
        long enteredKw;

        Claim(Grant grant, @Nullable SharedClaim pledges, long nowMillis, boolean hasTimeout) {
            this.grant = grant;
            window = grant.getWindow();
            declinedKw = grant.getDeclinedKw();
            isRecallOverdue = grant.isRecallOverdue() || (hasTimeout && grant.isRecalled());
            // A home that does not answer gets nothing more.
            requestedKw = isRecallOverdue ? grant.getGrantedKw() : grant.getRequestedKw(nowMillis);
            intendedKw = Math.max(grant.getRequest().getIntendedKw(), declinedKw);
            smallestKw = pledges == null ? 0 : pledges.getSmallestKw();
            totalKw = pledges == null ? 0 : pledges.sharedKw;
            grantedKw = grant.getGrantedKw();
            enteredKw = grant.getHeldKw();
        }

        /** Returns how much of {@code freeKw} the pledges may be able to use, and at least the grant. */
        long normalizeKw(long freeKw) {
            return Math.max(grantedKw, freeKw < smallestKw ? 0 : Math.min(freeKw, totalKw));
        }

        boolean isWaiting() {
            return grantedKw < requestedKw;
        }

        /** Returns what no recall is expected to free. */
        long getRetainedKw() {
            return isRecallOverdue ? grant.getHeldKw() : declinedKw;
        }
    }

    private final ResourceActor resource;
    private final Capacity capacity;
    private final List<LockQueue.Requests> lockRequests;
    /** By priority. */
    private final List<Demand> lockDemands = new ArrayList<>(0);

    /** Whether an intent also precedes the earlier claims, and names its round as a taker. */
    private final boolean honoursIntents;

    private final List<PoolDemand> poolDemands;
    private final List<Claim> claims;
    private final long nowMillis;
    private final boolean awaitsRequests;
    /** By priority. Null until a grant could rise. */
    private @Nullable List<Demand> unrequestedDemands;

    private long repeatMillis = TimerQueue.NEVER;
    private long scanVisitCount;
    private long waiterCount;
    private long pledgeCount;
    private long reportCount;

    /** @param poolDemands by priority */
    GrantPass(ResourceActor resource, List<PoolDemand> poolDemands, long nowMillis, Rules rules) {
        this.poolDemands = poolDemands;
        this.resource = resource;
        Holdings holdings = resource.getHoldings();
        capacity = holdings.getCapacity();
        lockRequests = resource.hasLockRequests() ? resource.getLockQueue().listRequests() : List.of();
        this.nowMillis = nowMillis;
        awaitsRequests = rules.has(Feature.MERGED_PRIORITY);
        honoursIntents = !rules.has(Feature.ADVISORY_INTENTS);
        if (resource.hasLockRequests() && rules.has(Feature.MERGED_PRIORITY)) {
            lockRequests.stream()
                    .flatMap(requests -> requests.waiters.stream())
                    .sorted(OwnPledge.PRIORITY)
                    .forEach(waiter ->
                            lockDemands.add(new Demand(waiter.getRound(), waiter.getWindow(), waiter.getKw())));
            waiterCount = lockDemands.size();
        } else {
            lockRequests.stream()
                    .filter(requests -> requests.waitingKw > 0)
                    .forEach(requests -> lockDemands.add(new Demand(null, requests.window, requests.waitingKw)));
        }
        Collection<Grant> grants = resource.hasLockRequests() || !poolDemands.isEmpty()
                ? holdings.getGrants().listByPriority()
                : holdings.getGrants().listUnsettled(capacity);
        claims = new ArrayList<>(grants.size());
        boolean hasTimeout = holdings.getGrants().getNextTimeoutMillis() <= nowMillis;
        for (Grant grant : grants) {
            SharedClaim pledges = grant.getClaim();
            pledgeCount += pledges == null ? 0 : pledges.pledgeCount;
            claims.add(new Claim(grant, pledges, nowMillis, hasTimeout));
        }
    }

    /** Records up to {@code reportLimit} changed reports in priority order, and returns whether those were all. */
    boolean run(long reportLimit, BiConsumer<Grant, GrantReport> recorder) {
        poolDemands.forEach(pool -> capacity.add(pool.declined(), 0, 1, 0));
        computeEstimates();
        poolDemands.forEach(pool -> capacity.add(pool.declined(), 0, -1, 0));
        computeShares();
        // A claim that has just got its share demands no recall any longer.
        while (raiseGrants() && claims.stream().anyMatch(claim -> claim.shareKw < claim.grantedKw)) {
            computeShares();
        }
        claims.forEach(claim -> enterKw(claim, claim.grant.getGrantedKw()));

        ConflictingClaims rivals = new ConflictingClaims(resource, honoursIntents);
        for (Claim claim : claims) {
            GrantReport report = createReport(claim);
            if (report.equals(claim.grant.getReport())) {
                continue;
            }
            if (reportCount == reportLimit) {
                return false;
            }
            if (report.getExpectedKw() < claim.totalKw) {
                boolean omitsRecallable = claim.isWaiting() || (!honoursIntents && claim.attainableKw < claim.totalKw);
                report = report.toBuilder()
                        .addAllTakenBy(rivals.listTakerIds(claim.grant.round, omitsRecallable))
                        .build();
            }
            reportCount++;
            recorder.accept(claim.grant, report);
        }
        return true;
    }

    /** Returns when a wait for a first request ends, or {@link TimerQueue#NEVER}. */
    long getRepeatMillis() {
        return repeatMillis;
    }

    long getReportCount() {
        return reportCount;
    }

    /** Returns the number of steps that the next pass may have to repeat. */
    long getVisitCount() {
        LockQueue queue = resource.getLockQueue();
        return claims.size()
                + (pledgeCount + resource.getHoldings().getGrants().size()) / PLEDGES_PER_VISIT
                + lockRequests.size()
                + poolDemands.size()
                + waiterCount
                + scanVisitCount
                + queue.precommitted.size()
                + queue.recallable.size();
    }

    private void computeEstimates() {
        computeFreeAmounts(claim -> claim.declinedKw, (claim, kw) -> claim.attainableKw = kw);
        if (!honoursIntents) {
            computeExpectedByPriority();
        }
        if (claims.stream().anyMatch(this::countsLaterIntents)) {
            computeFreeAmounts(
                    claim -> claim.intendedKw,
                    (claim, kw) -> claim.expectedKw = countsLaterIntents(claim) ? kw : claim.expectedKw);
        }
    }

    /** If the later round's home is unreachable, a recall of its intended kW lasts until the request's timeout. */
    private boolean countsLaterIntents(Claim claim) {
        return honoursIntents || claim.grant.getUntilMillis() > claim.grant.round.getLatestWaitEndMillis();
    }

    /** Counts only the earlier claims' intents. A round that needs those kW parks and releases its grants. */
    private void computeExpectedByPriority() {
        claims.forEach(claim -> addTakenKw(claim, claim.declinedKw));
        for (Claim claim : claims) {
            addTakenKw(claim, -claim.declinedKw);
            claim.expectedKw = claim.normalizeKw(capacity.getAttainableKw(claim.window));
            addTakenKw(claim, claim.intendedKw);
        }
        claims.forEach(claim -> addTakenKw(claim, -claim.intendedKw));
    }

    /** Gives {@code consumer} what each claim can use beside the {@code takenKw} of the others. */
    private void computeFreeAmounts(ToLongFunction<Claim> takenKw, ObjLongConsumer<Claim> consumer) {
        claims.forEach(claim -> addTakenKw(claim, takenKw.applyAsLong(claim)));
        for (Claim claim : claims) {
            addTakenKw(claim, -takenKw.applyAsLong(claim));
            consumer.accept(claim, claim.normalizeKw(capacity.getAttainableKw(claim.window)));
            addTakenKw(claim, takenKw.applyAsLong(claim));
        }
        claims.forEach(claim -> addTakenKw(claim, -takenKw.applyAsLong(claim)));
    }

    private void computeShares() {
        WindowUnion demanded = new WindowUnion();
        int demandCount = 0;
        int poolCount = 0;
        claims.forEach(claim -> enterKw(claim, honoursIntents ? claim.intendedKw : 0));
        poolDemands.forEach(pool -> capacity.add(pool.releasable(), 0, 0, -1));
        for (Claim claim : claims) {
            while (poolCount < poolDemands.size() && poolDemands.get(poolCount).precedes(claim.grant.round)) {
                PoolDemand pool = poolDemands.get(poolCount++);
                pool.demand()
                        .getExcessOver(pool.releasable())
                        .listSegments()
                        .forEach(lacking -> demanded.add(capacity.getConflictSpan(lacking.window())));
                capacity.add(pool.demand(), 0, 0, 1);
            }
            while (demandCount < lockDemands.size()
                    && lockDemands.get(demandCount).precedes(claim)) {
                Demand demand = lockDemands.get(demandCount++);
                demanded.add(capacity.getConflictSpan(demand.window()));
                capacity.add(demand.window(), 0, 0, demand.kw());
            }
            claim.availableKw = getFreeKw(claim);
            claim.shareKw = Math.clamp(claim.availableKw, 0, Math.min(claim.requestedKw, claim.expectedKw));
            if (claim.shareKw > claim.grantedKw) {
                demanded.add(capacity.getConflictSpan(claim.window));
            } else if (claim.shareKw < claim.grantedKw && !demanded.overlaps(claim.window)) {
                // The limits were lowered below declined commitments. No rival would gain from a recall.
                claim.shareKw = claim.grantedKw;
            }
            enterKw(claim, claim.shareKw);
        }
        poolDemands.subList(0, poolCount).forEach(pool -> capacity.add(pool.demand(), 0, 0, -1));
        poolDemands.forEach(pool -> capacity.add(pool.releasable(), 0, 0, 1));
        lockDemands.subList(0, demandCount).forEach(demand -> capacity.add(demand.window(), 0, 0, -demand.kw()));
    }

    /** Returns whether a grant rose. */
    private boolean raiseGrants() {
        boolean hasRisen = false;
        claims.forEach(claim -> enterKw(claim, claim.grantedKw));
        List<Demand> entered = new ArrayList<>(0);
        for (Claim claim : claims) {
            long previousKw = claim.grantedKw;
            if (claim.shareKw > claim.grantedKw) {
                List<Demand> demands = listUnrequestedDemands();
                while (entered.size() < demands.size()
                        && demands.get(entered.size()).precedes(claim)) {
                    Demand demand = demands.get(entered.size());
                    entered.add(demand);
                    capacity.add(demand.window(), 0, 0, demand.kw());
                }
                claim.grantedKw = claim.normalizeKw(
                        Mutation.GRANT_IGNORES_RIVALS.isActive()
                                ? claim.shareKw
                                : Math.min(claim.shareKw, getFreeKw(claim)));
                enterKw(claim, claim.grantedKw);
            }
            hasRisen |= claim.grantedKw > previousKw;
        }
        entered.forEach(demand -> capacity.add(demand.window(), 0, 0, -demand.kw()));
        if (!entered.isEmpty() && claims.stream().anyMatch(claim -> claim.shareKw > claim.grantedKw)) {
            repeatMillis = Objects.requireNonNull(entered.getFirst().round()).getDeadlineMillis() + REQUEST_WAIT_MILLIS;
        }
        return hasRisen;
    }

    /** A later round that got these kW could decide before the recall reaches its home. */
    private List<Demand> listUnrequestedDemands() {
        if (unrequestedDemands == null) {
            Holdings holdings = resource.getHoldings();
            Collection<SharedClaim> all = awaitsRequests ? holdings.getClaims().listAll() : List.of();
            scanVisitCount = all.size() / UNREQUESTED_CLAIMS_PER_VISIT;
            List<SharedClaim> unrequested = all.stream()
                    .filter(claim -> nowMillis >= claim.round.getDeadlineMillis() - MAX_LEAD_MILLIS
                            && nowMillis < claim.round.getDeadlineMillis() + REQUEST_WAIT_MILLIS
                            && holdings.getGrants().find(claim.round) == null
                            && (!claim.round.isPooled() || holdings.getPools().find(claim.round.getPoolKey()) == null))
                    .sorted(Comparator.comparing(claim -> claim.round, RoundPledges.PRIORITY))
                    .toList();
            scanVisitCount += unrequested.size();
            unrequestedDemands = unrequested.isEmpty() ? List.of() : listAwaitedDemands(unrequested);
        }
        return unrequestedDemands;
    }

    /** Omits a claim if a waiting one that it could delay cannot outlast its grace. Both lists are by priority. */
    private List<Demand> listAwaitedDemands(List<SharedClaim> unrequested) {
        long maxEndMillis = unrequested.stream()
                .mapToLong(claim -> claim.round.getGraceEndMillis())
                .max()
                .orElseThrow();
        WaitLimits limits = new WaitLimits(capacity, maxEndMillis);
        List<Demand> demands = new ArrayList<>();
        int index = claims.size() - 1;
        for (SharedClaim awaited : unrequested.reversed()) {
            Demand demand = new Demand(awaited.round, awaited.round.getWindow(), awaited.sharedKw - awaited.lockedKw);
            while (index >= 0 && demand.precedes(claims.get(index))) {
                Claim later = claims.get(index--);
                if (later.isWaiting()) {
                    limits.addWaitingRound(later.grant.round);
                }
            }
            if (awaited.round.getGraceEndMillis() <= limits.getLatestEndMillis(demand.window())) {
                demands.add(demand);
            }
        }
        scanVisitCount += limits.getVisitCount();
        return demands.reversed();
    }

    private static GrantReport createReport(Claim claim) {
        // A claim that does not wait expects the share that a new request would get.
        long expectedKw =
                claim.isWaiting() ? claim.expectedKw : Math.min(claim.expectedKw, claim.normalizeKw(claim.availableKw));
        return GrantReport.newBuilder()
                .setSequence(claim.grant.getRequest().getSequence())
                .setGrantedKw(claim.grantedKw)
                .setKeepKw(Math.min(claim.shareKw, claim.grantedKw))
                .setExpectedKw(expectedKw)
                .setAttainableKw(Mutation.INTENT_ABORTS_RIVAL.isActive() ? expectedKw : claim.attainableKw)
                .setWaiting(claim.isWaiting())
                .setEarly(claim.grant.getRequest().getEarly())
                .setRecallOverdue(claim.isRecallOverdue)
                .build();
    }

    /** Returns what fits beside commitments, firm holds, locks and what is entered for the other claims. */
    private long getFreeKw(Claim claim) {
        capacity.add(claim.window, 0, 0, -claim.enteredKw);
        long freeKw = capacity.getUnlockedKw(claim.window);
        capacity.add(claim.window, 0, 0, claim.enteredKw);
        return freeKw;
    }

    private void enterKw(Claim claim, long kw) {
        long enteredKw = Math.max(kw, claim.getRetainedKw());
        capacity.add(claim.window, 0, 0, enteredKw - claim.enteredKw);
        claim.enteredKw = enteredKw;
    }

    private void addTakenKw(Claim claim, long kw) {
        capacity.add(claim.window, 0, kw, 0);
    }
}
