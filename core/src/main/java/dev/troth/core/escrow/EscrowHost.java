package dev.troth.core.escrow;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Streams;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.Table;
import dev.troth.core.state.WriteOnceIndex;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.LockState;
import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourceRow;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs the escrow actors of one organization: records their events, grants their locks and fires their timers. */
public final class EscrowHost {
    /** How long a commitment stays in memory after its window has ended. */
    private static final long HISTORY_MILLIS = 60_000;

    /** The approximate memory of a pending pledge apart from its terms. */
    private static final long PENDING_OVERHEAD_BYTES = 200;

    private final EventLog log;
    private final ActorTable<Participation> rounds;
    private final EscrowMessages messages;
    private final ActorTable<ResourceActor> resources = new ActorTable<>(_ -> null);
    private final NavigableMap<String, ResourceActor> sortedResources = new TreeMap<>();
    private final TimerQueue<ResourceActor> timers = new TimerQueue<>();
    private final WriteOnceIndex<NameBinding, PledgeNameRow> names;
    private final Map<String, Long> pendingBytesByHome = new HashMap<>();

    // Empty between blocks.
    private final Set<ResourceActor> awaitingLockPass = new LinkedHashSet<>();
    private List<PledgeView> answeredPledges = new ArrayList<>();

    /**
     * Loads the resources.
     *
     * @param liveRounds the rounds that the store holds as live, from whose pledges the holds and locks are rebuilt
     */
    public EscrowHost(
            StateReader store,
            EventLog log,
            Streams streams,
            ActorTable<Participation> rounds,
            List<Participation> liveRounds) {
        this.log = log;
        this.rounds = rounds;
        messages = new EscrowMessages(streams);
        names = new WriteOnceIndex<>(
                Table.PLEDGE_NAME, PledgeNameRow.parser(), NameBinding::toRow, NameBinding::fromRow, store);
        Table.RESOURCE.scanRows(
                store,
                ResourceRow.parser(),
                row -> addResource(new ResourceActor(
                        row.getId(),
                        row.getTerms(),
                        row.getVersion(),
                        Table.RESOURCE_HEAD.getRow(store, ResourceHeadRow.parser(), row.getId()))));
        Table.COMMITMENT.scanRows(
                store,
                CommitmentRow.parser(),
                row -> getResource(row.getResourceId()).getHoldings().restoreCommitment(row));
        restorePledges(liveRounds);
    }

    /** Decides the lock changes of every resource whose state changed, and sends the resulting votes. */
    public void grantLocks() {
        for (ResourceActor resource : List.copyOf(awaitingLockPass)) {
            new LockPass(resource, (pledge, change) -> recordEvent(pledge, new PledgeEvent.LockStateChanged(change)))
                    .run(log.getTimeMillis());
            timers.schedule(resource, resource.getLockQueue().getDueMillis());
        }
        awaitingLockPass.clear();
        messages.sendVotes();
    }

    /** Schedules a lock pass for due resources until their queues add up to {@code workLimit}, and returns that sum. */
    public long fireTimers(long workLimit) {
        long work = 0;
        ResourceActor resource;
        while (work < workLimit && (resource = timers.pollDue(log.getTimeMillis())) != null) {
            awaitingLockPass.add(resource);
            work += 1 + resource.getLockQueue().getRequestCount();
        }
        return work;
    }

    public long getNextTimerMillis() {
        return timers.getNextDueMillis();
    }

    /** Returns the pledges whose offer or withdrawal the home answered in this block. */
    public List<PledgeView> endBlock() {
        List<PledgeView> answered = answeredPledges;
        answeredPledges = new ArrayList<>();
        return answered;
    }

    /** Prunes past commitments first. Checkpoints are marked in the log, so every replica prunes at the same blocks. */
    public void captureChanges(long height, List<RowSource> sources) {
        for (ResourceActor resource : sortedResources.values()) {
            if (resource.getHoldings().pruneCommitments(log.getTimeMillis() - HISTORY_MILLIS)) {
                resources.markChanged(resource);
            }
        }
        resources.captureChanges(height, sources);
        names.captureChanges(height, sources);
    }

    public void evictStored(long storedHeight) {
        names.evictStored(storedHeight);
    }

    /** Prefetches the resource and the name's binding, which deciding {@code request} reads. */
    public void prefetchSubmission(SubmitPledgeRequest request, Prefetcher prefetcher) {
        names.prefetch(request.getName(), prefetcher);
        ResourceActor resource = findResource(request.getTerms().getResource());
        if (resource != null) {
            prefetcher.touch(resource.getTerms().getProduct());
            prefetcher.touch(resource.getLockQueue().getRequestCount());
            prefetcher.touchReference(resource.getHoldings().getCapacity());
        }
    }

    /** May read the store. */
    public @Nullable PledgeView peekPledge(String name) {
        NameBinding binding = names.find(name);
        if (binding == null) {
            return null;
        }
        return binding.refused() != null
                ? new PledgeSnapshot(binding.roundId(), new PledgeState(binding.refused()))
                : Objects.requireNonNull(rounds.peek(binding.roundId()))
                        .getPledge(binding.index())
                        .toView();
    }

