package dev.troth.core.escrow;

import static dev.troth.core.escrow.CommandDecision.changePledge;
import static dev.troth.core.escrow.CommandDecision.denyPermission;
import static dev.troth.core.escrow.CommandDecision.refuse;
import static dev.troth.core.escrow.CommandDecision.reply;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.Refusals;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Escrow;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.PledgeRefused;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.proto.WithdrawRequested;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides an agent's commands, and changes nothing. In each method, {@code storedNames} holds the prefetched rows of the pledge names that
 * the command mentions.
 */
final class PledgeCommands {
    /** About 280,000 plain pledges. It bounds memory and the outbox while a home does not answer. */
    static final long MAX_PENDING_BYTES_PER_HOME = 64L << 20;

    private final Resources resources;
    private final ActorTable<Participation> rounds;
    private final PledgeIndexes indexes;

    PledgeCommands(Resources resources, ActorTable<Participation> rounds, PledgeIndexes indexes) {
        this.resources = resources;
        this.rounds = rounds;
        this.indexes = indexes;
    }

    CommandDecision decideSubmission(
            Caller caller,
            SubmitPledgeRequest request,
            Map<String, PledgeNameRow> storedNames,
            List<String> memberIds,
            Function<String, @Nullable ApiError> checkHome,
            BlockContext block,
            WorkBudget work) {
        PledgeTerms terms = request.getTerms();
        ResourceActor resource = resources.find(terms.getResource());
        if (resource == null) {
            return refuse(ERROR_CODE_NOT_FOUND, "resource=" + terms.getResource() + " does not exist");
        }
        if (resource.isDeleted() && indexes.getNames().find(request.getName(), storedNames) == null) {
            return refuse(ERROR_CODE_NOT_FOUND, "resource=" + terms.getResource() + " is deleted");
        }
        if (!resource.isOperatedBy(caller)) {
            return denyPermission(caller, "pledge resource " + resource.getId());
        }
        NameBinding binding = indexes.getNames().find(request.getName(), storedNames);
        if (binding != null) {
            return repeatSubmission(caller, request, binding);
        }
        Participation round = rounds.find(request.getRoundId());
        if (round == null) {
            return refuse(Refusals.createUnknownRoundError(request.getRoundId()));
        }
        ApiError excluded = RoundOptions.checkPledge(
                round.getTerms(), round.getRules(), terms, resource.getProduct(), resource.getZone());
        if (excluded != null) {
            return refuse(excluded);
        }
        if (terms.hasCondition()) {
            String problem = ReferenceChecks.findProblem(
                    terms,
                    round,
                    block.rules(),
                    memberIds,
                    name -> indexes.getNames().find(name, storedNames));
            if (problem != null) {
                return refuse(ERROR_CODE_INVALID_ARGUMENT, problem);
            }
        }
        if (indexes.getPendingBytes(round.getHomeId()) >= MAX_PENDING_BYTES_PER_HOME) {
            return refuse(
                    ERROR_CODE_OVERLOADED,
                    "pledges that await an answer from " + round.getHomeId() + " have reached the limit of "
                            + MAX_PENDING_BYTES_PER_HOME + " bytes");
        }
        ApiError overload = block.rules().has(Feature.ESCROW_LIMITS) && !round.isClosed()
                ? checkCost(caller, request, resource, round, work, block)
                : null;
        if (overload == null && !round.isClosed()) {
            overload = checkHome.apply(round.getHomeId());
        }
        boolean isRetired = overload != null && overload.getCode() == ERROR_CODE_INVALID_STATE;
        if (overload != null && !isRetired) {
            return refuse(overload);
        }
        OwnPledge replaced = terms.getReplaces().isEmpty()
                ? null
                : findPledge(Identifiers.getName(terms.getReplaces()), storedNames);
        ApiError inconsistency = round.getPledges().hasIntervals()
                ? GroupAdmission.checkConsistency(resource.getHoldings(), round.getPledges(), terms, replaced)
                : null;
        if (inconsistency != null) {
            return refuse(inconsistency);
        }
        ApiError refusal = isRetired ? overload : checkNewPledge(resource, round, terms, replaced, block);
        if (refusal != null && refusal.getCode() == ERROR_CODE_OVERLOADED) {
            return refuse(refusal);
        }
        if (refusal != null) {
            PledgeRefused refused = PledgeRefused.newBuilder()
                    .setTerms(terms)
                    .setSubject(caller.getSubject())
                    .setRefusal(refusal)
                    .build();
            return new CommandDecision.RefusePledge(
                    resource,
                    EscrowEvent.newBuilder()
                            .setRoundId(round.getId())
                            .setPledgeName(request.getName())
                            .setRefused(refused)
                            .build());
        }
        NewPledge event = new NewPledge(
                round.getId(),
                request.getName(),
                terms,
                caller.getSubject(),
                round.getWindow(),
                round.getDeadlineMillis(),
                !resource.getProduct().equals(round.getProduct()));
        return new CommandDecision.RecordPledge(resource, round, event, replaced);
    }

