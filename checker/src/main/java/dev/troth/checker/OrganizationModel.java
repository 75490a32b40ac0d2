package dev.troth.checker;

import static dev.troth.checker.Check.CORRECT_ANSWERS;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.ONE_OUTCOME;
import static dev.troth.checker.Check.RULES_VERSION;
import static dev.troth.checker.Check.WARNINGS;
import static dev.troth.proto.StreamMessage.KindCase.APPLIED;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRMED;

import dev.troth.ledger.event.OutcomeExpander;
import dev.troth.proto.Event;
import dev.troth.proto.InvalidMessage;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StandDown;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** Reads one organization's log, checks what can be checked from it alone, and keeps the facts for the other checks. */
final class OrganizationModel {
    /** Includes the 6 s for which a common deadline may be closing. */
    private static final long MAX_HOLD_DELAY_MILLIS = 7_500;

    /** The messages received from one organization. */
    private record InboundStream(String sender, BitSet appliedSequences) {}

    final String id;
    final Map<String, RoundModel> homeRounds = new HashMap<>();
    final Map<String, Participation> participations = new HashMap<>();
    final SequencedMap<ClosureDecoder.Key, ClosureChecker.PostponedSummary> postponedSummaries = new LinkedHashMap<>();
    final EscrowModel escrow;
    final EffectModel effects;
    final HomeModel home;
    final RetirementModel retirements;
    final RegistryModel registry;
    final MeterModel meters;
    final LogSummary log;

    private final OwnerReachabilityChecker owners;
    private final HomeReachabilityChecker homes;
    private final WarningDelayChecker warningDelays;
    private final Set<String> faultyIds;
    private final Violations violations;
    private final OutcomeExpander expander;
    private final Map<Event.KindCase, Map<String, Long>> eventCountsByActor = new EnumMap<>(Event.KindCase.class);
    private final Map<String, InboundStream> inboundStreams = new HashMap<>();
    private final Map<String, Long> receivedCountsBySender = new HashMap<>();
    private final Set<RoundModel> delayedNoticeRounds = new LinkedHashSet<>();
    private final Set<RoundModel> changedRounds = new HashSet<>();

    OrganizationModel(LogSummary log, Set<String> faultyIds, Violations violations) {
        this.id = log.organizationId;
        this.log = log;
        this.faultyIds = faultyIds;
        this.violations = violations;
        this.expander = new OutcomeExpander(
                defect -> violations.add(Check.EFFECTS_MATCH_OUTCOME, "at %s, %s", log.organizationId, defect));
        this.retirements = new RetirementModel(id, violations);
        this.registry = new RegistryModel(id, violations);
        this.meters = new MeterModel(this, registry, violations);
        this.home = new HomeModel(id, violations);
        this.owners = new OwnerReachabilityChecker(log, home.probes, retirements, violations);
        this.homes = new HomeReachabilityChecker(log, home.probes, violations);
        this.warningDelays = new WarningDelayChecker(violations);
        this.effects = new EffectModel(participations, violations);
        this.escrow = new EscrowModel(this, id, participations, effects, violations);
    }

    void apply(DecodedBlock block) {
        BlockContext context = new BlockContext(block, receivedCountsBySender, retirements);
        home.beginBlock(context);
        if (context.getVersion().includesVersion6()) {
            escrow.pools.beginBlock(context);
            home.pools.beginBlock(context);
        }
        block.events().forEach(this::checkEventSequence);
        List<Event> events = expander.expandEvents(block.events());
        for (Event event : events) {
            registry.applyEvent(event);
            meters.applyEvent(event);
            switch (event.getKindCase()) {
                case ROUND -> applyRoundEvent(event.getActorId(), event.getRound(), context);
                case ESCROW -> escrow.apply(event.getActorId(), event.getEscrow(), context);
                case PARTICIPATION -> applyParticipationEvent(event.getActorId(), event.getParticipation(), context);
                case ORGANIZATION -> {
                    if (event.getOrganization().hasRetirementChanged()) {
                        retirements.applyChange(
                                event.getOrganization().getRetirementChanged(), context.getTimeMillis());
                    }
                    if (event.getOrganization().hasInvalidMessage()) {
                        reportInvalidMessage(event.getOrganization().getInvalidMessage());
                    }
                }
                case KIND_NOT_SET -> violations.add(Check.VERIFIABLE_LOG, "an event of %s has no kind", id);
            }
        }
        changedRounds.forEach(RoundModel::endBlock);
        changedRounds.stream().filter(RoundModel::hasDelayedNotice).forEach(delayedNoticeRounds::add);
        changedRounds.forEach(warningDelays::addRound);
        changedRounds.clear();
        if (context.getVersion().includesVersion2()) {
            effects.endBlock(context);
            new MessageChecker(this, context, violations).check(events);
        }
        if (context.getVersion().includesVersion4()) {
            escrow.grants.endBlock();
            home.probes.endBlock(context);
            // A block behind a stall fires no timer of a notice that waits.
            if (!context.behindStall) {
                delayedNoticeRounds.forEach(RoundModel::checkDelayedNotice);
            }
            delayedNoticeRounds.removeIf(round -> !round.hasDelayedNotice());
            new GrantMessageChecker(id, context, violations).check(events);
            retirements.endBlock(context.listSent());
            homes.scan.endBlock(context);
            warningDelays.endBlock(context);
        }
        if (context.getVersion().includesVersion5()) {
            owners.scan.endBlock(context);
            escrow.validities.endBlock(context);
        }
        if (context.getVersion().includesVersion6()) {
            new ClosureChecker(this, context, violations).checkMessages(events);
            escrow.pools.endBlock(context);
            home.pools.endBlock(context);
            checkDeferredHolds(block);
        }
    }

