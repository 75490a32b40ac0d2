package dev.troth.checker;

import static dev.troth.checker.Check.CORRECT_ANSWERS;
import static dev.troth.checker.Check.ENERGY;
import static dev.troth.checker.Check.GRANTS;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.checker.Check.NO_DOUBLE_COUNT;

import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolDebit;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolRequest;
import dev.troth.proto.PoolRequests;
import dev.troth.proto.PowerLimit;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Follows the pools of one organization's resources, and checks each change and each report. */
final class PoolModel {
    private record Request(LocalPool.Key key, PoolRequest body) {}

    private record Report(LocalPool.Key key, PoolReport body) {}

    private final Violations violations;

    // Of the current block.
    private final Set<Request> deliveredRequests = new HashSet<>();
    private final Set<LocalPool.Key> completedKeys = new HashSet<>();
    private final Set<Report> loggedReports = new HashSet<>();
    private final Map<LocalPool, Report> unsentReports = new HashMap<>();

    PoolModel(Violations violations) {
        this.violations = violations;
    }

    void beginBlock(BlockContext block) {
        deliveredRequests.clear();
        completedKeys.clear();
        for (Message message : block.listReceived()) {
            if (message.body().hasPoolRequests()) {
                PoolRequests requests = message.body().getPoolRequests();
                var key = new LocalPool.Key(message.peerId(), requests.getDeadlineMillis());
                requests.getRequestsList()
                        .forEach(request -> deliveredRequests.add(new Request(
                                key, request.toBuilder().clearForfeited().build())));
                if (requests.getComplete()) {
                    completedKeys.add(key);
                }
            }
        }
    }

    void applyEvent(ResourceModel resource, EscrowEvent event, BlockContext block) {
        PoolChanged change = event.getPoolChanged();
        var key = new LocalPool.Key(change.getHomeId(), change.getDeadlineMillis());
        if (!resource.pools.containsKey(key) && !change.hasRequested()) {
            violations.add(GRANTS, "%s logged %s without a pool of %s", resource.id, change.getKindCase(), key);
            return;
        }
        LocalPool pool = resource.pools.computeIfAbsent(key, _ -> new LocalPool(key, resource));
        PowerCurve previousHeld = pool.getHeld();
        PowerCurve previouslyOccupied = pool.getOccupied();
        switch (change.getKindCase()) {
            case REQUESTED -> applyRequest(pool, change.getRequested());
            case REPORTED -> applyReport(pool, change.getReported());
            case DEBITED -> applyDebit(pool, event.getRoundId(), change.getDebited(), block);
            case COMPLETED -> applyCompletion(pool, change.getCompleted(), block);
            case ABANDONED -> applyAbandonment(pool, event.getRoundId(), PowerCurve.of(change.getAbandoned()), block);
            case RESTORED -> forfeit(pool, PowerCurve.ZERO.subtract(PowerCurve.of(change.getRestored())));
            case KIND_NOT_SET -> violations.add(GRANTS, "an event of %s has no kind", pool);
        }
        PowerCurve held = pool.getHeld();
        if (held.hasNegativeValue()) {
            violations.add(NO_DOUBLE_COUNT, "%s lost more than it held by %s", pool, change.getKindCase());
        }
        pool.getOccupied().subtract(previouslyOccupied).visitSteps(resource::claim);
        held.subtract(previousHeld).max(PowerCurve.ZERO).visitSteps((window, _) -> checkLimits(pool, window));
        if (change.hasReported()) {
            checkAttainable(pool, change.getReported());
        }
        if (pool.isComplete && held.isZero()) {
            resource.pools.remove(key);
        }
    }

    /** Call it when {@code pledge}, whose round has no grant, has become both accepted and declined before the outcome. */
    void applyDecline(LocalClaim claim, LocalPledge pledge) {
        LocalPool pool = claim.findPool();
        if (pool != null) {
            long replacedKw =
                    pledge.predecessor != null && pledge.predecessor.isCancelled() ? pledge.predecessor.kw : 0;
            pool.declined = pool.declined
                    .add(PowerCurve.of(claim.window, Math.max(0, pledge.kw - replacedKw)))
                    .min(pool.getUsable());
        }
    }

