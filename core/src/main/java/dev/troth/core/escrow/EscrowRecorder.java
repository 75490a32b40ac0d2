package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_QUEUED;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.actor.Streams;
import dev.troth.core.codec.EscrowEventCodec;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.rules.Feature;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.wire.WireBody;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRow;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.NoticeIssued;
import dev.troth.proto.ParticipationEvent;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Records the events of resources: it logs each, has its actor apply it, and derives the indexes, messages and output. */
final class EscrowRecorder {
    private final EventLog log;
    private final Streams streams;
    private final Resources resources;
    private final ParticipationHost participations;
    private final ActorTable<Participation> rounds;
    private final PledgeIndexes indexes;
    private final EscrowMessages messages;
    private final LockScheduler locks;
    private final PoolRecorder pools;
    private final DeferredHolds holds;

    /** The rounds in which this block's commands declined a committed pledge. Each is solved once, at the block's end. */
    private final Set<Participation> declinedRounds = new LinkedHashSet<>();

    private EscrowOutput output = new EscrowOutput();

    /** @param liveRounds the rounds that the store holds as live, from whose pledges the holds and locks are rebuilt */
    EscrowRecorder(
            EventLog log,
            Streams streams,
            Resources resources,
            ParticipationHost participations,
            PledgeIndexes indexes,
            List<Participation> liveRounds) {
        this.log = log;
        this.streams = streams;
        this.resources = resources;
        this.participations = participations;
        this.indexes = indexes;
        rounds = participations.getTable();
        messages = new EscrowMessages(streams, resources.getLimits());
        pools = new PoolRecorder(this, resources, log);
        locks = new LockScheduler(
                resources,
                pools,
                (pledge, change) -> recordEvent(getRound(pledge), pledge, new PledgeEvent.LockStateChanged(change)),
                this::recordReport);
        restorePledges(liveRounds);
        liveRounds.forEach(this::restoreCharges);
        holds = new DeferredHolds(resources, new HoldRecorder(), liveRounds);
    }

    void restoreGrant(GrantRow row) {
        ResourceActor resource = Objects.requireNonNull(resources.find(row.getResourceId()));
        resource.restoreGrant(
                Objects.requireNonNull(rounds.find(row.getRoundId())).getPledges(), row);
        locks.scheduleTimer(resource);
    }

    PoolRecorder getPools() {
        return pools;
    }

    LockScheduler getLocks() {
        return locks;
    }

    DeferredHolds getHolds() {
        return holds;
    }

    EscrowMessages getMessages() {
        return messages;
    }

    /** Logs the state of each live actor. */
    void logState() {
        List<Participation> liveRounds = rounds.listLive();
        liveRounds.forEach(round -> participations.recordEvent(round, StateEvents.describeParticipation(round)));
        Map<ResourceActor, List<OwnPledge>> pledgesByResource = groupByResource(liveRounds, _ -> true);
        for (ResourceActor resource : resources.getSorted().values()) {
            recordEvent(resource, StateEvents.describeResource(resource));
            pledgesByResource
                    .getOrDefault(resource, List.of())
                    .forEach(pledge -> recordEvent(resource, StateEvents.describePledge(resource, pledge)));
        }
    }

    /** Records an event that changes no recorded pledge. */
    void recordEvent(ResourceActor resource, EscrowEvent event) {
        Map<Grant, Long> previousFreeKw = new LinkedHashMap<>();
        if (event.hasResourcePut()) {
            resource.getHoldings().getGrants().listByPriority().stream()
                    .filter(grant -> grant.getConsumedKw() > 0)
                    .forEach(grant -> previousFreeKw.put(grant, grant.getUnlockedKw()));
        }
        Runnable poolRestoration = event.hasResourcePut() ? pools.prepareRestoration(resource) : () -> {};
        appendEvent(resource, fields -> fields.writeFields(event));
        resources.applyEvent(resource, event);
        poolRestoration.run();
        previousFreeKw.forEach((grant, freeKw) -> restoreConsumedKw(grant, freeKw - grant.getUnlockedKw()));
        resources.updateIndexes(resource);
        if (event.hasResourcePut()) {
            locks.requestPass(resource, log.getTimeMillis());
        } else if (event.hasRefused()) {
            indexes.applyRefused(event);
        }
    }

