package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_TOO_LARGE;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Refusals;
import dev.troth.core.escrow.ResourceUsage;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.Limits;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.Meter;
import dev.troth.proto.MeterAnswer;
import dev.troth.proto.MeterChange;
import dev.troth.proto.MeterCoverageRow;
import dev.troth.proto.MeterQueueRow;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.MeterRequestOrBuilder;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An owner's leases. A lease counts from the registrar's answer, and a release from the owner's own request. So the owner
 * never holds a period that the registrar could lease to another resource, however long either message takes.
 */
final class OwnedMeters {
    static final long COVERED = Long.MAX_VALUE;
    /** The resource has never had a meter. */
    static final long UNMETERED = Long.MIN_VALUE;

    /** Of one resource. A request copies them, at about 10 ns each. */
    private static final int MAX_STEP_COUNT = 20_000;

    private static final int STEPS_PER_WORK = 100;

    private final RegistryContext context;
    private final ResourceUsage usage;
    private final MeterRows rows;
    private final MeterQueue pending;
    /** By resource id. A resource stays here after its last release, so it then takes no pledge. */
    private final Map<String, MeterCoverage> coverages = new HashMap<>();

    private final SortedSet<String> changedIds = new TreeSet<>();
    /** By resource number, the start and the end of a covered period. This cache spares a pledge the map's six cache misses. */
    private long[] coveredPeriods = {};

    private long coverageBytes;
    private int blockWork;

    OwnedMeters(RegistryContext context, StateReader store, ResourceUsage usage) {
        this.context = context;
        this.usage = usage;
        rows = new MeterRows(Table.RESOURCE_METER, store);
        pending = new MeterQueue(Objects.requireNonNullElse(
                Table.METER_QUEUE.findRow(store, MeterQueueRow.parser(), ""), MeterQueueRow.getDefaultInstance()));
        Table.METER_COVERAGE.scanRows(
                store, MeterCoverageRow.parser(), row -> putCoverage(row.getResource(), MeterCoverage.fromRow(row)));
    }

    CommandResult leaseMeters(Caller caller, LeaseMetersRequest request) {
        long nowMillis = context.log().getTimeMillis();
        Window period = Leases.createPeriod(
                request.getStartMillis() == 0 ? nowMillis : request.getStartMillis(),
                request.getEndMillis() == 0 ? Limits.MAX_TIME_MILLIS : request.getEndMillis());
        if (period.getEndMillis() <= Math.max(period.getStartMillis(), nowMillis)
                || period.getStartMillis() < nowMillis - Leases.RETENTION_MILLIS) {
            return Refusals.refuse(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "a lease must start at most 31 days ago, and end after its start and after now="
                            + Instant.ofEpochMilli(nowMillis) + ", but is " + Leases.formatPeriod(period));
        }
        MeterRequest.Builder lease = createRequest(request.getName(), period);
        ApiError refusal = chargeWork(lease.getResource(), request.getMeterIdsList());
        if (refusal != null) {
            return new CommandResult.Refused(refusal);
        }
        readMeters(lease.getResource(), request.getMeterIdsList()).forEach((meterId, meter) -> {
            if (!Leases.listLeasedParts(meter, period).equals(List.of(period))) {
                lease.addMeterIds(meterId);
            }
        });
        if (lease.getMeterIdsCount() == 0) {
            return describeChange(lease, 0);
        }
        MeterRequest earlier = findPendingLease(lease);
        if (earlier != null
                && earlier.getMeterIdsList().equals(lease.getMeterIdsList())
                && earlier.getPeriod().getStartMillis() <= period.getStartMillis()
                && earlier.getPeriod().getEndMillis() >= period.getEndMillis()) {
            return describeChange(lease, earlier.getNumber());
        }
        if (findCoverage(lease.getResource()).getStepCount() >= MAX_STEP_COUNT) {
            return Refusals.refuse(
                    ERROR_CODE_TOO_LARGE,
                    "the leases of resource " + lease.getResource() + " start or end at " + MAX_STEP_COUNT
                            + " different times, which is the limit");
        }
        return sendRequest(caller, lease, List.of());
    }