    /** Checks that the streams have each pool's last report of this block, and no other than the logged ones. */
    void endBlock(BlockContext block) {
        Set<Report> sentReports = new HashSet<>();
        for (Message message : block.listSent()) {
            if (message.body().hasPoolReports()) {
                var key = new LocalPool.Key(
                        message.peerId(), message.body().getPoolReports().getDeadlineMillis());
                message.body()
                        .getPoolReports()
                        .getReportsList()
                        .forEach(report -> sentReports.add(new Report(key, report)));
            }
        }
        if (!loggedReports.containsAll(sentReports)) {
            violations.add(GRANTS, "block %d sent a report of a pool that it did not log", block.getHeight());
        }
        unsentReports.forEach((pool, report) -> {
            if (!pool.isComplete && !sentReports.contains(report) && !isRetired(pool, block)) {
                violations.add(GRANTS, "block %d did not send the last report of %s", block.getHeight(), pool);
            }
        });
        loggedReports.clear();
        unsentReports.clear();
    }

    private void applyRequest(LocalPool pool, PoolRequest request) {
        PoolRequest named = request.toBuilder()
                .setResource(Identifiers.getName(pool.resource.id))
                .clearForfeited()
                .build();
        PowerCurve release = PowerCurve.of(request.getReleased()).subtract(pool.released);
        if (!deliveredRequests.contains(new Request(pool.key, named)) || pool.isComplete) {
            violations.add(CORRECT_ANSWERS, "%s changed without its home's request", pool);
        }
        if (release.hasNegativeValue()) {
            violations.add(GRANTS, "%s took back a release", pool);
        }
        pool.requested = PowerCurve.of(request.getRequested());
        pool.released = pool.released.add(release);
        forfeit(pool, PowerCurve.of(request.getForfeited()));
    }

    private void applyReport(LocalPool pool, PoolReport report) {
        PowerCurve granted = PowerCurve.of(report.getGranted());
        if (granted.subtract(pool.granted).hasNegativeValue()) {
            violations.add(CORRECT_ANSWERS, "%s fell without its home's message", pool);
        }
        if (pool.isComplete
                || pool.requested.max(pool.granted).subtract(granted).hasNegativeValue()) {
            violations.add(GRANTS, "%s rose beyond its request", pool);
        }
        pool.granted = granted;
        var named = new Report(
                pool.key,
                report.toBuilder()
                        .setResource(Identifiers.getName(pool.resource.id))
                        .build());
        loggedReports.add(named);
        unsentReports.put(pool, named);
    }

    private void applyDebit(LocalPool pool, String roundId, PoolDebit debit, BlockContext block) {
        LocalClaim claim = pool.resource.claims.get(roundId);
        Window window = PowerCurve.createWindow(debit.getStartMillis(), debit.getEndMillis());
        if (claim == null
                || !pool.equals(claim.findPool())
                || !claim.window.equals(window)
                || !block.deliversOutcome(roundId)) {
            violations.add(CORRECT_ANSWERS, "%s was debited for %s without that round's outcome", pool, roundId);
            return;
        }
        claim.committableKw = debit.getKw();
        if (!pool.getUnreleasable().isZero()) {
            pool.resource.declinedClaims.add(claim);
        }
        debit(pool, PowerCurve.of(window, debit.getKw()), PowerCurve.of(window, debit.getDeclinedKw()));
    }

    private void applyCompletion(LocalPool pool, boolean isByHome, BlockContext block) {
        if (isByHome ? !completedKeys.contains(pool.key) : !isRetired(pool, block)) {
            violations.add(CORRECT_ANSWERS, "%s ended without its home's message or retirement", pool);
        }
        pool.isComplete = true;
        PowerCurve surplus = pool.granted.subtract(pool.requested).max(PowerCurve.ZERO);
        PowerCurve usable = pool.getUsable();
        pool.released = pool.released.add(isByHome ? surplus.min(pool.getHeld()) : pool.getHeld());
        forfeit(pool, usable.subtract(pool.getHeld()).min(pool.declined));
        pool.forfeited.visitSteps(pool.resource::consumeDeclined);
        pool.forfeited = PowerCurve.ZERO;
    }

