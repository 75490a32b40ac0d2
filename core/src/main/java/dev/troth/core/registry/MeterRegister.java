package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Meter;
import dev.troth.proto.MeterAnswer;
import dev.troth.proto.MeterLease;
import dev.troth.proto.MeterQueueRow;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The registrar's leases. It queues each owner's requests, and a block decides a bounded number of meters. */
final class MeterRegister {
    private static final int MAX_LEASES_PER_METER = 64;
    private static final int MAX_NAMED_CONFLICT_COUNT = 3;

    private final RegistryContext context;
    private final MeterRows rows;
    private final NavigableMap<String, MeterQueue> queuesByOwner = new TreeMap<>();
    private int queuedCount;

    MeterRegister(RegistryContext context, StateReader store) {
        this.context = context;
        rows = new MeterRows(Table.METER, store);
        Table.METER_QUEUE.scanRows(store, MeterQueueRow.parser(), row -> {
            if (!row.getOrganizationId().isEmpty()) {
                queuesByOwner.put(row.getOrganizationId(), new MeterQueue(row));
                queuedCount += row.getRequestsCount();
            }
        });
    }

    void handleRequest(String ownerId, MeterRequest request) throws InvalidMessageException {
        MeterQueue queue = queuesByOwner.computeIfAbsent(
                ownerId,
                id -> new MeterQueue(
                        MeterQueueRow.newBuilder().setOrganizationId(id).build()));
        if (request.getNumber() != queue.getLastNumber() + 1 || !queue.hasRoomFor(request.getMeterIdsList())) {
            throw new InvalidMessageException("the request is not the owner's next, or exceeds its unanswered meters");
        }
        recordEvent(RegistryEvent.newBuilder().setOrganizationId(ownerId).setMetersQueued(request));
        queue.addRequest(request);
        queuedCount++;
    }

    boolean hasQueuedRequests() {
        return queuedCount > 0;
    }

    /** The owners take turns, and the block's height selects the first. */
    void decideRequests() {
        if (queuedCount == 0) {
            return;
        }
        List<String> ownerIds = new ArrayList<>(queuesByOwner.keySet());
        Collections.rotate(ownerIds, Math.floorMod(context.log().getHeight(), ownerIds.size()));
        int work = 0;
        for (int index = 0; queuedCount > 0; index = (index + 1) % ownerIds.size()) {
            MeterQueue queue = Objects.requireNonNull(queuesByOwner.get(ownerIds.get(index)));
            MeterRequest request = queue.getRequests().peekFirst();
            if (request != null) {
                work += MeterQueue.computeWork(request.getMeterIdsList());
                if (work > MeterQueue.MAX_BLOCK_WORK) {
                    return;
                }
                decideRequest(ownerIds.get(index), queue.removeOldest());
                queuedCount--;
            }
        }
    }

    Meter getMeter(String meterId) {
        return endRetiredLeases(rows.getRows(List.of(meterId)).getFirst()).toBuilder()
                .setId(meterId)
                .build();
    }

    long getChargedBytes() {
        return queuedCount == 0
                ? 0
                : queuesByOwner.values().stream()
                        .mapToLong(MeterQueue::getChargedBytes)
                        .sum();
    }

    void captureChanges(long height, List<RowSource> sources) {
        rows.captureChanges(height, sources);
        queuesByOwner.values().forEach(queue -> queue.captureChanges(sources));
    }

    void evictStored(long storedHeight) {
        rows.evictStored(storedHeight);
    }

