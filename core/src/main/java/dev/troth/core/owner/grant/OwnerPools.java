package dev.troth.core.owner.grant;

import dev.troth.core.actor.Holders;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.pool.Profile;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.MachineRow;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolGroupRow;
import dev.troth.proto.PoolHoldersRow;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolReports;
import dev.troth.proto.PoolRequest;
import dev.troth.proto.PoolRequests;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies the homes' pool requests to this organization's resources, runs their passes, and sends the reports. */
public final class OwnerPools {
    /** The resources of the organization, and the recorder of their events. */
    public interface Escrow {

        @Nullable
        PooledResource findResource(String resourceId);

        Collection<? extends PooledResource> listResources();

        /** Logs and applies {@code event}, and then calls {@link #indexPools}. */
        void recordEvent(PooledResource resource, PoolChanged event);

        /** Makes the resource's pass due if any of its pools, grants or lock requests waits. */
        void requestPass(PooledResource resource);

        /** Returns the rules of the executing block. */
        Rules getRules();
    }

    /** No home requests a grant earlier than this before its deadline. */
    static final long MAX_LEAD_MILLIS = 1_000;

    /** Boundaries of a request that no pledge and no grant explains, because their pledges were withdrawn. */
    private static final int MAX_UNEXPLAINED_BOUNDARY_COUNT = 4_096;

    /** The pools of one home and deadline. The flags are those of {@link PoolGroupRow}. */
    private static final class Group {
        final PoolKey key;

        /** By id. */
        final SortedMap<String, PooledResource> resources = new TreeMap<>();

        /** By resource id. It is empty between blocks. */
        final SortedMap<String, PoolReport> unsentReports = new TreeMap<>();

        boolean isBinding;
        boolean isClosed;
        boolean isClosedReported;

        Group(PoolKey key) {
            this.key = key;
        }
    }

    private final String organizationId;
    private final Streams streams;
    private final Escrow escrow;
    private final HolderMonitor monitor;

    private final Map<PoolKey, Group> groups = new HashMap<>();

    /** The groups that have unsent reports, or owe the answer to {@code closed}. */
    private final SortedMap<PoolKey, Group> reportingGroups = new TreeMap<>();

    private final SortedSet<PoolKey> changedKeys = new TreeSet<>();
    private final Set<PoolKey> storedKeys = new HashSet<>();

    // Of the executing block.
    private final List<String> retiredHomeIds = new ArrayList<>();
    private int namedReportCount;
    private long reportBytes;

    public OwnerPools(StateReader store, Streams streams, PeerProbes probes, PoolHoldersRow holders, Escrow escrow) {
        organizationId = probes.getHomeId();
        this.streams = streams;
        this.escrow = escrow;
        monitor = new HolderMonitor(
                probes,
                homeId -> streams.selectCommonRules(escrow.getRules(), List.of(homeId))
                        .has(Feature.GRANT_CLOSING),
                holders);
        Table.POOL_GROUP.scanRows(store, PoolGroupRow.parser(), row -> {
            Group group = new Group(
                    new PoolKey(row.getDeadlineMillis(), row.getHomeId().intern()));
            group.isBinding = row.getBinding();
            group.isClosed = row.getClosed();
            group.isClosedReported = row.getClosedReported();
            groups.put(group.key, group);
            storedKeys.add(group.key);
            if (group.isClosed && !group.isClosedReported) {
                reportingGroups.put(group.key, group);
            }
        });
    }

    /** Call it for each resource with pools, once they are restored. */
    public void restoreResource(PooledResource resource) {
        for (Pool pool : resource.getPools().listByPriority()) {
            if (!pool.isComplete()) {
                Objects.requireNonNull(groups.get(pool.getKey())).resources.put(resource.getId(), resource);
            }
        }
        indexPools(resource);
    }

    public void indexPools(PooledResource resource) {
        monitor.indexResource(resource);
    }

