package dev.troth.checker;

import static dev.troth.checker.Check.CEILING;
import static dev.troth.checker.Check.CORRECT_ANSWERS;
import static dev.troth.checker.Check.DECLINES;
import static dev.troth.checker.Check.EFFECTS_MATCH_OUTCOME;
import static dev.troth.checker.Check.ENERGY;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.GRANTS;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.checker.Check.NO_DOUBLE_COUNT;
import static dev.troth.checker.Check.RULES_VERSION;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;

import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.Role;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Follows the logs of one organization's resources, and checks the escrow rules after each event. */
final class EscrowModel {
    final Map<String, LocalPledge> pledgesByName = new HashMap<>();
    final Map<String, List<LocalPledge>> pledgesByRound = new HashMap<>();

    final GrantModel grants;
    final PoolModel pools;
    final ValidityChecker validities;

    private final OrganizationModel owner;
    private final String organizationId;
    private final Map<String, Participation> participations;
    private final EffectModel effects;
    private final Violations violations;
    private final Map<String, ResourceModel> resources = new HashMap<>();

    EscrowModel(
            OrganizationModel owner,
            String organizationId,
            Map<String, Participation> participations,
            EffectModel effects,
            Violations violations) {
        this.owner = owner;
        this.effects = effects;
        this.grants = new GrantModel(violations);
        this.pools = new PoolModel(violations);
        this.validities = new ValidityChecker(pledgesByName, participations, violations);
        this.organizationId = organizationId;
        this.participations = participations;
        this.violations = violations;
    }

    void apply(String resourceId, EscrowEvent event, BlockContext block) {
        switch (event.getKindCase()) {
            case RESOURCE_PUT ->
                applyPut(resources.computeIfAbsent(resourceId, ResourceModel::new), event.getResourcePut(), block);
            case RECORDED -> applyRecorded(resourceId, event, block);
            case REFUSED -> {
                LocalPledge pledge =
                        addPledge(resourceId, event, event.getRefused().getTerms(), block);
                pledge.status = PLEDGE_STATUS_REFUSED;
                pledge.refusalCode = event.getRefused().getRefusal().getCode();
            }
            case RESOURCE_STATE ->
                resources.computeIfAbsent(resourceId, ResourceModel::new).discardedUntilMillis =
                        event.getResourceState().getPrunedUntilMillis();
            case GRANT_REQUESTED, GRANT_REPORTED, GRANT_RESTORED_KW, GRANT_ENDED ->
                applyGrantEvent(resourceId, event, block);
            case POOL_CHANGED ->
                pools.applyEvent(resources.computeIfAbsent(resourceId, ResourceModel::new), event, block);
            case RESOURCE_PUT_REFUSED, NOTICE_ISSUED, PLEDGE_STATE, COMMITMENTS_PRUNED, KIND_NOT_SET -> {}
            default -> applyToExistingPledge(resourceId, event, block);
        }
    }

    List<LocalPledge> listPledges(String roundId) {
        return pledgesByRound.getOrDefault(roundId, List.of());
    }

    /** The rounds' claims on each resource stay in force. */
    void releaseRounds(Set<String> roundIds) {
        Set<ResourceModel> changedResources = new HashSet<>();
        for (String roundId : roundIds) {
            for (LocalPledge pledge : listPledges(roundId)) {
                pledgesByName.remove(pledge.name, pledge);
                pledge.resource.claims.remove(roundId);
                changedResources.add(pledge.resource);
            }
            pledgesByRound.remove(roundId);
        }
        changedResources.forEach(resource -> resource.releaseDeclines(roundIds));
    }

