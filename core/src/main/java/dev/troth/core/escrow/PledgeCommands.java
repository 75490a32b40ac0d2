package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EffectResponses;
import dev.troth.core.actor.Refusals;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.PledgeRefused;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.proto.WithdrawRequested;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides an agent's commands. In each method, {@code storedNames} holds the prefetched rows of the pledge names that
 * the command mentions.
 */
public final class PledgeCommands {
    /** About 280,000 plain pledges. It bounds memory and the outbox while a home does not answer. */
    static final long MAX_PENDING_BYTES_PER_HOME = 64L << 20;

    private final EscrowHost escrow;
    private final ActorTable<Participation> rounds;

    public PledgeCommands(EscrowHost escrow, ActorTable<Participation> rounds) {
        this.escrow = escrow;
        this.rounds = rounds;
    }

    public CommandResult submitPledge(
            Caller caller, SubmitPledgeRequest request, Map<String, PledgeNameRow> storedNames) {
        PledgeTerms terms = request.getTerms();
        ResourceActor resource = escrow.getResources().find(terms.getResource());
        if (resource == null) {
            return Refusals.refuse(ERROR_CODE_NOT_FOUND, "resource=" + terms.getResource() + " does not exist");
        }
        if (!resource.isOperatedBy(caller)) {
            return Refusals.denyPermission(caller, "pledge resource " + resource.getId());
        }
        NameBinding binding = escrow.getNames().find(request.getName(), storedNames);
        if (binding != null) {
            return repeatSubmission(caller, request, binding);
        }
        Participation round = rounds.find(request.getRoundId());
        if (round == null) {
            return new CommandResult.Refused(Refusals.createUnknownRoundError(request.getRoundId()));
        }
        for (String name : ConditionReferences.listOwnPledgeNames(terms)) {
            NameBinding required = escrow.getNames().find(name, storedNames);
            if (required != null && !required.roundId().equals(round.getId())) {
                return Refusals.refuse(
                        ERROR_CODE_INVALID_ARGUMENT,
                        "requires_pledge must name a pledge of round " + round.getId() + ", but name=" + name
                                + " is bound to another round");
            }
        }
        if (escrow.getPendingBytes(round.getHomeId()) >= MAX_PENDING_BYTES_PER_HOME) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "pledges that await an answer from " + round.getHomeId() + " have reached the limit of "
                            + MAX_PENDING_BYTES_PER_HOME + " bytes");
        }
        OwnPledge replaced = terms.getReplaces().isEmpty()
                ? null
                : findPledge(Identifiers.getName(terms.getReplaces()), storedNames);
        ApiError refusal = checkNewPledge(resource, round, terms, replaced);
        if (refusal != null) {
            PledgeRefused refused = PledgeRefused.newBuilder()
                    .setTerms(terms)
                    .setSubject(caller.getSubject())
                    .setRefusal(refusal)
                    .build();
            escrow.recordEvent(
                    resource,
                    EscrowEvent.newBuilder()
                            .setRoundId(round.getId())
                            .setPledgeName(request.getName())
                            .setRefused(refused));
            return new CommandResult.OfPledge(new RefusedPledge(round.getId(), request.getName(), refused));
        }
        return new CommandResult.OfPledge(
                escrow.recordNewPledge(resource, round, request, caller.getSubject(), replaced)
                        .toView());
    }

    public CommandResult withdrawPledge(
            Caller caller, WithdrawPledgeRequest request, Map<String, PledgeNameRow> storedNames) {
        OwnPledge pledge = findPledge(request.getName(), storedNames);
        if (pledge == null || !pledge.getRound().getId().equals(request.getRoundId())) {
            return Refusals.refuse(
                    ERROR_CODE_NOT_FOUND,
                    "no pledge with name=" + request.getName() + " was offered to round " + request.getRoundId());
        }

        if (!pledge.getResource().isOperatedBy(caller)) {
            return Refusals.denyPermission(caller, "withdraw pledge " + pledge.getId());
        }
        if (!pledge.isWithdrawn() && !pledge.isWithdrawalPending()) {
            ApiError refusal =
                    pledge.getRound().isClosed() ? createClosedError(pledge.getRound()) : checkChangeable(pledge);
            if (refusal != null) {
                return new CommandResult.Refused(refusal);
            }
            escrow.recordEvent(
                    pledge,
                    new PledgeEvent.WithdrawalRequested(WithdrawRequested.newBuilder()
                            .setSubject(caller.getSubject())
                            .build()));
        }
        return new CommandResult.OfPledge(pledge.toView());
    }

    public CommandResult respondToEffect(
            Caller caller, RespondToEffectRequest request, Map<String, PledgeNameRow> storedNames) {
        OwnPledge pledge = findPledge(Identifiers.getName(request.getEffectId()), storedNames);
        if (pledge == null || !pledge.isEffectIssued()) {
            return Refusals.refuse(ERROR_CODE_NOT_FOUND, "effect_id=" + request.getEffectId() + " was not issued");
        }
        if (!pledge.getResource().isOperatedBy(caller)) {
            return Refusals.denyPermission(caller, "respond to effect " + request.getEffectId());
        }
        EffectResponse previous = pledge.getEffectResponse();
        if (previous != request.getResponse()) {
            if (!EffectResponses.canFollow(previous, request.getResponse())) {
                return Refusals.refuse(
                        ERROR_CODE_INVALID_STATE,
                        "effect_id=" + request.getEffectId() + " was declined, which is final");
            }
            escrow.recordEvent(
                    pledge,
                    new PledgeEvent.Responded(EffectResponded.newBuilder()
                            .setResponse(request.getResponse())
                            .setSubject(caller.getSubject())
                            .setReason(request.getReason())
                            .build()));
        }
        return new CommandResult.OfPledge(pledge.toView());
    }

    private CommandResult repeatSubmission(Caller caller, SubmitPledgeRequest request, NameBinding binding) {
        if (binding.roundId().equals(request.getRoundId())) {
            PledgeRefused refused = binding.refused();
            if (refused == null) {
                OwnPledge pledge = getPledge(binding);
                if (pledge.getSubject().equals(caller.getSubject()) && pledge.hasTerms(request.getTerms())) {
                    return new CommandResult.OfPledge(pledge.toView());
                }
            } else if (refused.getSubject().equals(caller.getSubject())
                    && refused.getTerms().equals(request.getTerms())) {
                return new CommandResult.OfPledge(new RefusedPledge(binding.roundId(), request.getName(), refused));
            }
        }
        return Refusals.refuse(
                ERROR_CODE_ID_CONFLICT,
                "name=" + request.getName() + " is bound to a pledge with another round, caller or body");
    }

    private @Nullable ApiError checkNewPledge(
            ResourceActor resource, Participation round, PledgeTerms terms, @Nullable OwnPledge replaced) {
        if (round.isClosed()) {
            return createClosedError(round);
        }
        if (round.getWindow().getStartMillis() < resource.getHoldings().getPrunedUntilMillis()) {
            return ApiErrors.create(
                    escrow.getTimeMillis() >= round.getDeadlineMillis()
                            ? ERROR_CODE_DEADLINE_PASSED
                            : ERROR_CODE_INVALID_STATE,
                    "window " + Windows.format(round.getWindow())
                            + " starts before the end of a past commitment of resource " + resource.getId());
        }
        ApiError refusal = terms.getReplaces().isEmpty() ? null : checkReplacement(round, terms, replaced);
        return refusal != null ? refusal : Admission.checkPledge(resource, round, terms, replaced);
    }

    /** The escrow class cannot change: a pending firm hold could make the shared original TAKEN before it is refused. */
    private static @Nullable ApiError checkReplacement(
            Participation round, PledgeTerms terms, @Nullable OwnPledge replaced) {
        if (replaced == null
                || !replaced.getRound().equals(round)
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
            default -> pledge.isChangePending() ? "awaits the home's answer to another change" : null;
        };
        return problem == null
                ? null
                : ApiErrors.create(ERROR_CODE_INVALID_STATE, "pledge " + pledge.getId() + " " + problem);
    }

    private ApiError createClosedError(Participation round) {
        OutcomeSummary outcome = round.getOutcome();
        boolean pastDeadline = outcome == null
                || Math.max(outcome.getDecidedAtMillis(), escrow.getTimeMillis()) >= round.getDeadlineMillis();
        return Refusals.createRoundClosedError(round.getId(), round.getTerms(), pastDeadline);
    }

    /** Returns null for a name that is unbound, or whose pledge this organization refused and never offered. */
    private @Nullable OwnPledge findPledge(String name, Map<String, PledgeNameRow> storedNames) {
        NameBinding binding = escrow.getNames().find(name, storedNames);
        return binding == null || binding.refused() != null ? null : getPledge(binding);
    }

    private OwnPledge getPledge(NameBinding binding) {
        return Objects.requireNonNull(rounds.find(binding.roundId())).getPledge(binding.index());
    }
}