    CommandResult releaseMeters(Caller caller, ReleaseMetersRequest request) {
        long atMillis = Math.max(request.getAtMillis(), context.log().getTimeMillis());
        MeterRequest.Builder release = createRequest(
                        request.getName(), Leases.createPeriod(atMillis, Limits.MAX_TIME_MILLIS))
                .setIsRelease(true);
        ApiError refusal = chargeWork(release.getResource(), request.getMeterIdsList());
        if (refusal != null) {
            return new CommandResult.Refused(refusal);
        }
        // The answer to that request would give the owner a period that this release frees at the registrar.
        if (findPendingLease(release.clone().addAllMeterIds(request.getMeterIdsList())) != null
                && !Mutation.METER_ANSWER_CROSSES_RELEASE.isActive()) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "a lease of these meters awaits the answer of the registrar, "
                            + context.state().getRegistrarId());
        }
        List<Meter> releasedMeters = new ArrayList<>();
        for (var entry :
                readMeters(release.getResource(), request.getMeterIdsList()).entrySet()) {
            if (entry.getValue().equals(Meter.getDefaultInstance())) {
                return Refusals.refuse(
                        ERROR_CODE_NOT_FOUND,
                        "resource " + release.getResource() + " has no lease of meter " + entry.getKey());
            }
            if (!Leases.listLeasedParts(entry.getValue(), release.getPeriod()).isEmpty()) {
                release.addMeterIds(entry.getKey());
                releasedMeters.add(entry.getValue());
            }
        }
        if (release.getMeterIdsCount() == 0) {
            return describeChange(release, 0);
        }
        long usageEndMillis = usage.findUsageEndMillis(release.getResource(), atMillis);
        if (usageEndMillis > atMillis && !Mutation.METER_RELEASED_IN_USE.isActive()) {
            return Refusals.refuse(
                    ERROR_CODE_CAPACITY_IN_USE,
                    "a pledge, a commitment or an energy budget of resource " + release.getResource()
                            + " uses its meters after at=" + Instant.ofEpochMilli(atMillis) + "; release them at "
                            + Instant.ofEpochMilli(usageEndMillis));
        }
        refusal = checkRemainingCapacity(release, request);
        return refusal != null ? new CommandResult.Refused(refusal) : sendRequest(caller, release, releasedMeters);
    }

    /** A lease has no kW. A resource that kept its capacity beside other meters would still offer what has left it. */
    private @Nullable ApiError checkRemainingCapacity(MeterRequestOrBuilder release, ReleaseMetersRequest request) {
        long atMillis = release.getPeriod().getStartMillis();
        long capacityKw = usage.findMaxCapacityKw(release.getResource(), atMillis);
        if (capacityKw <= request.getRemainingKw()
                || findCoverage(release.getResource()).getMaxCount(atMillis) <= release.getMeterIdsCount()) {
            return null;
        }
        return ApiErrors.create(
                ERROR_CODE_INVALID_STATE,
                "resource " + release.getResource() + " keeps other meters, and a capacity of up to " + capacityKw
                        + " kW from at=" + Instant.ofEpochMilli(atMillis) + "; lower that to "
                        + (request.hasRemainingKw()
                                ? "remaining_kw=" + request.getRemainingKw()
                                : "what they can deliver, and state it as remaining_kw"));
    }

    void handleAnswer(String senderId, MeterAnswer answer) throws InvalidMessageException {
        MeterRequest oldest = pending.getRequests().peekFirst();
        if (!senderId.equals(context.state().getRegistrarId())
                || oldest == null
                || oldest.getNumber() != answer.getNumber()) {
            throw new InvalidMessageException("the answer is not the registrar's to the oldest pending request");
        }
        context.organization()
                .recordRegistryEvent(
                        null,
                        RegistryEvent.newBuilder().setMetersAnswered(answer).build());
        pending.removeOldest();
        if (!oldest.getIsRelease() && !answer.hasRefusal()) {
            applyRequest(oldest, rows.getRows(listRowIds(oldest.getResource(), oldest.getMeterIdsList())));
        }
    }

    /** Returns the first instant of {@code window} at which the resource has no meter, or {@link #COVERED} or {@link #UNMETERED}. The resource must exist. */
    long findGapMillis(String resourceId, Window window) {
        int offset = 2 * usage.findNumber(resourceId);
        if (offset < coveredPeriods.length
                && coveredPeriods[offset] <= window.getStartMillis()
                && window.getEndMillis() <= coveredPeriods[offset + 1]) {
            return COVERED;
        }
        MeterCoverage coverage = coverages.get(resourceId);
        if (coverage == null) {
            return UNMETERED;
        }
        Window covered = coverage.findCoveredPeriod(window.getStartMillis());
        if (offset >= coveredPeriods.length) {
            coveredPeriods = Arrays.copyOf(coveredPeriods, 2 * offset + 2);
        }
        coveredPeriods[offset] = covered.getStartMillis();
        coveredPeriods[offset + 1] = covered.getEndMillis();
        return window.getEndMillis() <= covered.getEndMillis() ? COVERED : covered.getEndMillis();
    }

    MeterCoverage findCoverage(String resourceId) {
        return coverages.getOrDefault(resourceId, MeterCoverage.EMPTY);
    }

    ListMetersResponse listMeters(String resourceName, String after, int limit, long nowMillis) {
        String prefix = resourceName + '/';
        NavigableMap<String, Meter> found = rows.scanRows(prefix + after, resourceName + (char) ('/' + 1), limit);
        ListMetersResponse.Builder page = ListMetersResponse.newBuilder();
        found.forEach((id, row) -> {
            if (row.getLeasesCount() > 0
                    && row.getLeasesList().getLast().getPeriod().getEndMillis() > nowMillis) {
                page.addMeters(
                        Meter.newBuilder().setId(id.substring(prefix.length())).addAllLeases(row.getLeasesList()));
            }
        });
        return page.setNextCursor(found.size() < limit ? "" : found.lastKey().substring(prefix.length()))
                .build();
    }

    void endBlock() {
        blockWork = 0;
    }

    long getChargedBytes() {
        return coverageBytes + pending.getChargedBytes();
    }

    void captureChanges(long height, List<RowSource> sources) {
        rows.captureChanges(height, sources);
        pending.captureChanges(sources);
        for (String resourceId : changedIds) {
            MeterCoverage coverage = findCoverage(resourceId);
            sources.add(
                    output -> output.accept(Table.METER_COVERAGE.encodeRow(coverage.toRow(resourceId), resourceId)));
        }
        changedIds.clear();
    }

    void evictStored(long storedHeight) {
        rows.evictStored(storedHeight);
    }

    private @Nullable ApiError chargeWork(String resourceId, List<String> meterIds) {
        int work = MeterQueue.computeWork(meterIds) + findCoverage(resourceId).getStepCount() / STEPS_PER_WORK;
        if (blockWork + work > MeterQueue.MAX_BLOCK_WORK) {
            return ApiErrors.create(ERROR_CODE_OVERLOADED, "this block has reached its limit on changes of meters");
        }
        blockWork += work;
        return context.checkRegistrar();
    }

    private MeterRequest.Builder createRequest(String resourceName, Window period) {
        return MeterRequest.newBuilder()
                .setNumber(pending.getLastNumber() + 1)
                .setResource(Identifiers.join(context.getOrganizationId(), resourceName))
                .setPeriod(period);
    }

    private SortedMap<String, Meter> readMeters(String resourceId, List<String> meterIds) {
        List<Meter> meters = rows.getRows(listRowIds(resourceId, meterIds));
        SortedMap<String, Meter> metersById = new TreeMap<>();
        for (int index = 0; index < meterIds.size(); index++) {
            metersById.put(meterIds.get(index), meters.get(index));
        }
        return metersById;
    }

    /** Returns the last pending lease of the same resource that shares a meter with {@code request}, or null. */
    private @Nullable MeterRequest findPendingLease(MeterRequestOrBuilder request) {
        Set<String> meterIds = new HashSet<>(request.getMeterIdsList());
        return pending.getRequests().reversed().stream()
                .filter(other -> !other.getIsRelease()
                        && other.getResource().equals(request.getResource())
                        && other.getMeterIdsList().stream().anyMatch(meterIds::contains))
                .findFirst()
                .orElse(null);
    }

    /** {@code releasedMeters} has the rows of a release's meters. */
    private CommandResult sendRequest(Caller caller, MeterRequest.Builder builder, List<Meter> releasedMeters) {
        String registrarId = context.state().getRegistrarId();
        if (!pending.hasRoomFor(builder.getMeterIdsList())) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "earlier changes of meters await the answer of the registrar, " + registrarId);
        }
        MeterRequest request = builder.build();
        context.organization()
                .recordRegistryEvent(
                        caller,
                        RegistryEvent.newBuilder().setMetersRequested(request).build());
        pending.addRequest(request);
        if (request.getIsRelease()) {
            applyRequest(request, releasedMeters);
        }
        context.sendMessage(registrarId, RegistryMessage.newBuilder().setMeterRequest(request));
        return describeChange(request, request.getIsRelease() ? 0 : request.getNumber());
    }

    private static CommandResult describeChange(MeterRequestOrBuilder request, long pendingNumber) {
        return new CommandResult.OfMeters(
                MeterChange.newBuilder()
                        .setResource(request.getResource())
                        .setPeriod(request.getPeriod())
                        .build(),
                pendingNumber);
    }

    private void applyRequest(MeterRequest request, List<Meter> meters) {
        long nowMillis = context.log().getTimeMillis();
        List<String> rowIds = listRowIds(request.getResource(), request.getMeterIdsList());
        NavigableMap<Long, Integer> deltasByMillis = new TreeMap<>();
        Map<Meter, Meter> resultsByRow = new HashMap<>();
        for (int index = 0; index < meters.size(); index++) {
            for (Window part : Leases.listLeasedParts(meters.get(index), request.getPeriod())) {
                addCount(deltasByMillis, part, -1);
            }
            rows.putRow(
                    rowIds.get(index),
                    resultsByRow.computeIfAbsent(meters.get(index), row -> computeRow(row, request, nowMillis)));
        }
        if (!request.getIsRelease()) {
            addCount(deltasByMillis, request.getPeriod(), meters.size());
        }
        putCoverage(request.getResource(), findCoverage(request.getResource()).addDeltas(deltasByMillis, nowMillis));
        changedIds.add(request.getResource());
        int offset = 2 * usage.findNumber(request.getResource());
        if (offset >= 0 && offset < coveredPeriods.length) {
            coveredPeriods[offset + 1] = 0;
        }
    }

    /** A row without leases keeps the time of its release, so that it is stored and a repeated release succeeds. */
    private static Meter computeRow(Meter row, MeterRequest request, long nowMillis) {
        Meter result = Leases.applyRequest(row, request, nowMillis);
        return result.toBuilder()
                .setPrunedUntilMillis(result.getLeasesCount() == 0 ? nowMillis : 0)
                .build();
    }

    private void putCoverage(String resourceId, MeterCoverage coverage) {
        MeterCoverage previous = coverages.put(resourceId, coverage);
        coverageBytes += coverage.getChargedBytes() - (previous == null ? 0 : previous.getChargedBytes());
    }

    private static void addCount(Map<Long, Integer> deltasByMillis, Window period, int count) {
        deltasByMillis.merge(period.getStartMillis(), count, Integer::sum);
        deltasByMillis.merge(period.getEndMillis(), -count, Integer::sum);
    }

    private static List<String> listRowIds(String resourceId, List<String> meterIds) {
        String prefix = Identifiers.getName(resourceId) + '/';
        return meterIds.stream().map(prefix::concat).toList();
    }
}
