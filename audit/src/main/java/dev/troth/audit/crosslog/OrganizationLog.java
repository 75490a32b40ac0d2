package dev.troth.audit.crosslog;

import static dev.troth.proto.LockState.LOCK_STATE_LOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_PRECOMMITTED;
import static dev.troth.proto.LockState.LOCK_STATE_RECALLED;

import dev.troth.core.actor.EffectResponses;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.event.OutcomeExpander;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Retirement;
import dev.troth.proto.RetirementState;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The facts of one organization's log that the cross-log audit compares. */
public final class OrganizationLog {
    /** What the organization has logged about one of its own pledges. */
    static final class LocalPledge {
        final String roundId;
        final Window window;
        final long kw;
        final boolean shared;
        /** The members of a group hold only their worst case together, so one counts only once it is called or retained. */
        final boolean grouped;

        @Nullable
        PledgeResolved resolution;

        /** The kW of the effect that the agent was given, or 0. */
        long issuedKw;

        /** The kW that the pledge holds, has locked or has committed. */
        long claimedKw;

        /** The height of the block in which the pledge was declined or expired, or 0. */
        long cancelledHeight;

        /** The height of the block that sent the decline or the expiry to the home, or 0. */
        long reportedHeight;

        boolean accepted;

        boolean changePending;
        boolean withdrawn;
        boolean conditionLost;
        boolean expired;

        @Nullable
        LocalPledge replaced;

        LocalPledge(String roundId, Window window, PledgeTerms terms) {
            this.roundId = roundId;
            this.window = terms.hasWindow() ? terms.getWindow() : window;
            grouped = terms.hasGroup();
            kw = terms.getKw();
            shared = terms.getEscrow() == Escrow.ESCROW_SHARED;
            claimedKw = shared || grouped ? 0 : kw;
        }
    }

    /** Set by the first event. */
    String organizationId = "";

    final Map<String, HomeRound> homeRounds = new LinkedHashMap<>();
    final Map<String, OutcomeSummary> appliedOutcomes = new LinkedHashMap<>();
    final Map<String, LocalPledge> pledges = new LinkedHashMap<>();

    /** The {@code remaining_kw} of each Notice that was received, by round id. */
    final Map<String, List<Long>> noticeAmountsKw = new HashMap<>();

    final Set<String> abandonedRoundIds = new HashSet<>();

    /** The outcomes that other members forwarded for abandoned rounds, by round id. */
    final Map<String, OutcomeSummary> learnedOutcomes = new LinkedHashMap<>();

    /** By organization, possibly this one: the height of the block that retired it. Later messages are discarded. */
    final Map<String, Long> retirementHeights = new HashMap<>();

    /** By retired peer: the height of its last block whose messages were executed. */
    final Map<String, Long> lastExecutedHeights = new HashMap<>();

    final MeterLog meters = new MeterLog();
    final List<Violation> violations = new ArrayList<>();
    private final Map<String, Window> windowsByRound = new HashMap<>();
    private final Set<String> closedRoundIds = new HashSet<>();
    /** The declined pledges whose report waits until their change is refused or their round closes. */
    private final Map<String, List<LocalPledge>> delayedDeclinesByRound = new HashMap<>();

    private final Map<String, Rules> rulesByRound = new HashMap<>();
    private final Map<String, ResourceCommitments> resources = new HashMap<>();

    private final ProbeLog probes = new ProbeLog();
    private final OutcomeExpander expander = new OutcomeExpander(
            defect -> violations.add(new Violation(Promise.ATOMIC_EFFECTS, "at " + organizationId + ", " + defect)));

    /** The rounds with a cancellation whose notice is not due yet. */
    private final Set<HomeRound> roundsAwaitingNotice = new HashSet<>();

    /** Takes the blocks of a replay, in order. */
    public void addBlock(SealedBlock block) {
        addBlock(block, block.getOutput().events().list());
    }

    void addBlock(SealedBlock block, List<Event> events) {
        for (Event event : expander.expandEvents(events)) {
            addEvent(event);
            meters.addEvent(event);
            if (event.getOrganization().hasRetirementChanged()) {
                addRetirement(event.getOrganization().getRetirementChanged(), block);
            }
        }
        probes.addBlock(block);
        // A notice is timer work, which a busy block leaves to later ones.
        if (block.getOutput().nextTimerMillis() > block.getOutput().timeMillis()) {
            recordDueNotices(block.getHeight(), Rules.decode(block.getHeader().getRulesVersion()));
        }
    }