    Stream<String> streamRoundIds() {
        return Stream.of(homeRounds, participations, escrow.pledgesByRound).flatMap(map -> map.keySet().stream());
    }

    /** Releases the models of rounds that have had their final checks, and that no later block mentions. */
    void releaseRounds(Set<String> roundIds) {
        for (String roundId : roundIds) {
            RoundModel round = homeRounds.remove(roundId);
            if (round != null) {
                round.markFinal();
            }
            Participation participation = participations.remove(roundId);
            if (participation != null) {
                participation.markFinal();
            }
        }
        for (Event.KindCase kind : List.of(Event.KindCase.ROUND, Event.KindCase.PARTICIPATION)) {
            roundIds.forEach(eventCountsByActor.computeIfAbsent(kind, _ -> new HashMap<>())::remove);
        }
        escrow.releaseRounds(roundIds);
        owners.scan.releaseFinalRounds();
        homes.scan.releaseFinalRounds();
    }

    private void checkDeferredHolds(DecodedBlock block) {
        long outcomeMillis = expander.getOldestUnrepeatedMillis();
        if (outcomeMillis <= block.header().getTimeMillis() - MAX_HOLD_DELAY_MILLIS
                && block.events().stream().allMatch(event -> event.getEscrow().getOutcomeTimeMillis() == 0)) {
            violations.add(
                    Check.EFFECTS_MATCH_OUTCOME,
                    "block %d of %s ended no hold, although an outcome deferred one at %d",
                    block.header().getHeight(),
                    id,
                    outcomeMillis);
        }
    }

    private void checkEventSequence(Event event) {
        String actorId = event.getSequence() == 1 ? Compaction.intern(event.getActorId()) : event.getActorId();
        Long previous = eventCountsByActor
                .computeIfAbsent(event.getKindCase(), _ -> new HashMap<>())
                .put(actorId, event.getSequence());
        long expected = previous == null ? 1 : previous + 1;
        if (event.getSequence() != expected) {
            violations.add(
                    Check.VERIFIABLE_LOG,
                    "%s: the %s log of '%s' has sequence %d, expected %d",
                    id,
                    event.getKindCase(),
                    event.getActorId(),
                    event.getSequence(),
                    expected);
        }
    }

    private void applyRoundEvent(String roundId, RoundEvent event, BlockContext block) {
        InboundStream stream = inboundStreams.computeIfAbsent(
                event.getCause().getSender(), sender -> new InboundStream(sender, new BitSet()));
        if (recordsMessage(event)) {
            int sequence = Math.toIntExact(event.getCause().getSequence());
            if (stream.appliedSequences().get(sequence)) {
                violations.add(EXACTLY_ONCE, "%s applied message %d from %s twice", id, sequence, stream.sender());
            }
            stream.appliedSequences().set(sequence);
        }
        RoundModel round = homeRounds.get(roundId);
        if (event.hasOpened() && round != null) {
            violations.add(EXACTLY_ONCE, "round %s was opened twice", roundId);
        } else if (event.hasOpened()) {
            round = new RoundModel(roundId, event.getOpened(), home, violations);
            homeRounds.put(roundId, round);
            checkVersion(roundId, round.version, block);
        }
        if (round != null) {
            round.blockVersion = block.getVersion();
            if (event.hasOwnerReachabilityChanged()) {
                owners.checkChange(round, event.getOwnerReachabilityChanged(), block);
            }
            round.apply(event, stream.sender(), block.getTimeMillis());
            if (event.hasDecided() && block.getVersion().includesVersion5()) {
                owners.addRound(round);
            }
            changedRounds.add(round);
        } else if (!event.getOfferAnswered().hasRefusal()
                && !event.getWithdrawAnswered().hasRefusal()) {
            violations.add(ONE_OUTCOME, "round %s logged %s before it was opened", roundId, event.getKindCase());
        }
    }