    /** Applies every valid element, and then throws for the first invalid one. */
    public void handleRequests(String homeId, PoolRequests message) throws InvalidMessageException {
        if (message.getComplete() && !message.getClosed()) {
            throw new InvalidMessageException("pool_requests has complete=true without closed=true");
        }
        Group group = groups.computeIfAbsent(new PoolKey(message.getDeadlineMillis(), homeId), Group::new);
        InvalidMessageException firstDefect = null;
        for (PoolRequest request : message.getRequestsList()) {
            try {
                applyRequest(group, request);
            } catch (InvalidMessageException e) {
                firstDefect = Objects.requireNonNullElse(firstDefect, e);
            }
        }
        changedKeys.add(group.key);
        if (message.getComplete()) {
            removeGroup(group);
            group.resources.values().forEach(resource -> completePool(resource, group.key, /* isHomeRetired= */ false));
        } else {
            applyFlags(group, message);
        }
        if (firstDefect != null) {
            throw firstDefect;
        }
    }

    /** Call it when the messages that abandon the last rounds of {@code homeId} are sent. */
    public void retireHome(String homeId) {
        retiredHomeIds.add(homeId);
    }

    /** Requires that each round of the retired {@code homeId} is abandoned, and so has consumed its part. */
    private void releasePools(String homeId) {
        groups.values().stream()
                .filter(group -> group.key.homeId().equals(homeId))
                .toList()
                .forEach(this::removeGroup);
        for (PooledResource resource : escrow.listResources()) {
            for (Pool pool : List.copyOf(resource.getPools().listByPriority())) {
                if (pool.getKey().homeId().equals(homeId)) {
                    completePool(resource, pool.getKey(), /* isHomeRetired= */ true);
                }
            }
        }
    }

    /** Call it before a put of {@code resource} is applied, and run the result afterwards. */
    public Runnable prepareRestoration(PooledResource resource) {
        List<Runnable> steps = new ArrayList<>();
        for (Pool pool : resource.getPools().listByPriority()) {
            for (Profile.Segment step : pool.getForfeited().listSegments()) {
                long previousKw = resource.getUngrantedKw(step.window());
                steps.add(() ->
                        restoreForfeitedKw(resource, pool, step, previousKw - resource.getUngrantedKw(step.window())));
            }
        }
        return () -> steps.forEach(Runnable::run);
    }

    /** Returns the work done, in visits of a pool. */
    public long runPass(PooledResource resource) {
        long work = new PoolPass(
                        resource,
                        key -> Objects.requireNonNull(groups.get(key)).isBinding,
                        monitor::isOverdue,
                        (pool, report) -> recordReport(resource, pool, report))
                .run();
        monitor.monitorIfContended(resource);
        return work;
    }

    /** Returns whether no rival can expect a release of what {@code pool} holds. */
    public boolean isStalled(Pool pool) {
        return pool.isComplete() || monitor.isOverdue(pool.getKey().homeId());
    }

    /** Call it before the passes of a block, and after its abandonments. */
    public void monitorHolders() {
        retiredHomeIds.forEach(this::releasePools);
        retiredHomeIds.clear();
        if (monitor.checkHomes()) {
            groups.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .forEach(entry -> requestPasses(entry.getValue()));
        }
    }

    public long getNextMonitoringMillis() {
        return monitor.getNextTimerMillis();
    }

    /** Returns the size of the executing block's reports. */
    public long getReportBytes() {
        return reportBytes;
    }

    /** Sends the reports for this organization's own rounds, and with {@code includesPeers} all others too. */
    public void sendReports(boolean includesPeers) {
        for (Iterator<Group> pending = reportingGroups.values().iterator(); pending.hasNext(); ) {
            Group group = pending.next();
            if (includesPeers || group.key.homeId().equals(organizationId)) {
                sendReports(group);
                if (group.isClosed == group.isClosedReported) {
                    pending.remove();
                }
            }
        }
    }

    public void endBlock() {
        namedReportCount = 0;
        reportBytes = 0;
    }