    private void applyPut(ResourceModel resource, ResourcePut put, BlockContext block) {
        resource.applyPut(put);
        boolean bounded =
                block.getVersion().includesVersion2() && put.getCaller().getRole() != Role.ROLE_ADMIN;
        if ((bounded && !put.getKeepsCeiling()) || resource.exceedsCeiling()) {
            violations.add(
                    CEILING,
                    "a put of %s by %s exceeds or moves its ceiling",
                    resource.id,
                    put.getCaller().getSubject());
        }
        Window future = Window.newBuilder()
                .setStartMillis(block.getTimeMillis())
                .setEndMillis(Long.MAX_VALUE)
                .build();
        checkLimitsWithoutDeclined(resource, future, "a change of terms");
    }

    private void checkLimitsWithoutDeclined(ResourceModel resource, Window window, String cause) {
        resource.claimDeclined(-1);
        checkLimits(resource, window, cause);
        resource.claimDeclined(1);
    }

    private void applyGrantEvent(String resourceId, EscrowEvent event, BlockContext block) {
        LocalClaim claim =
                resources.computeIfAbsent(resourceId, ResourceModel::new).claims.get(event.getRoundId());
        if (claim == null) {
            violations.add(
                    GRANTS,
                    "%s logged %s for %s, which has no claim of version 4 on it",
                    resourceId,
                    event.getKindCase(),
                    event.getRoundId());
            return;
        }
        long previousKw = claim.grantedKw;
        switch (event.getKindCase()) {
            case GRANT_REQUESTED -> grants.applyRequested(claim, event.getGrantRequested(), block);
            case GRANT_REPORTED -> grants.applyReported(claim, event.getGrantReported(), block);
            case GRANT_RESTORED_KW -> grants.applyRestored(claim, event.getGrantRestoredKw());
            default -> grants.applyEnded(claim, event.getGrantEnded(), block);
        }
        if (claim.grantedKw > previousKw) {
            // Lower limits may have removed the claim's declined kW beyond its grant.
            long ungrantedKw = claim.getClaimedKw() - claim.grantedKw;
            claim.resource.claim(claim.window, -ungrantedKw);
            checkLimits(claim.resource, claim.window, "a grant to " + claim.roundId);
            claim.resource.claim(claim.window, ungrantedKw);
        }
    }

