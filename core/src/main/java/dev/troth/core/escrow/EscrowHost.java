package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_QUEUED;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Streams;
import dev.troth.core.actor.WireBody;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.Table;
import dev.troth.core.state.WriteOnceIndex;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.PledgeRecorded;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the escrow actors of one organization: records their events, grants their locks and fires their timers. */
public final class EscrowHost {
    /** The approximate memory of a pending pledge and its offer, apart from its options. */
    private static final long PENDING_OVERHEAD_BYTES = 240;

    /**
     * What a block did to this organization's pledges, in the order of execution.
     *
     * @param answeredPledges those whose offer or withdrawal the home answered
     */
    public record Output(List<PledgeView> answeredPledges, List<IssuedEffect> effects) {}

    private static final class ByteCounter {
        long byteCount;
    }

    private final EventLog log;
    private final Resources resources;
    private final ActorTable<Participation> rounds;
    private final EscrowMessages messages;
    private final LockScheduler locks;
    private final WriteOnceIndex<NameBinding, PledgeNameRow> names;
    private final Map<String, ByteCounter> pendingBytesByHome = new HashMap<>();

    private Output output = new Output(new ArrayList<>(), new ArrayList<>());

    /** @param liveRounds the rounds that the store holds as live, from whose pledges the holds and locks are rebuilt */
    public EscrowHost(
            StateReader store,
            EventLog log,
            Streams streams,
            Resources resources,
            ActorTable<Participation> rounds,
            List<Participation> liveRounds) {
        this.log = log;
        this.resources = resources;
        this.rounds = rounds;
        messages = new EscrowMessages(streams);
        locks = new LockScheduler(
                resources, (pledge, change) -> recordEvent(pledge, new PledgeEvent.LockStateChanged(change)));
        names = new WriteOnceIndex<>(
                Table.PLEDGE_NAME, PledgeNameRow.parser(), NameBinding::toRow, NameBinding::fromRow, store);
        restorePledges(liveRounds);
    }

    /** Runs the due lock passes that the block's work bound allows, and sends the resulting votes. */
    public void grantLocks() {
        locks.runDuePasses(log.getTimeMillis());
        messages.sendVotes();
    }

    public long getNextTimerMillis() {
        return locks.getNextDueMillis();
    }

    public Output endBlock() {
        locks.endBlock();
        Output ended = output;
        output = new Output(new ArrayList<>(), new ArrayList<>());
        return ended;
    }

    public void captureChanges(long height, List<RowSource> sources) {
        resources.captureChanges(height, log.getTimeMillis(), sources);
        names.captureChanges(height, sources);
    }

    public void evictStored(long storedHeight) {
        names.evictStored(storedHeight);
    }

    /**
     * Prefetches the names' bindings and the resources, which deciding {@code requests} reads.
     *
     * @param requestedRounds for each request, probably its round
     */
    public void prefetchSubmissions(
            List<SubmitPledgeRequest> requests, List<@Nullable Participation> requestedRounds, Prefetcher prefetcher) {
        String[] resourceIds = new String[requests.size()];
        for (int index = 0; index < requests.size(); index++) {
            names.prefetch(requests.get(index).getName(), prefetcher);
            resourceIds[index] = requests.get(index).getTerms().getResource();
        }
        List<@Nullable ResourceActor> found = resources.prefetchActors(resourceIds, prefetcher);
        for (ResourceActor resource : found) {
            if (resource != null) {
                resource.prefetchHoldings(prefetcher);
            }
        }
        for (int index = 0; index < requests.size(); index++) {
            ResourceActor resource = found.get(index);
            Participation round = requestedRounds.get(index);
            if (resource != null && round != null) {
                resource.prefetchWindow(round.getWindow(), prefetcher);
            }
        }
    }