    CommandResult recordDecision(CommandDecision decision) {
        return switch (decision) {
            case CommandDecision.Reply(CommandResult result) -> result;
            case CommandDecision.RecordPledge recording ->
                new CommandResult.OfPledge(recordNewPledge(recording).toView());
            case CommandDecision.RefusePledge(ResourceActor resource, EscrowEvent event) -> {
                recordEvent(resource, event);
                yield new CommandResult.OfPledge(
                        new RefusedPledge(event.getRoundId(), event.getPledgeName(), event.getRefused()));
            }
            case CommandDecision.ChangePledge(Participation round, List<PledgeChange> changes) -> {
                OwnPledge pledge = changes.getFirst().pledge();
                logStateIfOmitted(round, pledge);
                recordChanges(round, changes);
                if (mayHaveLostDependents(round, pledge)) {
                    declinedRounds.add(round);
                }
                yield new CommandResult.OfPledge(pledge.toView());
            }
        };
    }

    void recordDecision(Participation round, MessageDecision decision) {
        List<OwnPledge> delayedDeclines = List.of();
        WarningState previousWarnings = round.getWarningState();
        boolean wasWarningOutdated = round.isWarningOutdated();
        boolean appliesOutcome = false;
        boolean hasAbandonmentWithoutOutcome = false;
        DeferredOutcome deferred = decision.deferred();
        List<GrantChange> grantChanges = decision.grantChanges();
        if (deferred != null) {
            grantChanges = recordUrgentChanges(round, grantChanges);
        }
        for (ParticipationEvent event : decision.participationEvents()) {
            appliesOutcome |= event.hasOutcomeApplied();
            hasAbandonmentWithoutOutcome |= event.getWithoutOutcome();
            if (event.hasClosingObserved() || event.hasOutcomeApplied()) {
                delayedDeclines = EscrowMessages.listDelayedDeclines(round, log.getRules());
            }
            participations.recordEvent(round, event);
        }
        if (!round.getWarningState().equals(previousWarnings) || wasWarningOutdated != round.isWarningOutdated()) {
            round.getPledges().runWithoutCachingPages(() -> {
                round.getPledges().listPledges().forEach(pledge -> recordOutdatedWarning(round, pledge));
                output.warnings().addAll(round.getWarningState().listChanges(round, previousWarnings, log));
            });
        }
        messages.sendDeclines(round, delayedDeclines);
        if (deferred == null) {
            recordGrantChanges(round, grantChanges);
        } else {
            recordDeferredOutcome(round, deferred, grantChanges);
        }
        recordChanges(round, decision.pledgeChanges());
        if (decision.participationEvents().isEmpty()
                && decision.pledgeChanges().stream()
                        .anyMatch(change -> Abandonment.isDecline(change.event())
                                && mayHaveLostDependents(round, change.pledge()))) {
            declinedRounds.add(round);
        }
        if (round.getOutcome() != null && hasAbandonmentWithoutOutcome) {
            declinedRounds.add(round);
        }
        if (!round.getAbandonedBy().isEmpty() && appliesOutcome) {
            output.warnings().addAll(round.getWarningState().listChanges(round, WarningState.NONE, log));
        }
        if (round.getTerms().getStandbyKw() != 0) {
            output.warnings().addAll(round.getWarningState().listForCall(round, decision.pledgeChanges(), log));
        }
        for (ParticipationEvent event : decision.participationEvents()) {
            messages.sendMessages(round, event, log.getTimeMillis());
        }
    }