    private void decideRequest(String ownerId, MeterRequest request) {
        List<Meter> meters = rows.getRows(request.getMeterIdsList()).stream()
                .map(this::endRetiredLeases)
                .toList();
        MeterAnswer.Builder answer = MeterAnswer.newBuilder().setNumber(request.getNumber());
        String problem = request.getIsRelease() ? null : findProblem(request, meters);
        if (problem != null) {
            answer.setRefusal(ApiErrors.create(ERROR_CODE_ID_CONFLICT, problem));
        }
        String ownerProblem = request.getIsRelease() ? null : findOwnerProblem(ownerId);
        if (ownerProblem != null) {
            answer.setRefusal(ApiErrors.create(ERROR_CODE_INVALID_STATE, ownerProblem));
        }
        recordEvent(RegistryEvent.newBuilder().setOrganizationId(ownerId).setMetersDecided(answer));
        // The meters of an aggregate have equal rows, which are computed and held in memory once.
        Map<Meter, Meter> resultsByRow = new HashMap<>();
        long nowMillis = context.log().getTimeMillis();
        for (int index = 0; index < meters.size() && !answer.hasRefusal(); index++) {
            rows.putRow(
                    request.getMeterIds(index),
                    resultsByRow.computeIfAbsent(
                            meters.get(index), row -> Leases.applyRequest(row, request, nowMillis)));
        }
        context.sendMessage(ownerId, RegistryMessage.newBuilder().setMeterAnswer(answer));
    }

    private @Nullable String findOwnerProblem(String ownerId) {
        if (!context.state().isRegistrar()) {
            return context.getOrganizationId() + " has not adopted itself as the registrar";
        }
        if (context.streams().isRetired(ownerId)) {
            return ownerId + " is retired";
        }
        return context.state().isSuspended(ownerId) ? RegistryHost.describeSuspension(ownerId) : null;
    }

    private static @Nullable String findProblem(MeterRequest request, List<Meter> meters) {
        List<String> conflicts = new ArrayList<>();
        int conflictCount = 0;
        for (int index = 0; index < meters.size(); index++) {
            String conflict = describeConflict(meters.get(index), request);
            if (conflict != null && conflictCount++ < MAX_NAMED_CONFLICT_COUNT) {
                conflicts.add("meter " + request.getMeterIds(index) + conflict);
            }
        }
        if (conflictCount > conflicts.size()) {
            conflicts.add((conflictCount - conflicts.size()) + " more meters conflict");
        }
        return conflicts.isEmpty() ? null : String.join("; ", conflicts);
    }

    private static @Nullable String describeConflict(Meter meter, MeterRequest request) {
        Window period = request.getPeriod();
        if (period.getStartMillis() < meter.getPrunedUntilMillis()) {
            return " was leased until " + Instant.ofEpochMilli(meter.getPrunedUntilMillis());
        }
        for (MeterLease lease : meter.getLeasesList()) {
            if (!lease.getResource().equals(request.getResource())
                    && lease.getPeriod().getStartMillis() < period.getEndMillis()
                    && period.getStartMillis() < lease.getPeriod().getEndMillis()
                    && !Mutation.METER_LEASED_TWICE.isActive()) {
                return " is leased to resource " + lease.getResource() + " " + Leases.formatPeriod(lease.getPeriod());
            }
        }
        return meter.getLeasesCount() >= MAX_LEASES_PER_METER
                ? " has " + MAX_LEASES_PER_METER + " leases in the last 31 days and the future, which is the limit"
                : null;
    }

    /** A change that ends a retired member's leases rewrites no row, so each read applies it. */
    private Meter endRetiredLeases(Meter meter) {
        Meter result = meter;
        for (MeterLease lease : meter.getLeasesList()) {
            long endMillis = context.state().getLeaseEndMillis(Identifiers.getOrganizationId(lease.getResource()));
            if (endMillis < lease.getPeriod().getEndMillis()) {
                MeterRequest release = MeterRequest.newBuilder()
                        .setResource(lease.getResource())
                        .setPeriod(Leases.createPeriod(endMillis, Limits.MAX_TIME_MILLIS))
                        .setIsRelease(true)
                        .build();
                result = Leases.applyRequest(result, release, /* nowMillis= */ 0);
            }
        }
        return result;
    }

    private void recordEvent(RegistryEvent.Builder event) {
        context.organization().recordRegistryEvent(null, event.build());
    }
}