    CommandDecision decideWithdrawal(
            Caller caller, WithdrawPledgeRequest request, Map<String, PledgeNameRow> storedNames, BlockContext block) {
        if (isHiddenFrom(caller, request.getName(), storedNames, block)) {
            return denyPermission(caller, "withdraw the pledge with name=" + request.getName());
        }
        OwnPledge pledge = findPledge(request.getName(), storedNames);
        if (pledge == null || !pledge.getRound().getId().equals(request.getRoundId())) {
            return refuse(
                    ERROR_CODE_NOT_FOUND,
                    "no pledge with name=" + request.getName() + " was offered to round " + request.getRoundId());
        }

        boolean isOperator =
                caller.getRole() == Role.ROLE_OPERATOR && block.rules().has(Feature.OPERATOR_WITHDRAWALS);
        if (!isOperator && !resources.getOwner(pledge).isOperatedBy(caller)) {
            return denyPermission(caller, "withdraw pledge " + pledge.getId());
        }
        String successorId = pledge.getDetails().getReplacedBy();
        if (!successorId.isEmpty() && block.rules().has(Feature.CHECKED_WITHDRAWALS)) {
            return refuse(
                    ERROR_CODE_INVALID_STATE,
                    "pledge " + pledge.getId() + " was replaced by " + successorId + "; withdraw that one instead");
        }
        if (!pledge.isWithdrawn() && !pledge.isWithdrawalPending()) {
            Participation round = getRound(request.getRoundId());
            ApiError refusal =
                    round.isClosed() ? createClosedError(round, block.timeMillis()) : checkChangeable(pledge);
            if (refusal != null) {
                return refuse(refusal);
            }
            return changePledge(
                    round,
                    pledge,
                    new PledgeEvent.WithdrawalRequested(WithdrawRequested.newBuilder()
                            .setSubject(caller.getSubject())
                            .build()));
        }
        return reply(pledge.toView());
    }

    boolean hasAbandonedWithdrawal(String name, Map<String, PledgeNameRow> storedNames) {
        OwnPledge pledge = findPledge(name, storedNames);
        return pledge != null && pledge.hasAbandonedWithdrawal();
    }

    CommandDecision decideResponse(
            Caller caller, RespondToEffectRequest request, Map<String, PledgeNameRow> storedNames, BlockContext block) {
        String name = Identifiers.getName(request.getEffectId());
        if (isHiddenFrom(caller, name, storedNames, block)) {
            return denyPermission(caller, "respond to effect " + request.getEffectId());
        }
        OwnPledge pledge = findPledge(name, storedNames);
        return pledge == null
                ? Responses.refuseUnissued(request)
                : Responses.decideResponse(
                        caller,
                        request,
                        resources.getOwner(pledge),
                        getRound(pledge.getRound().getId()),
                        pledge,
                        block);
    }

    /** Returns null if the pledge does not exist, or is hidden from {@code caller}. */
    @Nullable
    OwnPledge findVisiblePledge(
            Caller caller, String pledgeId, Map<String, PledgeNameRow> storedNames, BlockContext block) {
        String name = Identifiers.getName(pledgeId);
        return isHiddenFrom(caller, name, storedNames, block) ? null : findPledge(name, storedNames);
    }

    CommandDecision decideDelivery(
            Caller caller,
            ReportDeliveryRequest request,
            Map<String, PledgeNameRow> storedNames,
            BlockContext block,
            Predicate<String> isDisconnectedHome) {
        String name = Identifiers.getName(request.getEffectId());
        OwnPledge pledge = findPledge(name, storedNames);
        if (isHiddenFrom(caller, name, storedNames, block)
                || (pledge != null && !resources.getOwner(pledge).isOperatedBy(caller))) {
            return denyPermission(caller, "report the delivery of effect " + request.getEffectId());
        }
        return pledge == null || !pledge.isEffectIssued()
                ? refuse(ERROR_CODE_NOT_FOUND, "effect_id=" + request.getEffectId() + " was not issued")
                : DeliveryReports.decideReport(
                        caller, request, getRound(pledge.getRound().getId()), pledge, block, isDisconnectedHome);
    }

    /** Returns whether {@code caller} is an agent, and {@code name} is bound to a pledge on another agent's resource. */
    private boolean isHiddenFrom(
            Caller caller, String name, Map<String, PledgeNameRow> storedNames, BlockContext block) {
        NameBinding binding =
                caller.getRole() == Role.ROLE_AGENT && block.rules().has(Feature.PERMISSION_BEFORE_STATE)
                        ? indexes.getNames().find(name, storedNames)
                        : null;
        if (binding == null) {
            return false;
        }
        PledgeRefused refused = binding.refused();
        String resourceId = refused == null
                ? getPledge(binding).getResourceId()
                : refused.getTerms().getResource();
        return !Objects.requireNonNull(resources.find(resourceId)).isOperatedBy(caller);
    }