    private void recordGrantChanges(Participation round, List<GrantChange> changes) {
        for (GrantChange change : changes) {
            recordGrantEvent(change.resource(), round.getPledges(), change.event());
            resources.updateIndexes(change.resource());
            locks.requestPass(change.resource(), round.getWindow(), log.getTimeMillis());
            if (change.event().hasGrantRequested()) {
                locks.addRequestAllowance();
            }
        }
    }

    /** Records and returns those of an outcome's {@code changes} that cannot be deferred. They precede the round's event. */
    List<GrantChange> recordUrgentChanges(Participation round, List<GrantChange> changes) {
        List<GrantChange> urgent = DeferredHolds.listUrgentChanges(round.getPledges(), changes);
        recordGrantChanges(round, urgent);
        return urgent;
    }

    /** Applies the round's last event to its pledges. Takes the result of {@link #recordUrgentChanges}. */
    void recordDeferredOutcome(Participation round, DeferredOutcome outcome, List<GrantChange> urgentChanges) {
        boolean hasCommitment = false;
        for (int position = 0; position < outcome.pledges().size(); position++) {
            OwnPledge pledge = outcome.pledges().get(position);
            PledgeEvent.Resolved resolution = outcome.resolutions().get(position);
            boolean isIssued = outcome.issuedIndexes().get(pledge.getIndex());
            pledge.applyDeferredOutcome(resolution, isIssued, outcome.late());
            round.getPledges().addDeferredHold(pledge);
            hasCommitment |= resolution.committedKw() > 0;
            if (isIssued) {
                addEffect(round, pledge, resolution.committedKw(), outcome.late());
            }
            holds.addPledge(pledge);
        }
        if (hasCommitment) {
            participations.getDeliveryEnd().addWindow(round.getWindow());
        }
        holds.addRound(round, urgentChanges);
    }

    /** Records declines of committed pledges that no command caused. */
    void recordDeclines(Participation round, List<PledgeChange> changes) {
        recordChanges(round, changes);
        if (log.getTimeMillis() < round.getStandDownMillis()
                && mayHaveLostDependents(round, changes.getFirst().pledge())) {
            declinedRounds.add(round);
        }
    }

    void recordAcceptance(Participation round, OwnPledge pledge, FastPathPledgeMessage answer) {
        recordEvent(round, pledge, new PledgeEvent.Answered(answer.sequence(), answer.number(), null));
    }

    /** Records the changes of the passes that are due, and sends the votes and reports that were not sent yet. */
    void recordLockChanges() {
        locks.runDuePasses(
                new BlockContext(log.getTimeMillis(), log.getRules()),
                round -> messages.selectCommonRules(round, log.getRules()).has(Feature.VOTE_RETRIES),
                holds);
        messages.sendVotes();
        messages.sendGrantReports();
    }

    AppliedMessages getApplied() {
        return messages.getApplied();
    }

    long getNextLockPassMillis() {
        return locks.getNextDueMillis();
    }

    EscrowOutput endBlock() {
        declinedRounds.forEach(round -> round.getPledges().runWithoutCachingPages(() -> recordLostDependents(round)));
        declinedRounds.clear();
        locks.endBlock();

        messages.getApplied().endBlock();
        EscrowOutput ended = output;
        output = new EscrowOutput();
        return ended;
    }

    /** The home's own pledges get its Notice without crossing a link, but that can wait for an owner of standby. */
    private boolean mayHaveLostDependents(Participation round, OwnPledge pledge) {
        return pledge.isDeclined()
                && pledge.isCommitted()
                && log.getRules().has(Feature.CHECKED_EFFECTS)
                && round.getRules().has(Feature.ANNOUNCED_DECLINES)
                && (!round.getHomeId().equals(Identifiers.getOrganizationId(pledge.getResourceId()))
                        || (round.getTerms().getStandbyKw() != 0
                                && log.getRules().has(Feature.STANDBY_WAIT_WARNINGS)));
    }