    /** May read the store. */
    public @Nullable PledgeView peekPledge(String name) {
        NameBinding binding = names.find(name);
        if (binding == null) {
            return null;
        }
        return binding.refused() != null
                ? new RefusedPledge(binding.roundId(), name, binding.refused())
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

    Resources getResources() {
        return resources;
    }

    long getPendingBytes(String homeId) {
        return getPendingCounter(homeId).byteCount;
    }

    /** Records {@code resource_put}, {@code resource_put_refused} or {@code refused}, which change no recorded pledge. */
    void recordEvent(ResourceActor resource, EscrowEvent.Builder builder) {
        EscrowEvent event = builder.build();
        appendEvent(resource, fields -> fields.writeFields(event));
        if (event.hasResourcePut()) {
            resources.applyPut(resource, event.getResourcePut());
            locks.requestPass(resource, log.getTimeMillis());
        } else if (event.hasRefused()) {
            names.put(event.getPledgeName(), new NameBinding(event.getRoundId(), 0, event.getRefused()));
        }
    }

    OwnPledge recordNewPledge(
            ResourceActor resource,
            Participation round,
            SubmitPledgeRequest request,
            String subject,
            @Nullable OwnPledge replaced) {
        String name = request.getName();
        long sequence = appendEvent(resource, fields -> {
            fields.writeString(EscrowEvent.ROUND_ID_FIELD_NUMBER, request.getRoundId());
            fields.writeString(EscrowEvent.PLEDGE_NAME_FIELD_NUMBER, name);
            int mark = fields.beginMessage(EscrowEvent.RECORDED_FIELD_NUMBER);
            PledgeOptions.writeTerms(fields, PledgeRecorded.TERMS_FIELD_NUMBER, request.getTerms());
            fields.writeString(PledgeRecorded.SUBJECT_FIELD_NUMBER, subject);
            fields.endMessage(mark);
        });
        OwnPledge pledge = resource.applyRecorded(round, name, request.getTerms(), subject, replaced, sequence);
        locks.requestPass(resource, log.getTimeMillis());
        rounds.markChanged(round);
        names.put(name, new NameBinding(round.getId(), pledge.getIndex(), null));
        addPendingBytes(pledge, 1);
        messages.sendOffer(round, request, resource);
        return pledge;
    }

    void queuePledge(OwnPledge pledge, long untilMillis) {
        locks.addRequestAllowance();
        recordEvent(
                pledge,
                new PledgeEvent.LockStateChanged(LockChanged.newBuilder()
                        .setState(LOCK_STATE_QUEUED)
                        .setQueuedUntilMillis(untilMillis)
                        .build()));
    }

    void recordEvent(OwnPledge pledge, PledgeEvent event) {
        ResourceActor resource = pledge.getResource();
        Participation round = pledge.getRound();
        LockState previousState = pledge.getLockState();
        appendEvent(resource, fields -> {
            pledge.page.writeName(pledge.slot, EscrowEvent.PLEDGE_NAME_FIELD_NUMBER, fields);
            event.writeFields(fields);
        });
        resource.applyEvent(pledge, event, log.getHeight());
        locks.requestPass(resource, log.getTimeMillis());
        rounds.markChanged(round);
        messages.sendMessages(pledge, event, previousState);
        switch (event) {
            case PledgeEvent.Answered _ -> {
                addPendingBytes(pledge, -1);
                output.answeredPledges().add(pledge.toView());
            }
            case PledgeEvent.WithdrawalAnswered _ -> output.answeredPledges().add(pledge.toView());
            case PledgeEvent.Issued(long kw, boolean late) ->
                output.effects()
                        .add(new IssuedEffect(
                                round.getId(), resource.getId(), pledge.getName(), kw, round.getWindow(), late));
            default -> {}
        }
    }

    private long appendEvent(ResourceActor resource, WireBody event) {
        resources.markChanged(resource);
        return log.append(resource, Event.KindCase.ESCROW, event);
    }

    private ByteCounter getPendingCounter(String homeId) {
        return pendingBytesByHome.computeIfAbsent(homeId, _ -> new ByteCounter());
    }

    private void addPendingBytes(OwnPledge pledge, int sign) {
        getPendingCounter(pledge.getRound().getHomeId()).byteCount +=
                sign * (PENDING_OVERHEAD_BYTES + pledge.get(PledgeField.OPTIONS_LENGTH));
    }

    private void restorePledges(List<Participation> liveRounds) {
        Map<ResourceActor, List<OwnPledge>> pledgesByResource = new LinkedHashMap<>();
        for (Participation round : liveRounds) {
            for (int index = 0; index < round.getOfferedCount(); index++) {
                OwnPledge pledge = round.getPledge(index);
                if (pledge.isLive()) {
                    pledgesByResource
                            .computeIfAbsent(pledge.getResource(), _ -> new ArrayList<>())
                            .add(pledge);
                }
                if (pledge.isPending()) {
                    addPendingBytes(pledge, 1);
                }
            }
        }
        pledgesByResource.forEach((resource, pledges) -> {
            pledges.sort(Comparator.comparingLong(pledge -> pledge.get(PledgeField.RECORDED_SEQUENCE)));
            pledges.forEach(resource::restorePledge);
            locks.scheduleTimer(resource);
        });
    }
}