    public MachineRow.Builder writeTo(MachineRow.Builder row) {
        PoolHoldersRow holders = monitor.toRow();
        return holders.getSerializedSize() == 0 ? row : row.setPoolHolders(holders);
    }

    public void captureChanges(List<RowSource> sources) {
        for (PoolKey key : changedKeys) {
            Group group = groups.get(key);
            if (group != null) {
                PoolGroupRow row = PoolGroupRow.newBuilder()
                        .setHomeId(key.homeId())
                        .setDeadlineMillis(key.deadlineMillis())
                        .setBinding(group.isBinding)
                        .setClosed(group.isClosed)
                        .setClosedReported(group.isClosedReported)
                        .build();
                sources.add(
                        output -> output.accept(Table.POOL_GROUP.encodeRow(row, key.homeId(), key.deadlineMillis())));
                storedKeys.add(key);
            } else if (storedKeys.remove(key)) {
                sources.add(
                        output -> output.accept(Table.POOL_GROUP.encodeDeletion(key.homeId(), key.deadlineMillis())));
            }
        }
        changedKeys.clear();
    }

    private void applyRequest(Group group, PoolRequest request) throws InvalidMessageException {
        PooledResource resource = Identifiers.isValidName(request.getResource())
                ? escrow.findResource(Identifiers.join(organizationId, request.getResource()))
                : null;
        if (resource == null) {
            throw new InvalidMessageException("pool_requests names a resource that is not the receiver's");
        }
        Pool pool = resource.getPools().find(group.key);
        checkRequest(resource, Objects.requireNonNullElseGet(pool, () -> new Pool(group.key)), request);
        // The first request can cross the decline of the last pledge. The home repeats it after a new pledge.
        if (pool == null && !hasLivePledge(resource, group.key, request)) {
            return;
        }
        group.resources.put(resource.getId(), resource);
        PoolRequest.Builder logged = request.toBuilder().clearResource().clearForfeited();
        Profile forfeited = pool == null || pool.getDeclined().isZero()
                ? Profile.ZERO
                : pool.computeForfeited(
                        Profile.fromProto(request.getReleased()).subtract(pool.getReleased()),
                        Profile.fromProto(request.getForfeited()),
                        resource.sumPledges(pool));
        if (!forfeited.isZero()) {
            logged.setForfeited(forfeited.toProto());
        }
        escrow.recordEvent(
                resource, group.key.createEvent().setRequested(logged).build());
        if (pool != null) {
            forfeited
                    .listSegments()
                    .forEach(step -> restoreForfeitedKw(resource, pool, step, -resource.getUngrantedKw(step.window())));
        }
        escrow.requestPass(resource);
    }

    /**
     * Lower limits remove a pool's declined kW before those of its live pledges. No rival gains, because this restores at most
     * the {@code lostKw} that a put has taken from the free capacity.
     */
    private void restoreForfeitedKw(PooledResource resource, Pool pool, Profile.Segment step, long lostKw) {
        long kw = pool.computeRestorableKw(
                step, resource.sumPledges(pool), resource.getUngrantedKw(step.window()), lostKw);
        if (kw > 0) {
            escrow.recordEvent(
                    resource,
                    pool.getKey()
                            .createEvent()
                            .setRestored(Profile.of(step.window(), kw).toProto())
                            .build());
        }
    }

    private static void checkRequest(PooledResource resource, Pool pool, PoolRequest request)
            throws InvalidMessageException {
        Profile.requireValid("requested", request.getRequested());
        Profile.requireValid("released", request.getReleased());
        Profile.requireValid("forfeited", request.getForfeited());
        Profile released = Profile.fromProto(request.getReleased());
        int maxBoundaryCount =
                2 * (resource.getSharedPledgeCount() + pool.getGranted().getBoundaryCount())
                        + MAX_UNEXPLAINED_BOUNDARY_COUNT;
        String problem;
        if (pool.isComplete()) {
            problem = "follows complete=true";
        } else if (!released.covers(pool.getReleased())) {
            problem = "lowers released";
        } else if (!pool.getHeld().covers(released.subtract(pool.getReleased()))) {
            problem = "releases more than the pool holds";
        } else if (Math.max(
                        Math.max(
                                released.getBoundaryCount(),
                                request.getForfeited().getBoundariesMillisCount()),
                        request.getRequested().getBoundariesMillisCount())
                > maxBoundaryCount) {
            problem = "has more than " + maxBoundaryCount + " boundaries";
        } else {
            return;
        }
        throw new InvalidMessageException("the request for resource " + resource.getId() + " " + problem);
    }