    private void recordDueNotices(long height, Rules blockRules) {
        for (HomeRound round : List.copyOf(roundsAwaitingNotice)) {
            if (!round.mayAwaitAnswer(probes, retirementHeights.keySet(), blockRules)) {
                round.noticeDueHeights.add(height);
                roundsAwaitingNotice.remove(round);
            }
        }
    }

    private void addRetirement(Retirement retirement, SealedBlock block) {
        if (retirement.getState() != RetirementState.RETIREMENT_STATE_LEAVING) {
            retirementHeights.putIfAbsent(retirement.getId(), block.getHeight());
        }
        if (retirement.getState() == RetirementState.RETIREMENT_STATE_RETIRING) {
            lastExecutedHeights.put(
                    retirement.getId(), AuditedLog.getLastHeight(block.getChainState(), retirement.getId()));
        }
    }

    private void addEvent(Event event) {
        String actorId = event.getActorId();
        if (event.getOrganization().hasGenesis()) {
            organizationId = event.getOrganization().getGenesis().getOrganizationId();
        } else if (event.getRound().hasOpened()) {
            homeRounds.put(actorId, new HomeRound(event.getRound().getOpened()));
        } else if (event.hasRound()) {
            HomeRound round = Objects.requireNonNull(homeRounds.get(actorId));
            round.applyEvent(event.getRound(), event.getHeight(), event.getTimeMillis());
            if (round.mayRequireNotice(event.getRound())) {
                roundsAwaitingNotice.add(round);
            }
        } else if (event.getParticipation().hasAnnounced()) {
            windowsByRound.put(actorId, event.getParticipation().getAnnounced().getWindow());
            rulesByRound.put(actorId, Rules.decode(event.getParticipation().getRulesVersion()));
        } else if (event.getParticipation().hasNoticeReceived()) {
            noticeAmountsKw
                    .computeIfAbsent(actorId, _ -> new ArrayList<>())
                    .add(event.getParticipation().getNoticeReceived().getRemainingKw());
        } else if (event.getParticipation().hasClosingObserved()) {
            closeRound(actorId, event.getHeight());
        } else if (event.getParticipation().getOutcomeApplied().getStatus() == RoundStatus.ROUND_STATUS_ABANDONED) {
            abandonRound(actorId);
        } else if (event.getParticipation().hasOutcomeApplied()) {
            closeRound(actorId, event.getHeight());
            if (appliedOutcomes.put(actorId, event.getParticipation().getOutcomeApplied()) != null
                    || abandonedRoundIds.contains(actorId)) {
                violations.add(new Violation(
                        Promise.ONE_OUTCOME, organizationId + " applied two outcomes of round " + actorId));
            }
        } else if (event.getParticipation().hasOutcomeLearned()) {
            if (learnedOutcomes.put(
                                    actorId,
                                    event.getParticipation().getOutcomeLearned().getSummary())
                            != null
                    || !abandonedRoundIds.contains(actorId)) {
                violations.add(new Violation(
                        Promise.ONE_OUTCOME,
                        organizationId + " took a forwarded outcome of round " + actorId
                                + " twice, or without abandoning the round"));
            }
        } else if (event.hasEscrow()) {
            addEscrowEvent(event);
        }
    }

    private void abandonRound(String roundId) {
        if (!lastExecutedHeights.containsKey(Identifiers.getOrganizationId(roundId))) {
            violations.add(new Violation(
                    Promise.ONE_OUTCOME,
                    organizationId + " abandoned round " + roundId + " without retiring its home"));
        } else if (appliedOutcomes.containsKey(roundId)) {
            violations.add(new Violation(
                    Promise.ONE_OUTCOME,
                    organizationId + " abandoned round " + roundId + " after applying its outcome"));
        }
        abandonedRoundIds.add(roundId);
    }

    private void abandonPledge(String pledgeId, String resourceId, long consumedKw) {
        LocalPledge pledge = getPledge(pledgeId);
        if (pledge.accepted
                && !pledge.withdrawn
                && pledge.resolution == null
                && pledge.cancelledHeight == 0
                && consumedKw < pledge.claimedKw) {
            violations.add(new Violation(
                    Promise.NO_DOUBLE_COUNT,
                    "abandoned pledge " + pledgeId + " consumed " + consumedKw + " kW of the " + pledge.claimedKw
                            + " kW that round " + pledge.roundId + " may have committed"));
        }
        long countedKw = pledge.grouped ? Math.min(consumedKw, pledge.claimedKw) : consumedKw;
        getResource(resourceId).add(pledge.window, countedKw);
        getResource(resourceId).markDeclined(pledge.window, countedKw);
    }