    private CommandDecision repeatSubmission(Caller caller, SubmitPledgeRequest request, NameBinding binding) {
        if (binding.roundId().equals(request.getRoundId())) {
            PledgeRefused refused = binding.refused();
            if (refused == null) {
                OwnPledge pledge = getPledge(binding);
                if (resources
                                .getOwner(pledge)
                                .getSubject(pledge.getSubjectIndex())
                                .name
                                .equals(caller.getSubject())
                        && pledge.hasTerms(request.getTerms())) {
                    return reply(pledge.toView());
                }
            } else if (refused.getSubject().equals(caller.getSubject())
                    && refused.getTerms().equals(request.getTerms())) {
                return reply(new RefusedPledge(binding.roundId(), request.getName(), refused));
            }
        }
        return refuse(
                ERROR_CODE_ID_CONFLICT,
                "name=" + request.getName() + " is bound to a pledge with another round, caller or body");
    }

    private @Nullable ApiError checkCost(
            Caller caller,
            SubmitPledgeRequest request,
            ResourceActor resource,
            Participation round,
            WorkBudget work,
            BlockContext block) {
        boolean isShared = request.getTerms().getEscrow() == Escrow.ESCROW_SHARED;
        ApiError refusal = resources
                .getMemory()
                .checkPledge(resource, caller.getSubject(), round.getPledges().getWindow(request.getTerms()), isShared);
        if (refusal == null) {
            String homeId = round.getHomeId();
            refusal = resources
                    .getMemory()
                    .checkPendingBytes(homeId, indexes.getPendingBytes(homeId), indexes.getTotalPendingBytes());
        }
        if (refusal == null && request.getTerms().hasGroup()) {
            refusal = work.chargeCommand(
                    resource,
                    _ -> GroupAdmission.estimateWork(resource.getHoldings(), round.getPledges(), request.getTerms()));
        }
        return refusal != null || !resource.getHoldings().hasClaims()
                ? refusal
                : work.chargeCommand(
                        resource,
                        limit -> Admission.estimatePledgeWork(
                                resource.getHoldings(), round.getPledges(), isShared, limit, block.rules()));
    }

    private static @Nullable ApiError checkNewPledge(
            ResourceActor resource,
            Participation round,
            PledgeTerms terms,
            @Nullable OwnPledge replaced,
            BlockContext block) {
        if (round.isClosed()) {
            return createClosedError(round, block.timeMillis());
        }
        ApiError refusal = Admission.checkDeliveryMargin(resource, round.getPledges(), block);
        if (refusal == null) {
            refusal = Admission.checkPrunedCommitments(
                    resource, round.getPledges(), round.getPledges().getWindow(terms), block);
        }
        if (refusal == null && !terms.getReplaces().isEmpty()) {
            refusal = checkReplacement(round, terms, replaced);
        }
        return refusal != null
                ? refusal
                : Admission.checkPledge(resource, round.getPledges(), terms, replaced, block.rules());
    }

    /** The escrow class cannot change: a pending firm hold could make the shared original TAKEN before it is refused. */
    private static @Nullable ApiError checkReplacement(
            Participation round, PledgeTerms terms, @Nullable OwnPledge replaced) {
        if (replaced == null
                || !replaced.getRound().equals(round.getPledges())
                || !replaced.getResourceId().equals(terms.getResource())
                || replaced.getEscrow() != terms.getEscrow()) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "replaces=" + terms.getReplaces() + " must be a pledge with the same round, resource and escrow");
        }
        return checkChangeable(replaced);
    }

    private static @Nullable ApiError checkChangeable(OwnPledge pledge) {
        String problem = switch (pledge.getStatus()) {
            case PLEDGE_STATUS_PENDING -> "awaits the home's answer";
            case PLEDGE_STATUS_REFUSED -> "was refused";
            case PLEDGE_STATUS_WITHDRAWN -> "was withdrawn or replaced";
            default -> {
                if (pledge.isDeclined()) {
                    yield "was declined, which is final";
                }
                yield pledge.isChangePending() ? "awaits the home's answer to another change" : null;
            }
        };
        return problem == null
                ? null
                : ApiErrors.create(ERROR_CODE_INVALID_STATE, "pledge " + pledge.getId() + " " + problem);
    }

    private static ApiError createClosedError(Participation round, long nowMillis) {
        if (round.isAbandoned()) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE, "round " + round.getId() + " is abandoned, because its home is retired");
        }
        OutcomeSummary outcome = round.getOutcome();
        boolean pastDeadline =
                outcome == null || Math.max(outcome.getDecidedAtMillis(), nowMillis) >= round.getDeadlineMillis();
        return Refusals.createRoundClosedError(round.getId(), round.getTerms(), pastDeadline);
    }

    /** Returns null for a name that is unbound, or whose pledge this organization refused and never offered. */
    private @Nullable OwnPledge findPledge(String name, Map<String, PledgeNameRow> storedNames) {
        NameBinding binding = indexes.getNames().find(name, storedNames);
        return binding == null || binding.refused() != null ? null : getPledge(binding);
    }

    private OwnPledge getPledge(NameBinding binding) {
        return getRound(binding.roundId()).getPledges().getPledge(binding.index());
    }

    private Participation getRound(String roundId) {
        return Objects.requireNonNull(rounds.find(roundId));
    }
}