    private static boolean hasLivePledge(PooledResource resource, PoolKey key, PoolRequest request) {
        List<Long> boundaries = request.getRequested().getBoundariesMillisList();
        return (!boundaries.isEmpty()
                        && containsPool(
                                resource.listClaims(Profile.createWindow(boundaries.get(0), boundaries.get(1))), key))
                || containsPool(resource.listClaimsUntil(key.deadlineMillis()), key);
    }

    private static boolean containsPool(List<PooledResource.Claim> claims, PoolKey key) {
        for (PooledResource.Claim claim : claims) {
            if (claim.isPooled() && claim.key().equals(key)) {
                return true;
            }
        }
        return false;
    }

    private void applyFlags(Group group, PoolRequests message) {
        if (message.getBinding() && !group.isBinding) {
            group.isBinding = true;
            requestPasses(group);
        }
        if (message.getClosed() && !group.isClosed) {
            group.isClosed = true;
            reportingGroups.put(group.key, group);
        }
        // Each message repeats the flags, so a group without a pool needs no state.
        if (group.resources.isEmpty()) {
            removeGroup(group);
        }
    }

    private void requestPasses(Group group) {
        for (PooledResource resource : group.resources.values()) {
            if (resource.getPools().hasUnsatisfiedPool()) {
                escrow.requestPass(resource);
            }
        }
    }

    private void completePool(PooledResource resource, PoolKey key, boolean isHomeRetired) {
        escrow.recordEvent(
                resource, key.createEvent().setCompleted(!isHomeRetired).build());
        escrow.requestPass(resource);
    }

    private void removeGroup(Group group) {
        groups.remove(group.key);
        reportingGroups.remove(group.key);
        changedKeys.add(group.key);
    }

    private void recordReport(PooledResource resource, Pool pool, PoolReport report) {
        PoolReport limited = report;
        if (report.getTakenByCount() > 1 || report.getHolderIdsCount() > 1) {
            limited = report.toBuilder()
                    .clearTakenBy()
                    .addAllTakenBy(Holders.limitList(report.getTakenByList(), namedReportCount))
                    .clearHolderIds()
                    .addAllHolderIds(Holders.limitList(report.getHolderIdsList(), namedReportCount++))
                    .build();
        }
        escrow.recordEvent(
                resource, pool.getKey().createEvent().setReported(limited).build());
        reportBytes += (long) limited.getSerializedSize() + resource.getId().length();
        Group group = Objects.requireNonNull(groups.get(pool.getKey()));
        group.unsentReports.put(resource.getId(), limited);
        reportingGroups.put(group.key, group);
    }

    private void sendReports(Group group) {
        boolean answersClosed = group.isClosed
                && !group.isClosedReported
                && group.resources.values().stream().noneMatch(PooledResource::isPassPending);
        if (answersClosed) {
            group.isClosedReported = true;
            changedKeys.add(group.key);
        } else if (group.unsentReports.isEmpty()) {
            return;
        }
        PoolReports.Builder message = PoolReports.newBuilder()
                .setDeadlineMillis(group.key.deadlineMillis())
                .setClosed(group.isClosedReported);
        group.unsentReports.forEach((resourceId, report) ->
                message.addReports(report.toBuilder().setResource(Identifiers.getName(resourceId))));
        group.unsentReports.clear();
        streams.send(
                group.key.homeId(),
                "",
                StreamMessage.newBuilder().setPoolReports(message).build());
    }
}