    /** A message can cause several events, but only one of these kinds. */
    private static boolean recordsMessage(RoundEvent event) {
        return switch (event.getKindCase()) {
            case OFFER_ANSWERED,
                    WITHDRAW_ANSWERED,
                    VOTES_RECEIVED,
                    GRANTS_REPORTED,
                    APPLIED,
                    EFFECT_REPORTED,
                    EFFECTS_ACKNOWLEDGED,
                    CONFIRMED,
                    ACTIVATION_APPLIED -> true;
            default -> false;
        };
    }

    private void applyParticipationEvent(String roundId, ParticipationEvent event, BlockContext block) {
        Participation participation = participations.get(roundId);
        if (event.hasAnnounced()) {
            RulesVersion version = RulesVersion.decode(event.getRulesVersion());
            checkVersion(roundId, version, block);
            if (participations.putIfAbsent(
                            Compaction.intern(roundId),
                            new Participation(roundId, event.getAnnounced(), version, block.getTimeMillis()))
                    != null) {
                violations.add(EXACTLY_ONCE, "%s applied the announcement of %s twice", id, roundId);
            }
        } else if (participation == null) {
            violations.add(ONE_OUTCOME, "%s logged %s for unannounced round %s", id, event.getKindCase(), roundId);
        } else if (event.hasOutcomeApplied()) {
            if (participation.outcome != null) {
                violations.add(ONE_OUTCOME, "%s applied two outcomes for %s", id, roundId);
            }
            participation.outcome = Compaction.intern(event.getOutcomeApplied());
            participation.committedIntervalKw = event.getDay().getCommittedKwList();
            participation.loggedIntervalKw = participation.committedIntervalKw;
            homes.addRound(participation);
            if (participation.isAbandoned()) {
                retirements.checkAbandonment(roundId);
            }
        } else if (event.hasAbandonedBy()) {
            participation.applyAbandonment(event.getAbandonedBy(), block);
        } else if (event.hasStandDownReceived()) {
            StandDown order = event.getStandDownReceived();
            participation.standDown = order;
            long dueMillis = Math.max(
                    block.getTimeMillis(), order.getAtMillis() == order.getOrderedAtMillis() ? 0 : order.getAtMillis());
            participation.standDownMillis = Math.min(participation.standDownMillis, dueMillis);
            participation.updateWarningReasons(block);
        } else if (event.hasClosingObserved()) {
            participation.closed = true;
        } else if (event.hasNoticeReceived()) {
            participation.loggedRemainingKw = event.getNoticeReceived().getRemainingKw();
            participation.loggedIntervalKw = event.getNoticeReceived().getIntervalRemainingKwList();
        } else if (event.hasWarningReceived()) {
            participation.applyWarning(event.getWarningReceived(), block);
        } else if (event.hasConditionalKwReceived() || event.hasUnconditionalKwCancelled()) {
            participation.uncertainKw += event.getConditionalKwReceived() + event.getUnconditionalKwCancelled();
        } else if (event.hasHomeReachabilityChanged()) {
            homes.scan.postponeScan(block);
            participation.homeUnreachable = !event.getHomeReachabilityChanged().getReachable();
            if (participation.homeUnreachable != home.probes.isUnreachable(Identifiers.getOrganizationId(roundId))) {
                violations.add(
                        WARNINGS,
                        "%s logged reachable=%b for the home of %s, which its probes contradict",
                        id,
                        !participation.homeUnreachable,
                        roundId);
            }
            participation.updateWarningReasons(block);
        }
        if (participation != null) {
            participation.abandonment.applyEvent(participation, event, block, violations);
        }
    }

    private void checkVersion(String roundId, RulesVersion version, BlockContext block) {
        if (version.number() > block.getVersion().number()) {
            violations.add(RULES_VERSION, "%s logged round %s in a block of an older version", id, roundId);
        }
    }

    /** Unless its sender is known to be faulty, a rejected message is a bug on one side. */
    private void reportInvalidMessage(InvalidMessage message) {
        if (faultyIds.contains(message.getLocation().getSender())) {
            return;
        }
        violations.add(
                CORRECT_ANSWERS,
                "%s rejected message %d from %s: %s",
                id,
                message.getLocation().getSequence(),
                message.getLocation().getSender(),
                message.getReason());
    }
}
