package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.proto.GrantReport;
import dev.troth.proto.LockChanged;
import dev.troth.proto.Window;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Runs the lock and grant passes that changes and expiring requests make due, oldest first, within a bound on each block's work.
 * One outcome can decide 100,000 requests, and without the bound it would stall every other pledge.
 */
final class LockScheduler {
    /** The work of a block that queues no request, counted in changes and visits. */
    private static final long BASE_WORK = 4_000;
    /** More than an uncontended request needs, so a Prepare of any size is answered in the block that delivers it. */
    private static final long WORK_PER_REQUEST = 4;
    /**
     * The visits of one pass cannot be split. If they exceed a block's bound, which takes requests for thousands of
     * different windows, the resource's next pass waits in proportion, and so uses about a tenth of the fold's time.
     */
    private static final long VISITS_PER_MILLI = 100;

    private static final long TAKER_VISITS_PER_WORK = 50;

    /**
     * A block starts no further pass once its TAKEN votes and grant reports have this size. A batch above 120 MiB would block its stream,
     * and the same batch may have the largest outcome, of about 100 MB.
     */
    private static final long MAX_ANSWER_BYTES = 4 << 20;
    /** Bounds the votes by which the last pass exceeds {@link #MAX_ANSWER_BYTES}. */
    private static final long MAX_CHANGES_PER_PASS = 20_000;

    private final Resources resources;
    private final PoolRecorder pools;
    private final BiConsumer<OwnPledge, LockChanged> recorder;
    private final BiConsumer<Grant, GrantReport> reportRecorder;
    private final TimerQueue<ResourceActor> timers = new TimerQueue<>();
    private long remainingWork = BASE_WORK;
    private int holderListCount;
    private long answerBytes;

    /** @param recorder logs and applies a change, and then calls {@link #requestPass} */
    LockScheduler(
            Resources resources,
            PoolRecorder pools,
            BiConsumer<OwnPledge, LockChanged> recorder,
            BiConsumer<Grant, GrantReport> reportRecorder) {
        this.resources = resources;
        this.pools = pools;
        this.recorder = recorder;
        this.reportRecorder = reportRecorder;
    }

    /** Call it after each event of {@code resource}. */
    void requestPass(ResourceActor resource, long nowMillis) {
        if (hasRequests(resource)) {
            resource.lockPassMillis = Math.min(resource.lockPassMillis, nowMillis);
        } else {
            resource.lockPassMillis = TimerQueue.NEVER;
        }
        scheduleTimer(resource);
    }

    /** As above, after an event that changes only what {@code window} has. */
    void requestPass(ResourceActor resource, Window window, long nowMillis) {
        if (!resource.hasGrants() || resource.awaitsCapacity(window) || resource.hasPools()) {
            requestPass(resource, nowMillis);
        } else {
            scheduleTimer(resource);
        }
    }

    void scheduleTimer(ResourceActor resource) {
        timers.schedule(
                resource,
                hasRequests(resource)
                        ? Math.max(
                                resource.earliestLockPassMillis,
                                Math.min(resource.lockPassMillis, getNextTimeoutMillis(resource)))
                        : TimerQueue.NEVER);
    }

    /** Raises this block's bound for a request that a message has queued. */
    void addRequestAllowance() {
        remainingWork += WORK_PER_REQUEST;
    }