    void recordLostDependents(Participation round) {
        Effects effects = new Effects(round, round.getRemainingKw());
        effects.addLostDependents();
        recordChanges(round, effects.getChanges());
    }

    private OwnPledge recordNewPledge(CommandDecision.RecordPledge decision) {
        ResourceActor resource = decision.resource();
        Participation round = decision.round();
        NewPledge event = decision.event();
        long sequence = appendEvent(resource, fields -> EscrowEventCodec.writeNewPledge(fields, event, log.getRules()));
        OwnPledge pledge = resource.applyRecorded(round.getPledges(), event, decision.replaced(), sequence);
        indexes.applyRecorded(round, event, pledge);
        addSubjectUsage(round, pledge, 1);

        if (pledge.hasOptions()) {
            ConditionHints.storeHint(pledge, event.terms(), round.getTerms().getTargetKw(), resources);
        }
        resources.updateIndexes(resource);
        resources.getMemory().chargePledge(resource, pledge);
        locks.requestPass(resource, round.getWindow(), log.getTimeMillis());
        rounds.markChanged(round);
        messages.sendOffer(round, event, resource);
        return pledge;
    }

    void recordChanges(Participation round, List<PledgeChange> changes) {
        long cancelledKw = 0;
        for (PledgeChange change : changes) {
            recordEvent(round, change.pledge(), change.event());
            recordOutdatedWarning(round, change.pledge());
            if (change.event() instanceof PledgeEvent.Noticed(NoticeIssued notice)
                    && round.getRules().has(Feature.NOTICE_LOWER_BOUND)) {
                cancelledKw += Effects.getCancelledUnconditionalKw(
                        change.pledge(), notice.getReason(), change.pledge().getCommittedKw());
            }
        }
        if (cancelledKw > 0) {
            participations.recordEvent(
                    round,
                    ParticipationEvent.newBuilder()
                            .setUnconditionalKwCancelled(cancelledKw)
                            .build());
        }
        releaseIfRetired(round);
    }

    private void recordOutdatedWarning(Participation round, OwnPledge pledge) {
        if (!round.isWarningOutdated() && round.getWarningState().isOutdatedBy(pledge)) {
            participations.recordEvent(
                    round,
                    ParticipationEvent.newBuilder().setWarningOutdated(true).build());
        }
    }

    /** Logs the state of {@code pledge} if its round may have retired before {@link #logState}. */
    private void logStateIfOmitted(Participation round, OwnPledge pledge) {
        if (round.isRetired()
                && !round.getRules().has(Feature.COMPLETE_ESCROW_LOG)
                && log.getRules().has(Feature.COMPLETE_ESCROW_LOG)) {
            ResourceActor resource = resources.getOwner(pledge);
            recordEvent(resource, StateEvents.describePledge(resource, pledge));
        }
    }

    private void recordEvent(Participation round, OwnPledge pledge, PledgeEvent event) {
        holds.endHold(round, pledge);
        ResourceActor resource = resources.getOwner(pledge);
        LockState previousState = pledge.getLockState();
        boolean wasStandby = pledge.isStandby();
        if (event instanceof PledgeEvent.Abandoned) {
            releaseCharges(round, pledge);
        }
        long sequence = appendEvent(resource, pledge, event);
        if (resources.applyEvent(resource, pledge, event, sequence, log.getHeight(), log.getRules())) {
            resources.updateIndexes(resource);
        }
        locks.requestPass(resource, round.getWindow(), log.getTimeMillis());
        rounds.markChanged(round);
        messages.sendMessages(round, pledge, event, previousState, log.getRules());
        if (event instanceof PledgeEvent.Resolved resolution
                && resolution.committedKw() > 0
                && log.getRules().has(Feature.COMMITTED_DELIVERY_END)) {
            participations.getDeliveryEnd().addWindow(pledge.getWindow());
        }
        switch (event) {
            case PledgeEvent.Answered _ -> {
                indexes.applyAnswered(round, pledge);
                if (!pledge.wasAccepted()) {
                    addSubjectUsage(round, pledge, -1);
                }
                output.answeredPledges().add(pledge.toView());
            }
            case PledgeEvent.Resolved _ when !wasStandby -> addSubjectUsage(round, pledge, -1);
            case PledgeEvent.WithdrawalAnswered _, PledgeEvent.Abandoned _ ->
                output.answeredPledges().add(pledge.toView());
            case PledgeEvent.LockStateChanged(LockChanged change)
            when change.getState() == LOCK_STATE_QUEUED -> locks.addRequestAllowance();
            case PledgeEvent.Issued(long kw, boolean late) -> addEffect(round, pledge, kw, late);
            case PledgeEvent.Noticed(NoticeIssued notice) -> {
                output.notices().add(pledge.describeNotice(notice));
                if (round.isPartlyAbandoned() || isDeclinedForRetirement(round, pledge)) {
                    participations.getChangedLosses().add(round);
                }
            }
            default -> {}
        }
    }