    private void closeRound(String roundId, long height) {
        closedRoundIds.add(roundId);
        List<LocalPledge> delayed = delayedDeclinesByRound.remove(roundId);
        if (delayed != null) {
            delayed.stream().filter(pledge -> pledge.changePending).forEach(pledge -> pledge.reportedHeight = height);
        }
    }

    private void addEscrowEvent(Event logged) {
        EscrowEvent event = logged.getEscrow();
        String resourceId = logged.getActorId();
        String pledgeId = Identifiers.join(organizationId, event.getPledgeName());
        switch (event.getKindCase()) {
            case RESOURCE_PUT -> getResource(resourceId).changeTerms(event.getResourcePut(), logged.getTimeMillis());
            case RECORDED -> {
                Window window = Objects.requireNonNull(windowsByRound.get(event.getRoundId()));
                PledgeTerms terms = event.getRecorded().getTerms();
                LocalPledge pledge = new LocalPledge(event.getRoundId(), window, terms);
                pledges.put(pledgeId, pledge);
                pledge.replaced = pledges.get(terms.getReplaces());
                if (pledge.replaced != null) {
                    pledge.replaced.changePending = true;
                }
            }
            case ANSWERED ->
                answerPledge(pledgeId, resourceId, !event.getAnswered().hasRefusal(), logged.getHeight());
            case WITHDRAW_REQUESTED -> getPledge(pledgeId).changePending = true;
            case WITHDRAW_ANSWERED ->
                endChange(getPledge(pledgeId), !event.getWithdrawAnswered().hasRefusal(), logged.getHeight());
            case LOCK_CHANGED -> {
                LocalPledge pledge = getPledge(pledgeId);
                pledge.claimedKw = switch (event.getLockChanged().getState()) {
                    case LOCK_STATE_LOCKED, LOCK_STATE_RECALLED, LOCK_STATE_PRECOMMITTED -> pledge.kw;
                    default -> 0;
                };
            }
            case GRANT_REQUESTED ->
                consumeDeclined(
                        event.getRoundId(),
                        resourceId,
                        event.getGrantRequested().getConsumedKw());
            case GRANT_ENDED ->
                endGrant(event.getRoundId(), resourceId, event.getGrantEnded().getConsumedKw());
            case RESOLVED -> resolvePledge(pledgeId, event.getResolved(), resourceId);
            case EFFECT_ISSUED -> issueEffect(pledgeId, event.getEffectIssued().getKw(), logged.getTimeMillis());
            case EFFECT_RESPONDED -> {
                getPledge(pledgeId).expired |=
                        event.getEffectResponded().getResponse() == EffectResponse.EFFECT_RESPONSE_EXPIRED;
                if (EffectResponses.isCancelling(event.getEffectResponded().getResponse())) {
                    cancelPledge(pledgeId, resourceId, logged.getHeight());
                }
            }
            case ABANDONED ->
                abandonPledge(pledgeId, resourceId, event.getAbandoned().getConsumedKw());
            case CONDITION_LOST -> getPledge(pledgeId).conditionLost = true;
            default -> {}
        }
    }

    private void resolvePledge(String pledgeId, PledgeResolved resolution, String resourceId) {
        LocalPledge pledge = getPledge(pledgeId);
        boolean wasStandby = isStandby(pledge);
        if (pledge.resolution != null && !wasStandby) {
            violations.add(new Violation(Promise.ATOMIC_EFFECTS, "pledge " + pledgeId + " was resolved twice"));
        }
        pledge.resolution = resolution;
        if (pledge.cancelledHeight == 0 && isStandby(pledge)) {
            pledge.claimedKw = pledge.kw;
        } else if (pledge.cancelledHeight == 0) {
            pledge.claimedKw = resolution.getCommittedKw();
            consumeCapacity(pledgeId, resourceId);
        } else if (pledge.grouped && !wasStandby) {
            getResource(resourceId).add(pledge.window, resolution.getCommittedKw());
            getResource(resourceId).markDeclined(pledge.window, resolution.getCommittedKw());
        } else if (usesGrant(pledge) && !wasStandby) {
            consumeDeclined(pledge.roundId, resourceId, isStandby(pledge) ? pledge.kw : resolution.getCommittedKw());
        }
    }

    /** The home of an abandoned round may have committed its whole grant. */
    private void endGrant(String roundId, String resourceId, long consumedKw) {
        consumeDeclined(roundId, resourceId, consumedKw);
        if (abandonedRoundIds.contains(roundId)) {
            getResource(resourceId)
                    .consumeUndeclinedGrant(roundId, Objects.requireNonNull(windowsByRound.get(roundId)), consumedKw);
        }
    }

