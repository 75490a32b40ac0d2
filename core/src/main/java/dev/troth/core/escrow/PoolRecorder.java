package dev.troth.core.escrow;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Streams;
import dev.troth.core.owner.grant.OwnerPools;
import dev.troth.core.owner.grant.Pool;
import dev.troth.core.owner.grant.PooledResource;
import dev.troth.core.pool.Profile;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolHoldersRow;
import dev.troth.proto.PoolRow;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Connects the rules of pools to the resources: it records their events, and schedules their passes. */
final class PoolRecorder implements OwnerPools.Escrow {
    private final EscrowRecorder recorder;
    private final Resources resources;
    private final EventLog log;
    private @Nullable OwnerPools pools;

    PoolRecorder(EscrowRecorder recorder, Resources resources, EventLog log) {
        this.recorder = recorder;
        this.resources = resources;
        this.log = log;
    }

    @Override
    public Rules getRules() {
        return log.getRules();
    }

    /** Call it once, after the pledges and the grants are restored. */
    OwnerPools restorePools(StateReader store, Streams streams, PeerProbes probes, PoolHoldersRow holders) {
        OwnerPools restored = new OwnerPools(store, streams, probes, holders, this);
        Set<ResourceActor> pooled = new LinkedHashSet<>();
        Table.POOL.scanRows(store, PoolRow.parser(), row -> {
            ResourceActor resource = Objects.requireNonNull(resources.find(row.getResourceId()));
            resource.restorePool(row);
            pooled.add(resource);
        });
        for (ResourceActor resource : pooled) {
            restored.restoreResource(adapt(resource));
            recorder.getLocks().scheduleTimer(resource);
        }
        pools = restored;
        return restored;
    }

    @Override
    public @Nullable PooledResource findResource(String resourceId) {
        ResourceActor resource = resources.find(resourceId);
        return resource == null ? null : adapt(resource);
    }

    @Override
    public List<? extends PooledResource> listResources() {
        return resources.getSorted().values().stream()
                .filter(ResourceActor::hasPools)
                .map(this::adapt)
                .toList();
    }

    @Override
    public void recordEvent(PooledResource resource, PoolChanged event) {
        recordEvent(
                getActor(resource),
                EscrowEvent.newBuilder().setPoolChanged(event).build());
        if (!event.hasReported()) {
            resources.updateIndexes(getActor(resource));
        }
    }

    @Override
    public void requestPass(PooledResource resource) {
        ResourceActor actor = getActor(resource);
        resources.markChanged(actor);
        recorder.getLocks().requestPass(actor, log.getTimeMillis());
        recorder.getLocks().addRequestAllowance();
    }

    void recordEvent(ResourceActor resource, EscrowEvent event) {
        recorder.appendEvent(resource, fields -> fields.writeFields(event));
        resource.applyPoolEvent(event);
        getPools().indexPools(adapt(resource));
        if (event.getPoolChanged().hasDebited()) {
            recorder.getLocks().addRequestAllowance();
        }
    }

    /** Call it before a put of {@code resource} is applied, and run the result afterwards. */
    Runnable prepareRestoration(ResourceActor resource) {
        return resource.hasPools() ? getPools().prepareRestoration(adapt(resource)) : () -> {};
    }

    /** Returns the work done. */
    long runPass(ResourceActor resource) {
        return getPools().runPass(adapt(resource));
    }

    /** Returns the size of the executing block's reports. */
    long getReportBytes() {
        return getPools().getReportBytes();
    }

    /** By priority. */
    List<PoolDemand> listDemands(ResourceActor resource) {
        if (!resource.hasPools()) {
            return List.of();
        }
        List<PoolDemand> demands = new ArrayList<>();
        for (Pool pool : resource.getHoldings().getPools().listByPriority()) {
            boolean isStalled = getPools().isStalled(pool);
            demands.add(new PoolDemand(
                    pool.getKey(),
                    isStalled ? Profile.ZERO : pool.getDemand().getExcessOver(pool.getDeclined()),
                    isStalled ? Profile.ZERO : pool.getHeld().getExcessOver(pool.getDeclined()),
                    pool.getUnreleasable()));
        }
        return demands;
    }

    private OwnerPools getPools() {
        return Objects.requireNonNull(pools);
    }

    private PooledHoldings adapt(ResourceActor resource) {
        return new PooledHoldings(resource, log);
    }

    private static ResourceActor getActor(PooledResource resource) {
        return ((PooledHoldings) resource).resource();
    }
}