    private void applyToExistingPledge(String resourceId, EscrowEvent event, BlockContext block) {
        String name = event.getPledgeName();
        LocalPledge pledge = pledgesByName.get(name);
        if (pledge == null) {
            violations.add(EFFECTS_MATCH_OUTCOME, "%s for unrecorded pledge %s", event.getKindCase(), getId(name));
            return;
        }
        if (!resourceId.equals(pledge.resource.id)) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "%s for pledge %s of %s is in the log of %s",
                    event.getKindCase(),
                    getId(name),
                    pledge.resource.id,
                    resourceId);
        }
        switch (event.getKindCase()) {
            case ANSWERED -> applyAnswered(name, pledge, event.getAnswered());
            case WITHDRAW_REQUESTED -> beginChange(name, pledge);
            case WITHDRAW_ANSWERED ->
                endChange(name, pledge, event.getWithdrawAnswered().hasRefusal());
            case LOCK_CHANGED -> applyLockChanged(name, pledge, event.getLockChanged(), block);
            case RESOLVED -> {
                if (pledge.disposition == Disposition.DISPOSITION_STANDBY) {
                    endStandby(name, pledge, event.getResolved(), block);
                } else {
                    applyResolved(name, pledge, event.getResolved(), block);
                }
            }
            case EFFECT_ISSUED -> effects.applyIssued(getId(name), pledge, event.getEffectIssued(), block);
            case DELIVERY_REPORTED -> {
                if (!pledge.effectIssued || block.getTimeMillis() < pledge.window.getStartMillis()) {
                    violations.add(
                            EFFECTS_MATCH_OUTCOME, "%s reported a delivery before its effect began", getId(name));
                }
            }
            case EFFECT_CLAIMED -> {
                if (!pledge.claimant.isEmpty() || !pledge.effectIssued || pledge.isCancelled()) {
                    violations.add(EXACTLY_ONCE, "%s was claimed twice, or without an effect in force", getId(name));
                }
                pledge.claimant = event.getEffectClaimed();
            }
            case ACKNOWLEDGEMENT_EXPIRED ->
                validities.applyChange(name, pledge, event.getAcknowledgementExpired(), block);
            case ABANDONED -> {
                block.retirements.checkAbandonment(pledge.roundId);
                applyAbandoned(name, pledge, event.getAbandoned().getConsumedKw());
            }
            case CONDITION_LOST -> effects.applyConditionLost(pledge, block);
            case EFFECT_RESPONDED -> {
                Participation round = participations.get(pledge.roundId);
                if (round != null) {
                    AutomaticDeclines.checkCause(
                            round, pledge, event.getEffectResponded().getCause(), block, violations);
                    if (event.getEffectResponded().getResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED) {
                        pledge.acknowledgedAtMillis = block.getTimeMillis();
                        AutomaticDeclines.checkAcknowledgement(round, pledge, owner, block, violations);
                    }
                }
                effects.applyResponse(
                        getId(name), pledge, event.getEffectResponded().getResponse(), block);
                if (pledge.isCancelled()) {
                    applyDecline(pledge);
                }
            }
            default -> throw new IllegalArgumentException("unsupported escrow event " + event.getKindCase());
        }
    }

    private LocalPledge addPledge(String resourceId, EscrowEvent event, PledgeTerms terms, BlockContext block) {
        // The participation's id and window are shared by all of a round's pledges, which saves memory.
        Participation round = participations.get(event.getRoundId());
        if (round == null) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "pledge %s is logged for unannounced round %s",
                    getId(event.getPledgeName()),
                    event.getRoundId());
        }
        LocalPledge pledge = new LocalPledge(
                event.getPledgeName(),
                round == null ? event.getRoundId() : round.roundId,
                resources.computeIfAbsent(resourceId, ResourceModel::new),
                round == null ? Window.getDefaultInstance() : new DayIntervals(round.terms).getWindow(terms),
                terms,
                block.getTimeMillis());
        pledgesByRound.computeIfAbsent(pledge.roundId, _ -> new ArrayList<>(2)).add(pledge);
        if (pledgesByName.put(event.getPledgeName(), pledge) != null) {
            violations.add(EXACTLY_ONCE, "pledge %s was recorded twice", getId(event.getPledgeName()));
        }
        return pledge;
    }

    private void applyRecorded(String resourceId, EscrowEvent event, BlockContext block) {
        PledgeTerms terms = event.getRecorded().getTerms();
        LocalPledge pledge = addPledge(resourceId, event, terms, block);
        if (!terms.getReplaces().isEmpty()) {
            pledge.predecessor = pledgesByName.get(Identifiers.getName(terms.getReplaces()));
            pledge.resource.pendingReplacements.add(pledge);
            if (pledge.predecessor != null) {
                beginChange(event.getPledgeName(), pledge.predecessor);
            }
        }
        Participation round = participations.get(pledge.roundId);
        if (terms.hasGroup() && round != null) {
            pledge.resource.pendingReplacements.remove(pledge);
            pledge.resource.addMember(pledge, new LocalGroup.Key(pledge.roundId, terms.getGroup()), round.terms);
            if (pledge.predecessor == null || pledge.kw > pledge.predecessor.kw) {
                checkLimits(pledge.resource, pledge.window, event.getPledgeName());
            }
        } else if (!pledge.shared) {
            long replacedKw = pledge.predecessor == null ? 0 : pledge.predecessor.kw;
            claim(event.getPledgeName(), pledge, Math.max(0, pledge.kw - replacedKw));
        } else if (round != null && round.version.includesVersion4()) {
            pledge.claim = pledge.resource.claims.computeIfAbsent(
                    pledge.roundId, roundId -> new LocalClaim(roundId, pledge.resource, pledge.window, round.terms));
            pledge.claim.pledges.add(pledge);
        }
    }

    private void applyAnswered(String name, LocalPledge pledge, PledgeAnswered answer) {
        if (pledge.status != PLEDGE_STATUS_PENDING) {
            violations.add(EXACTLY_ONCE, "pledge %s was answered twice", getId(name));
            return;
        }
        pledge.resource.pendingReplacements.remove(pledge);
        if (pledge.predecessor != null) {
            endChange(name, pledge.predecessor, answer.hasRefusal());
            LocalPledge remaining = answer.hasRefusal() ? pledge.predecessor : pledge;
            if ((pledge.isCancelled() || pledge.predecessor.isCancelled()) && !remaining.isCancelled()) {
                violations.add(DECLINES, "the answer to replacement %s undid a decline", getId(name));
            }
        }
        if (answer.hasRefusal()) {
            pledge.status = PLEDGE_STATUS_REFUSED;
            pledge.refusalCode = answer.getRefusal().getCode();
            pledge.setClaimedKw(0);
            pledge.resource.removeMembers(pledge, pledge::equals);
            return;
        }
        pledge.status = PLEDGE_STATUS_ACCEPTED;
        pledge.number = answer.getNumber();
        if (pledge.claim != null && pledge.isCancelled()) {
            markDeclinedGrant(pledge.claim, pledge);
        }
        if (pledge.predecessor != null && pledge.groupKey == null) {
            // A declined predecessor keeps its claim.
            pledge.setClaimedKw(pledge.shared ? 0 : Math.max(0, pledge.kw - pledge.predecessor.claimedKw));
        }
    }

    private void applyAbandoned(String name, LocalPledge pledge, long consumedKw) {
        Participation round = participations.get(pledge.roundId);
        boolean isPending = pledge.status == PLEDGE_STATUS_PENDING;
        boolean isUndecided = round != null && round.isAbandoned();
        long expectedKw = isUndecided && (isPending || !pledge.isCancelled()) ? pledge.claimedKw : 0;
        if (pledge.groupKey != null && isUndecided && pledge.status != PLEDGE_STATUS_WITHDRAWN) {
            // The home may have called any member.
            expectedKw = Math.max(0, pledge.kw - (isPending && pledge.predecessor != null ? pledge.predecessor.kw : 0));
            pledge.setClaimedKw(expectedKw);
        }
        pledge.resource.removeMembers(pledge, pledge::equals);
        if (consumedKw != expectedKw) {
            violations.add(
                    Check.RETIREMENT, "abandoning %s consumed %d kW, expected %d", getId(name), consumedKw, expectedKw);
        }
        if (isPending) {
            pledge.status = PLEDGE_STATUS_REFUSED;
            pledge.refusalCode = ErrorCode.ERROR_CODE_INVALID_STATE;
            pledge.resource.pendingReplacements.remove(pledge);
            pledge.setClaimedKw(consumedKw);
        }
        if (!pledge.isResolved()) {
            pledge.disposition = Disposition.DISPOSITION_ABANDONED;
            pledge.setLocked(false);
            pledge.resource.lockRequests.remove(pledge);
            if (!pledge.isCancelled()) {
                pledge.resource.declined.add(pledge);
            }
        }
    }

    private void beginChange(String name, LocalPledge pledge) {
        if (pledge.isCancelled()) {
            violations.add(DECLINES, "%s withdraws or replaces a declined pledge", getId(name));
        }
        pledge.changePending = true;
    }

    private void endChange(String name, LocalPledge pledge, boolean refused) {
        pledge.changePending = false;
        if (refused) {
            pledge.changeRefused = true;
            return;
        }
        if (pledge.status != PLEDGE_STATUS_ACCEPTED) {
            violations.add(EXACTLY_ONCE, "%s withdrew a pledge that is %s", getId(name), pledge.status);
        }
        pledge.status = PLEDGE_STATUS_WITHDRAWN;
        pledge.resource.removeMembers(pledge, pledge::equals);
        pledge.resource.lockRequests.remove(pledge);
        pledge.setLocked(false);
        if (!pledge.isCancelled()) {
            pledge.setClaimedKw(0);
        }
    }

    private void applyLockChanged(String name, LocalPledge pledge, LockChanged change, BlockContext block) {
        LockState state = change.getState();
        if (pledge.claim != null) {
            violations.add(RULES_VERSION, "%s has a lock in a version 4 round", getId(name));
        }
        if (pledge.isCancelled()) {
            if (state != LockState.LOCK_STATE_UNLOCKED) {
                violations.add(DECLINES, "the lock of declined pledge %s became %s", getId(name), state);
            }
            return;
        }
        if (pledge.precommitted || (state == LockState.LOCK_STATE_PRECOMMITTED && !pledge.locked)) {
            violations.add(CORRECT_ANSWERS, "the lock of %s cannot become %s", getId(name), state);
        }
        if (state == LockState.LOCK_STATE_PRECOMMITTED) {
            if (!block.delivers(StreamMessage.KindCase.PRECOMMIT, pledge)) {
                violations.add(
                        CORRECT_ANSWERS, "the lock of %s was precommitted without its home's message", getId(name));
            }
            // Its claim now justifies TAKEN votes, so applyResolved requires that all of it is committed.
            pledge.precommitted = true;
            pledge.setLocked(false);
            return;
        }
        boolean locked = state == LockState.LOCK_STATE_LOCKED || state == LockState.LOCK_STATE_RECALLED;
        if (pledge.locked && !locked && !block.delivers(StreamMessage.KindCase.RELEASE_LOCKS, pledge)) {
            violations.add(CORRECT_ANSWERS, "the lock of %s was released without its home's message", getId(name));
        }
        if (state == LockState.LOCK_STATE_TAKEN || change.getAttainableKw() > 0) {
            Participation round = participations.get(pledge.roundId);
            if (block.getVersion().includesVersion3() && round != null && !round.closed) {
                violations.add(NO_AVOIDABLE_ABORT, "%s voted TAKEN before its round had closed", getId(name));
            }
            pledge.votedTaken = true;
            boolean hasUnknownEnergy =
                    block.getVersion().includesVersion3() && pledge.resource.hasUnknownEnergy(pledge.window);
            if (!hasUnknownEnergy && pledge.resource.fitsWithoutOtherLocks(pledge)) {
                violations.add(NO_AVOIDABLE_ABORT, "%s voted TAKEN although its capacity was not taken", getId(name));
            }
        }
        if (pledge.shared) {
            pledge.resource.lockRequests.add(pledge);
            pledge.setLocked(locked);
            claim(name, pledge, locked ? pledge.kw : 0);
        }
    }

    private void applyResolved(String name, LocalPledge pledge, PledgeResolved resolved, BlockContext block) {
        if (pledge.isResolved()) {
            violations.add(EXACTLY_ONCE, "pledge %s was resolved twice", getId(name));
            return;
        }
        pledge.disposition = resolved.getDisposition();
        pledge.committedKw = resolved.getCommittedKw();
        pledge.deferred = resolved.getDetail().getDeferred();
        pledge.retained = pledge.disposition == Disposition.DISPOSITION_STANDBY;
        long keptKw = pledge.retained ? pledge.kw : pledge.committedKw;
        if (pledge.groupKey != null) {
            resolveMember(name, pledge, keptKw);
            effects.applyResolved(pledge, block);
            return;
        }
        // A replacement that was declined with its predecessor claims only the kW above the predecessor's claim.
        long escrowKw =
                pledge.isCancelled() && !pledge.shared && pledge.predecessor != null && pledge.predecessor.isCancelled()
                        ? Math.min(pledge.kw, pledge.claimedKw + pledge.predecessor.claimedKw)
                        : pledge.claimedKw;
        LocalClaim grant = pledge.claim;
        if (grant != null) {
            escrowKw = grant.committableKw;
            grant.committableKw = Math.max(0, escrowKw - keptKw);
        }
        if (keptKw > escrowKw) {
            violations.add(
                    NO_DOUBLE_COUNT,
                    "%s committed %d kW with %d kW in escrow",
                    getId(name),
                    pledge.committedKw,
                    escrowKw);
        }
        if (pledge.precommitted && pledge.committedKw != pledge.kw) {
            violations.add(
                    NO_AVOIDABLE_ABORT,
                    "%s was precommitted, but commits %d of %d kW",
                    getId(name),
                    pledge.committedKw,
                    pledge.kw);
        }
        pledge.setLocked(false);
        pledge.resource.lockRequests.remove(pledge);
        if (grant != null) {
            pledge.setClaimedKw(keptKw);
            // The grant fitted, but a put may have removed the capacity of its declined part.
            if (pledge.isCommitted() && !pledge.isCancelled() && pledge.resource.declinedClaims.contains(grant)) {
                checkLimitsWithoutDeclined(pledge.resource, pledge.window, name);
            }
        } else if (!pledge.isCancelled()) {
            claim(name, pledge, keptKw);
        }
        effects.applyResolved(pledge, block);
    }

    /** One block resolves all accepted members. A pending one stays held, beside its alternatives, until it is refused. */
    private void resolveMember(String name, LocalPledge pledge, long keptKw) {
        boolean hasPending = pledge.resource.removeMembers(pledge, member -> member.status != PLEDGE_STATUS_PENDING);
        pledge.setClaimedKw(keptKw);
        if (keptKw > (pledge.status == PLEDGE_STATUS_ACCEPTED ? pledge.kw : 0)) {
            violations.add(NO_DOUBLE_COUNT, "%s committed %d kW without escrow", getId(name), keptKw);
        } else if (keptKw > 0 && !hasPending && !pledge.isCancelled()) {
            checkLimitsWithoutDeclined(pledge.resource, pledge.window, name);
        }
    }

    private void endStandby(String name, LocalPledge pledge, PledgeResolved resolved, BlockContext block) {
        pledge.disposition = resolved.getDisposition();
        pledge.committedKw = resolved.getCommittedKw();
        if (!block.delivers(
                pledge.isCommitted() ? StreamMessage.KindCase.STANDBY_CALL : StreamMessage.KindCase.STANDBY_RELEASE,
                pledge)) {
            violations.add(CORRECT_ANSWERS, "%s left standby without its home's message", getId(name));
        }
        if (!pledge.isCancelled()) {
            claim(name, pledge, pledge.committedKw);
        }
        effects.applyResolved(pledge, block);
    }

    /** A decline before the outcome turns a hold or a lock into a commitment, which nothing releases. */
    private void applyDecline(LocalPledge pledge) {
        pledge.declinedBeforeOutcome = !pledge.isResolved();
        if (pledge.claim != null && pledge.declinedBeforeOutcome && pledge.status == PLEDGE_STATUS_ACCEPTED) {
            markDeclinedGrant(pledge.claim, pledge);
        }
        pledge.resource.declined.add(pledge);
        pledge.setLocked(false);
    }

    private void markDeclinedGrant(LocalClaim claim, LocalPledge pledge) {
        grants.applyDecline(claim, pledge);
        if (!claim.resource.grants.contains(claim)) {
            pools.applyDecline(claim, pledge);
        }
    }

    private void claim(String name, LocalPledge pledge, long kw) {
        boolean increases = kw > pledge.claimedKw;
        pledge.setClaimedKw(kw);
        if (increases) {
            checkLimits(pledge.resource, pledge.window, name);
        }
    }

    private void checkLimits(ResourceModel resource, Window window, String cause) {
        if (resource.exceedsCapacity(window)) {
            violations.add(NO_DOUBLE_COUNT, "the escrow on %s exceeds its capacity after %s", resource.id, cause);
        }
        if (resource.exceedsEnergy(window)) {
            violations.add(ENERGY, "the escrow on %s exceeds an energy budget after %s", resource.id, cause);
        }
    }

    private String getId(String name) {
        return Identifiers.join(organizationId, name);
    }
}