    long getTimeMillis() {
        return log.getTimeMillis();
    }

    EscrowMessages getMessages() {
        return messages;
    }

    WriteOnceIndex<NameBinding, PledgeNameRow> getNames() {
        return names;
    }

    NavigableMap<String, ResourceActor> getResources() {
        return sortedResources;
    }

    @Nullable
    ResourceActor findResource(String resourceId) {
        return resources.peek(resourceId);
    }

    /** Requires that the resource exists. Resources are never removed. */
    ResourceActor getResource(String resourceId) {
        return Objects.requireNonNull(findResource(resourceId), resourceId);
    }

    ResourceActor getResource(OwnPledge pledge) {
        if (pledge.resource == null) {
            pledge.resource = getResource(pledge.getTerms().getResource());
        }
        return pledge.resource;
    }

    long getPendingBytes(String homeId) {
        return pendingBytesByHome.getOrDefault(homeId, 0L);
    }

    void addResource(ResourceActor resource) {
        resources.add(resource);
        sortedResources.put(resource.getId(), resource);
    }

    /** Records {@code resource_put}, {@code resource_put_refused} or {@code refused}, which change no recorded pledge. */
    void recordEvent(ResourceActor resource, EscrowEvent.Builder builder) {
        EscrowEvent event = builder.build();
        appendEvent(resource, event);
        if (event.hasResourcePut()) {
            resource.applyPut(event.getResourcePut());
            requestLockPass(resource);
        } else if (event.hasRefused()) {
            PledgeRecord.Builder refused = PledgeRecord.newBuilder()
                    .setName(event.getPledgeName())
                    .setTerms(event.getRefused().getTerms())
                    .setSubject(event.getRefused().getSubject())
                    .setRefusal(event.getRefused().getRefusal());
            names.put(event.getPledgeName(), new NameBinding(event.getRoundId(), 0, refused.build()));
        }
    }

    OwnPledge recordNewPledge(ResourceActor resource, Participation round, String name, PledgeEvent.Recorded event) {
        long sequence = appendEvent(resource, event.toProto(round.getId(), name));
        OwnPledge pledge = resource.applyRecorded(round, name, event, sequence);
        requestLockPass(resource);
        rounds.markChanged(round);
        names.put(name, new NameBinding(round.getId(), pledge.getIndex(), null));
        addPendingBytes(pledge, 1);
        messages.sendOffer(pledge, resource.getTerms());
        return pledge;
    }

    void recordEvent(OwnPledge pledge, PledgeEvent event) {
        ResourceActor resource = getResource(pledge);
        LockState previousState = pledge.getLockState();
        appendEvent(resource, event.toProto(pledge.getRound().getId(), pledge.getName()));
        // Also before the event, which may remove the last request: the resource's timer must then be cancelled.
        requestLockPass(resource);
        resource.applyEvent(pledge, event, log.getHeight());
        requestLockPass(resource);
        rounds.markChanged(pledge.getRound());
        messages.sendMessages(pledge, event, previousState);
        if (event instanceof PledgeEvent.Answered) {
            addPendingBytes(pledge, -1);
        }
        if (event instanceof PledgeEvent.Answered || event instanceof PledgeEvent.WithdrawalAnswered) {
            answeredPledges.add(pledge.toView());
        }
    }

    private long appendEvent(ResourceActor resource, EscrowEvent event) {
        resources.markChanged(resource);
        return log.append(resource, Event.KindCase.ESCROW, event);
    }

    private void requestLockPass(ResourceActor resource) {
        if (resource.getLockQueue().getRequestCount() > 0) {
            awaitingLockPass.add(resource);
        }
    }

    private void addPendingBytes(OwnPledge pledge, int sign) {
        long bytes = PENDING_OVERHEAD_BYTES + pledge.getTerms().getSerializedSize();
        pendingBytesByHome.merge(pledge.getRound().getHomeId(), sign * bytes, Long::sum);
    }

    private void restorePledges(List<Participation> liveRounds) {
        Map<ResourceActor, List<OwnPledge>> pledgesByResource = new LinkedHashMap<>();
        for (Participation round : liveRounds) {
            for (int index = 0; index < round.getOfferedCount(); index++) {
                OwnPledge pledge = round.getPledge(index);
                if (pledge.isLive()) {
                    pledgesByResource
                            .computeIfAbsent(getResource(pledge), _ -> new ArrayList<>())
                            .add(pledge);
                }
                if (pledge.isPending()) {
                    addPendingBytes(pledge, 1);
                }
            }
        }
        pledgesByResource.forEach((resource, pledges) -> {
            pledges.sort(Comparator.comparingLong(OwnPledge::getRecordedSequence));
            pledges.forEach(resource::restorePledge);
            timers.schedule(resource, resource.getLockQueue().getDueMillis());
        });
    }
}