    /** Returns whether this organization's own retirement of the home has cancelled {@code pledge}. */
    private boolean isDeclinedForRetirement(Participation round, OwnPledge pledge) {
        return streams.isRetired(round.getHomeId())
                && pledge.getDetails().getDeclineCause() == DeclineCause.DECLINE_CAUSE_RETIRED;
    }

    private void addEffect(Participation round, OwnPledge pledge, long kw, boolean late) {
        output.effects()
                .add(new IssuedEffect(
                        round.getId(),
                        pledge.getResourceId(),
                        pledge.getName(),
                        kw,
                        pledge.getWindow(),
                        late,
                        round.getRules().has(Feature.CONTINGENCIES) ? pledge.readPricePerMwh() : 0));
    }

    private void recordReport(Grant grant, GrantReport report) {
        String roundId = grant.round.getId();
        recordGrantEvent(
                grant.resource,
                grant.round,
                EscrowEvent.newBuilder()
                        .setRoundId(roundId)
                        .setGrantReported(report)
                        .build());
        messages.addGrantReport(Objects.requireNonNull(rounds.find(roundId)), grant.resource.getId(), report);
    }

    private void recordGrantEvent(ResourceActor resource, RoundPledges round, EscrowEvent event) {
        if (event.hasPoolChanged()) {
            pools.recordEvent(resource, event);
            return;
        }
        appendEvent(resource, fields -> fields.writeFields(event));
        resource.applyGrantEvent(round, event);
        long consumedKw = event.getGrantRequested().getConsumedKw();
        if (consumedKw > 0) {
            restoreConsumedKw(resource.getHoldings().getOrCreateGrant(resource, round), consumedKw);
        }
    }

    /**
     * Lower limits remove a claim's declined kW before those of its live pledges. No rival gains, because this restores at
     * most the {@code lostKw} that the last event took from the free capacity or the grant.
     */
    private void restoreConsumedKw(Grant grant, long lostKw) {
        long kw = Math.min(lostKw, grant.getRestorableKw());
        if (kw > 0) {
            recordGrantEvent(
                    grant.resource,
                    grant.round,
                    EscrowEvent.newBuilder()
                            .setRoundId(grant.round.getId())
                            .setGrantRestoredKw(kw)
                            .build());
        }
    }

    private long appendEvent(ResourceActor resource, OwnPledge pledge, PledgeEvent event) {
        return appendEvent(resource, fields -> EscrowEventCodec.writePledgeEvent(fields, pledge.getNameBytes(), event));
    }

    long appendEvent(ResourceActor resource, WireBody event) {
        resources.markChanged(resource);
        return log.append(resource, Event.KindCase.ESCROW, event);
    }

    private Participation getRound(OwnPledge pledge) {
        return Objects.requireNonNull(rounds.find(pledge.getRound().getId()));
    }

    private void addSubjectUsage(Participation round, OwnPledge pledge, int sign) {
        String subject = resources.getOwner(pledge).getSubject(pledge.getSubjectIndex()).name;
        indexes.getSubjectUsage().addPledge(round.getHomeId(), subject, pledge, sign);
    }

