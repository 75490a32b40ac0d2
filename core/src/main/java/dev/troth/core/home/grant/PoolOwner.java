package dev.troth.core.home.grant;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.proto.PoolOwnerRow;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolReports;
import dev.troth.proto.PoolRequest;
import dev.troth.proto.PoolRequests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The pools of one deadline at one owner, which share each message. The flags are those of {@link PoolOwnerRow}. */
final class PoolOwner {
    private static final Comparator<HomePool> BY_NAME = Comparator.comparing(pool -> pool.name);

    final DeadlinePools pools;
    final String id;
    boolean isClosedReported;

    private final Map<String, HomePool> poolsByName = new HashMap<>();
    private final List<HomePool> queuedRequests = new ArrayList<>();
    private boolean isRequested;
    private boolean isBinding;
    private boolean isClosed;

    PoolOwner(DeadlinePools pools, String id) {
        this.pools = pools;
        this.id = id;
    }

    void restoreRow(PoolOwnerRow row) {
        isRequested = row.getRequested();
        isBinding = row.getBinding();
        isClosed = row.getClosed();
        isClosedReported = row.getClosedReported();
        row.getPoolsList().forEach(pool -> getOrCreatePool(pool.getName()).restoreRow(pool));
    }

    void endRestoration() {
        queuedRequests.clear();
        poolsByName.values().forEach(HomePool::endRestoration);
    }

    HomePool getOrCreatePool(String resourceName) {
        return poolsByName.computeIfAbsent(resourceName, name -> new HomePool(this, name));
    }

    void queueRequest(HomePool pool) {
        queuedRequests.add(pool);
        pools.markChanged();
    }

    /** Applies every valid element, and then throws for the first invalid one. */
    void applyReports(PoolReports message) throws InvalidMessageException {
        if (message.getClosed() && !isClosed) {
            throw new InvalidMessageException("pool_reports has closed=true before the home's closed=true");
        }
        InvalidMessageException firstDefect = null;
        for (PoolReport report : message.getReportsList()) {
            HomePool pool = poolsByName.get(report.getResource());
            try {
                if (pool == null) {
                    throw new InvalidMessageException("pool_reports names a resource without a pool of the sender");
                }
                pool.applyReport(report);
            } catch (InvalidMessageException e) {
                firstDefect = Objects.requireNonNullElse(firstDefect, e);
            }
        }
        if (message.getClosed() && !isClosedReported) {
            isClosedReported = true;
            listPools().forEach(HomePool::applyClosed);
        }
        if (firstDefect != null) {
            throw firstDefect;
        }
    }

    /** Returns the message with the changed requests and flags, or null if the owner needs none. */
    @Nullable
    PoolRequests takeRequests(boolean binding, boolean closed, boolean complete) {
        boolean changesFlags = isRequested && (complete || binding != isBinding || closed != isClosed);
        if (queuedRequests.isEmpty() && !changesFlags) {
            return null;
        }
        PoolRequests.Builder message = PoolRequests.newBuilder();
        queuedRequests.sort(BY_NAME);
        for (HomePool pool : queuedRequests) {
            PoolRequest request = pool.takeRequest();
            if (request != null) {
                message.addRequests(request);
            }
        }
        queuedRequests.clear();
        if (message.getRequestsCount() == 0 && !changesFlags) {
            return null;
        }
        isRequested = true;
        isBinding = binding;
        isClosed = closed;
        return message.setDeadlineMillis(pools.deadlineMillis)
                .setBinding(binding)
                .setClosed(closed)
                .setComplete(complete)
                .build();
    }

    PoolOwnerRow toRow() {
        PoolOwnerRow.Builder row = PoolOwnerRow.newBuilder()
                .setOwnerId(id)
                .setRequested(isRequested)
                .setBinding(isBinding)
                .setClosed(isClosed)
                .setClosedReported(isClosedReported);
        listPools().forEach(pool -> row.addPools(pool.toRow()));
        return row.build();
    }

    private List<HomePool> listPools() {
        List<HomePool> sorted = new ArrayList<>(poolsByName.values());
        sorted.sort(BY_NAME);
        return sorted;
    }
}
