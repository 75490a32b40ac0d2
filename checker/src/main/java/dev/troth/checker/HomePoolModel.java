package dev.troth.checker;

import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.checker.Check.NO_DOUBLE_COUNT;

import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.PoolLimit;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolReports;
import dev.troth.proto.PoolRequest;
import dev.troth.proto.PoolRequests;
import dev.troth.proto.PowerLimit;
import dev.troth.proto.SelectionLimit;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows a home's pools through its streams and its decisions, and compares them with the limits that its rounds state. */
final class HomePoolModel {
    private record OwnerKey(String ownerId, long deadlineMillis) {}

    private static final class Pool {
        PowerCurve granted = PowerCurve.ZERO;
        PowerCurve released = PowerCurve.ZERO;
        PowerCurve committed = PowerCurve.ZERO;

        /** The last one before this block, and this block's. The home's own reports can arrive between its events. */
        final List<PoolLimit> attainable = new ArrayList<>(List.of(PoolLimit.getDefaultInstance()));
    }

    private static final class Owner {
        final Map<String, Pool> poolsByName = new HashMap<>();
        boolean isClosed;

        Pool getPool(String name) {
            return poolsByName.computeIfAbsent(name, _ -> new Pool());
        }
    }

    private final Violations violations;
    private final Map<OwnerKey, Owner> owners = new HashMap<>();
    private final Set<Pool> reportedPools = new HashSet<>();

    HomePoolModel(Violations violations) {
        this.violations = violations;
    }

    void beginBlock(BlockContext block) {
        for (Message message : block.listSent()) {
            if (message.body().hasPoolRequests()) {
                long deadlineMillis = message.body().getPoolRequests().getDeadlineMillis();
                owners.computeIfAbsent(new OwnerKey(message.peerId(), deadlineMillis), _ -> new Owner());
            }
        }
        for (Message message : block.listReceived()) {
            PoolReports reports = message.body().getPoolReports();
            Owner owner = message.body().hasPoolReports()
                    ? owners.get(new OwnerKey(message.peerId(), reports.getDeadlineMillis()))
                    : null;
            if (owner != null) {
                owner.isClosed |= reports.getClosed();
                for (PoolReport report : reports.getReportsList()) {
                    Pool pool = owner.getPool(report.getResource());
                    pool.granted = pool.granted.max(PowerCurve.of(report.getGranted()));
                    pool.attainable.add(report.getAttainable());
                    reportedPools.add(pool);
                }
            }
        }
    }

    /** Checks that the owner has reported, after the deadline, no more than the round says that it can attain. */
    void checkAttainable(RoundModel round, SelectionLimit limit, long pledgedKw) {
        if (limit.getAttainableKw() >= pledgedKw) {
            return;
        }
        Owner owner = findOwner(round, limit.getResource());
        Pool pool = owner == null ? new Pool() : owner.getPool(Identifiers.getName(limit.getResource()));
        Window window = round.terms.getWindow();
        PowerCurve larger = pool.committed.add(PowerCurve.of(window, limit.getAttainableKw() + 1));
        if (owner == null
                || !owner.isClosed
                || pool.attainable.stream().noneMatch(reported -> exceeds(larger, reported, window))) {
            violations.add(
                    NO_AVOIDABLE_ABORT,
                    "round %s states attainable_kw=%d on %s, which no report after its deadline supports",
                    round.id,
                    limit.getAttainableKw(),
                    limit.getResource());
        }
    }

    /** Takes what a decision commits or retains of one resource. */
    void applyDebit(RoundModel round, String resourceId, long kw) {
        Owner owner = findOwner(round, resourceId);
        Pool pool = owner == null ? new Pool() : owner.getPool(Identifiers.getName(resourceId));
        pool.committed = pool.committed.add(PowerCurve.of(round.terms.getWindow(), kw));
        if (isOverdrawn(pool)) {
            violations.add(NO_DOUBLE_COUNT, "round %s committed %d kW of %s beyond its pool", round.id, kw, resourceId);
        }
    }

    void endBlock(BlockContext block) {
        reportedPools.forEach(
                pool -> pool.attainable.subList(0, pool.attainable.size() - 1).clear());
        reportedPools.clear();
        for (Message message : block.listSent()) {
            PoolRequests requests = message.body().getPoolRequests();
            var key = new OwnerKey(message.peerId(), requests.getDeadlineMillis());
            Owner owner = message.body().hasPoolRequests() ? owners.get(key) : null;
            if (owner == null) {
                continue;
            }
            for (PoolRequest request : requests.getRequestsList()) {
                Pool pool = owner.getPool(request.getResource());
                pool.released = PowerCurve.of(request.getReleased());
                if (isOverdrawn(pool)) {
                    violations.add(
                            NO_DOUBLE_COUNT,
                            "block %d released kW of %s that its pool did not hold",
                            block.getHeight(),
                            Identifiers.join(message.peerId(), request.getResource()));
                }
            }
            if (requests.getComplete()) {
                owners.remove(key);
            }
        }
    }

    private @Nullable Owner findOwner(RoundModel round, String resourceId) {
        return owners.get(new OwnerKey(Identifiers.getOrganizationId(resourceId), round.terms.getDeadlineMillis()));
    }

    private static boolean isOverdrawn(Pool pool) {
        return pool.granted.subtract(pool.released).subtract(pool.committed).hasNegativeValue();
    }

    /** Tests only the parts of {@code limit} that overlap {@code window}. */
    private static boolean exceeds(PowerCurve used, PoolLimit limit, Window window) {
        for (PowerLimit power : limit.getPowerList()) {
            long startMillis = Math.max(power.getStartMillis(), window.getStartMillis());
            long endMillis = Math.min(power.getEndMillis(), window.getEndMillis());
            if (startMillis < endMillis
                    && used.getMaxKw(PowerCurve.createWindow(startMillis, endMillis)) > power.getKw()) {
                return true;
            }
        }
        for (EnergyLimit period : limit.getEnergyList()) {
            BigInteger kwMillis =
                    used.integrate(PowerCurve.createWindow(period.getStartMillis(), period.getEndMillis()));
            if (period.getStartMillis() < window.getEndMillis()
                    && window.getStartMillis() < period.getEndMillis()
                    && kwMillis.compareTo(BigInteger.valueOf(period.getKwMillis())) > 0) {
                return true;
            }
        }
        return false;
    }
}