    /** A declined pledge consumes its part of a grant only when that falls. */
    private void consumeDeclined(String roundId, String resourceId, long kw) {
        getResource(resourceId).consumeDeclinedGrant(roundId, Objects.requireNonNull(windowsByRound.get(roundId)), kw);
    }

    /** A decline before the outcome consumes what the pledge holds, whatever the outcome. */
    private void cancelPledge(String pledgeId, String resourceId, long height) {
        LocalPledge pledge = getPledge(pledgeId);
        if (pledge.cancelledHeight == 0) {
            pledge.cancelledHeight = height;
            if (pledge.accepted) {
                applyCancellation(pledgeId, resourceId, height);
            }
        }
    }

    private void applyCancellation(String pledgeId, String resourceId, long height) {
        LocalPledge pledge = getPledge(pledgeId);
        if (pledge.resolution == null && usesGrant(pledge)) {
            getResource(resourceId).declineGrant(pledge.roundId, pledge.kw);
        } else if (pledge.resolution == null || isStandby(pledge)) {
            consumeCapacity(pledgeId, resourceId);
        }
        getResource(resourceId).markDeclined(pledge.window, pledge.claimedKw);
        if (!pledge.changePending
                || closedRoundIds.contains(pledge.roundId)
                || getRoundRules(pledge).has(Feature.DECLINES_BEHIND_CHANGES)) {
            pledge.reportedHeight = height;
        } else {
            delayedDeclinesByRound
                    .computeIfAbsent(pledge.roundId, _ -> new ArrayList<>())
                    .add(pledge);
        }
    }

    /** The decline of a pending pledge takes effect with its acceptance. */
    private void answerPledge(String pledgeId, String resourceId, boolean accepted, long height) {
        LocalPledge pledge = getPledge(pledgeId);
        pledge.accepted = accepted;
        if (pledge.replaced != null) {
            endChange(pledge.replaced, accepted, height);
        }
        if (accepted && pledge.cancelledHeight != 0) {
            if (pledge.replaced != null && pledge.replaced.cancelledHeight != 0) {
                pledge.claimedKw = Math.max(0, pledge.claimedKw - pledge.replaced.claimedKw);
            }
            applyCancellation(pledgeId, resourceId, height);
        }
    }

    private static void endChange(LocalPledge pledge, boolean accepted, long height) {
        pledge.changePending = false;
        pledge.withdrawn |= accepted;
        if (!accepted && pledge.cancelledHeight != 0 && pledge.reportedHeight == 0) {
            pledge.reportedHeight = height;
        }
    }

    private static boolean isStandby(LocalPledge pledge) {
        return pledge.resolution != null && pledge.resolution.getDisposition() == Disposition.DISPOSITION_STANDBY;
    }

    private boolean usesGrant(LocalPledge pledge) {
        return pledge.shared && getRoundRules(pledge).has(Feature.GRANT_CLOSING);
    }

    private Rules getRoundRules(LocalPledge pledge) {
        return Objects.requireNonNull(rulesByRound.get(pledge.roundId));
    }

    private void consumeCapacity(String pledgeId, String resourceId) {
        LocalPledge pledge = getPledge(pledgeId);
        if (pledge.claimedKw == 0) {
            return;
        }
        getResource(resourceId).add(pledge.window, pledge.claimedKw);
        String excess = getResource(resourceId).findExcess(pledge.window);
        if (excess != null) {
            violations.add(new Violation(
                    Promise.NO_DOUBLE_COUNT,
                    "with pledge " + pledgeId + " to round " + pledge.roundId + ", resource " + resourceId
                            + " has committed " + excess));
        }
    }

    private void issueEffect(String pledgeId, long kw, long timeMillis) {
        LocalPledge pledge = getPledge(pledgeId);
        pledge.issuedKw += kw;
        boolean expired =
                getRoundRules(pledge).has(Feature.WINDOW_EXPIRY) && timeMillis >= pledge.window.getEndMillis();
        if (expired || pledge.cancelledHeight != 0 || pledge.conditionLost) {
            violations.add(new Violation(
                    Promise.ATOMIC_EFFECTS,
                    "the effect of pledge " + pledgeId + " was issued after "
                            + (expired ? "its window had ended" : "it was cancelled")));
        }
    }

    private ResourceCommitments getResource(String resourceId) {
        return resources.computeIfAbsent(resourceId, _ -> new ResourceCommitments());
    }

    private LocalPledge getPledge(String pledgeId) {
        return Objects.requireNonNull(pledges.get(pledgeId), pledgeId);
    }
}