    private void applyAbandonment(LocalPool pool, String roundId, PowerCurve consumed, BlockContext block) {
        if (!isRetired(pool, block)) {
            violations.add(Check.RETIREMENT, "%s was consumed for %s, whose home is not retired", pool, roundId);
        }
        pool.streamClaims().forEach(claim -> claim.abandonedPool = pool);
        pool.abandoned = pool.abandoned.add(consumed);
        debit(pool, consumed, consumed);
        consumed.visitSteps(pool.resource::consumeDeclined);
    }

    private static void debit(LocalPool pool, PowerCurve kw, PowerCurve declinedKw) {
        pool.declined = pool.declined
                .subtract(declinedKw)
                .min(pool.getUsable().subtract(kw))
                .max(PowerCurve.ZERO);
        pool.committed = pool.committed.add(kw);
    }

    /** A negative amount restores. */
    private void forfeit(LocalPool pool, PowerCurve kw) {
        pool.declined = pool.declined.subtract(kw);
        pool.forfeited = pool.forfeited.add(kw);
        if (pool.declined.hasNegativeValue() || pool.forfeited.hasNegativeValue()) {
            violations.add(Check.DECLINES, "%s forfeited or restored kW that were not declined", pool);
        }
    }

    private static boolean isRetired(LocalPool pool, BlockContext block) {
        return block.retirements.hasRetiredHome(Identifiers.join(pool.key.homeId(), "round"));
    }

    private void checkLimits(LocalPool pool, Window window) {
        // Lower limits may have removed the pool's declined kW beyond what it holds.
        PowerCurve unheld = pool.getUsable().subtract(pool.getHeld());
        unheld.visitSteps((step, kw) -> pool.resource.claim(step, -kw));
        if (pool.resource.exceedsCapacity(window)) {
            violations.add(NO_DOUBLE_COUNT, "the escrow exceeds the capacity after a grant to %s", pool);
        }
        if (pool.resource.exceedsEnergy(window)) {
            violations.add(ENERGY, "the escrow exceeds an energy budget after a grant to %s", pool);
        }
        unheld.visitSteps(pool.resource::claim);
    }

    /** The home aborts for what exceeds a limit, so any larger amount must not fit even if no other round is undecided. */
    private void checkAttainable(LocalPool pool, PoolReport report) {
        ResourceModel resource = pool.resource;
        for (PowerLimit limit : report.getAttainable().getPowerList()) {
            Window window = PowerCurve.createWindow(limit.getStartMillis(), limit.getEndMillis());
            PowerCurve larger = PowerCurve.of(window, limit.getKw() + 1)
                    .subtract(pool.committed)
                    .max(PowerCurve.ZERO);
            if (resource.testAlone(pool, larger, () -> !resource.exceedsCapacity(window))) {
                violations.add(NO_AVOIDABLE_ABORT, "%s reported attainable kw=%d, but more fit", pool, limit.getKw());
            }
        }
        for (EnergyLimit limit : report.getAttainable().getEnergyList()) {
            Window period = PowerCurve.createWindow(limit.getStartMillis(), limit.getEndMillis());
            BigInteger reported = BigInteger.valueOf(limit.getKwMillis()).subtract(pool.committed.integrate(period));
            if (!resource.hasUnknownEnergy(period)
                    && limit.getKwMillis() != Long.MAX_VALUE
                    && resource.testAlone(pool, PowerCurve.ZERO, () -> resource.hasMoreEnergy(period, reported))) {
                violations.add(
                        NO_AVOIDABLE_ABORT,
                        "%s reported attainable kw_millis=%d, but more fit",
                        pool,
                        limit.getKwMillis());
            }
        }
    }
}