    private void releaseIfRetired(Participation round) {
        if (round.isRetired()) {
            resources.getMemory().releaseRound(round.getPledges(), resources);
        }
    }

    private void restoreCharges(Participation round) {
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            resources.getMemory().chargePledge(resources.getOwner(pledge), pledge);
            if (pledge.isPending() || (pledge.wasAccepted() && round.getOutcome() == null) || pledge.isHoldDeferred()) {
                addSubjectUsage(round, pledge, 1);
            }
        }
    }

    private void restorePledges(List<Participation> liveRounds) {
        groupByResource(liveRounds, OwnPledge::isLive).forEach((resource, pledges) -> {
            for (OwnPledge pledge : pledges) {
                resource.restorePledge(pledge);
                if (pledge.isPending()) {
                    indexes.restorePending(getRound(pledge), pledge);
                }
            }
            locks.scheduleTimer(resource);
            resources.updateIndexes(resource);
        });
    }

    /** Returns the pledges that pass {@code filter}, each resource's in the order in which it recorded them. */
    private Map<ResourceActor, List<OwnPledge>> groupByResource(
            List<Participation> liveRounds, Predicate<OwnPledge> filter) {
        Map<ResourceActor, List<OwnPledge>> pledgesByResource = new LinkedHashMap<>();
        for (Participation round : liveRounds) {
            for (OwnPledge pledge : round.getPledges().listPledges()) {
                if (filter.test(pledge)) {
                    pledgesByResource
                            .computeIfAbsent(resources.getOwner(pledge), _ -> new ArrayList<>())
                            .add(pledge);
                }
            }
        }
        pledgesByResource
                .values()
                .forEach(pledges ->
                        pledges.sort(Comparator.comparingLong(pledge -> pledge.get(PledgeField.RECORDED_SEQUENCE))));
        return pledgesByResource;
    }

    private final class HoldRecorder implements DeferredHolds.Recorder {
        @Override
        public void recordGrantEnd(Participation round, ResourceActor resource, EscrowEvent event) {
            recordGrantChanges(round, List.of(new GrantChange(resource, event)));
        }

        @Override
        public void recordHoldEnd(Participation round, ResourceActor resource, OwnPledge pledge) {
            PledgeEvent.Resolved resolution = pledge.describeResolution();
            long sequence = appendRepeated(round, resource, pledge, resolution);
            if (pledge.isEffectIssued()) {
                appendRepeated(
                        round, resource, pledge, new PledgeEvent.Issued(resolution.committedKw(), pledge.isLate()));
            }
            if (resources.applyEvent(resource, pledge, resolution, sequence, log.getHeight(), log.getRules())) {
                resources.updateIndexes(resource);
            }
            locks.requestPass(resource, pledge.getWindow(), log.getTimeMillis());
            rounds.markChanged(round);
            addSubjectUsage(round, pledge, -1);
            releaseIfRetired(round);
        }

        @Override
        public Participation getRound(RoundPledges pledges) {
            return Objects.requireNonNull(rounds.find(pledges.getId()));
        }

        private long appendRepeated(Participation round, ResourceActor resource, OwnPledge pledge, PledgeEvent event) {
            return appendEvent(resource, fields -> {
                EscrowEventCodec.writePledgeEvent(fields, pledge.getNameBytes(), event);
                fields.writeLong(EscrowEvent.OUTCOME_TIME_MILLIS_FIELD_NUMBER, round.getHoldsDeferredAtMillis());
            });
        }
    }

    private void releaseCharges(Participation round, OwnPledge abandoned) {
        if (abandoned.isPending()) {
            indexes.applyAnswered(round, abandoned);
        }
        if (!abandoned.isSet(PledgeField.DISPOSITION)) {
            addSubjectUsage(round, abandoned, -1);
        }
    }
}