    /** @param canRetry whether a round's home can ask again after a TAKEN vote */
    void runDuePasses(BlockContext block, Predicate<RoundPledges> canRetry, DeferredHolds holds) {
        long nowMillis = block.timeMillis();
        boolean countsTakerVisits = block.rules().has(Feature.ESCROW_LIMITS);
        boolean boundsVotes = block.rules().has(Feature.BOUNDED_VOTE_BYTES);
        ResourceActor resource;
        while (remainingWork > 0
                && !(boundsVotes && answerBytes + pools.getReportBytes() >= MAX_ANSWER_BYTES)
                && (resource = timers.pollDue(nowMillis)) != null) {
            holds.endHoldsBeforePass(resource);
            boolean complete = true;
            long visitCount = 0;
            long repeatMillis = TimerQueue.NEVER;
            List<GrantDemand> demands = GrantDemand.listAll(resource, block);
            long demandVisitCount = GrantDemand.competesWithLocks(resource, block)
                    ? resource.getHoldings().getGrants().size()
                    : 0;
            if (resource.hasLockRequests() || !demands.isEmpty()) {
                LockPass pass = new LockPass(
                        resource,
                        demands,
                        block.rules(),
                        canRetry,
                        boundsVotes ? Math.min(remainingWork, MAX_CHANGES_PER_PASS) : remainingWork,
                        countsTakerVisits ? remainingWork * TAKER_VISITS_PER_WORK : Long.MAX_VALUE,
                        this::recordChange);
                complete = pass.run(nowMillis);
                remainingWork -= pass.getChangeCount() + pass.getVisitCount();
                remainingWork -= countsTakerVisits ? pass.getTakerVisitCount() / TAKER_VISITS_PER_WORK : 0;
                visitCount += pass.getVisitCount();
            }
            if (complete && resource.hasGrants()) {
                GrantPass pass = new GrantPass(resource, pools.listDemands(resource), nowMillis, block.rules());
                complete = pass.run(MAX_CHANGES_PER_PASS, this::recordReport);
                // The reports can end a demand that blocks a lock request, or show that a lock must be recalled.
                complete = complete && demands.equals(GrantDemand.listAll(resource, block));
                repeatMillis = pass.getRepeatMillis();
                remainingWork -= pass.getReportCount() + pass.getVisitCount();
                visitCount += pass.getVisitCount();
            }
            if (complete && resource.hasUnsatisfiedPool()) {
                long poolVisitCount = pools.runPass(resource);
                remainingWork -= poolVisitCount;
                visitCount += poolVisitCount;
            }
            remainingWork -= demandVisitCount;
            visitCount += demandVisitCount;
            resource.earliestLockPassMillis = visitCount > BASE_WORK ? nowMillis + visitCount / VISITS_PER_MILLI : 0;
            resource.lockPassMillis = complete || !hasRequests(resource) ? repeatMillis : nowMillis;
            resources.markChanged(resource);
            scheduleTimer(resource);
        }
    }

    long getNextDueMillis() {
        return timers.getNextDueMillis();
    }

    void endBlock() {
        remainingWork = BASE_WORK;
        holderListCount = 0;
        answerBytes = 0;
    }

    private static boolean hasRequests(ResourceActor resource) {
        return resource.hasLockRequests() || resource.hasGrants() || resource.hasUnsatisfiedPool();
    }

    private static long getNextTimeoutMillis(ResourceActor resource) {
        return Math.min(
                resource.getLockQueue().getDueMillis(),
                resource.getHoldings().getGrants().getNextTimeoutMillis());
    }

    private void recordReport(Grant grant, GrantReport report) {
        GrantReport limited = report;
        if (report.getTakenByCount() > 1) {
            List<String> roundIds = Holders.limitList(report.getTakenByList(), holderListCount++);
            limited = report.toBuilder().clearTakenBy().addAllTakenBy(roundIds).build();
        }
        answerBytes +=
                (long) limited.getSerializedSize() + grant.resource.getId().length();
        reportRecorder.accept(grant, limited);
    }

    private void recordChange(OwnPledge pledge, LockChanged change) {
        LockChanged limited = change;
        if (change.getTakenByCount() > 1) {
            List<String> roundIds = Holders.limitList(change.getTakenByList(), holderListCount++);
            limited = change.toBuilder().clearTakenBy().addAllTakenBy(roundIds).build();
        }
        answerBytes += limited.getTakenByCount() == 0 ? 0 : limited.getSerializedSize();
        recorder.accept(pledge, limited);
    }
}
