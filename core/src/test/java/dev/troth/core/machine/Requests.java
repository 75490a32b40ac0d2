package dev.troth.core.machine;

import static dev.troth.proto.Escrow.ESCROW_SHARED;
import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.Role.ROLE_AGENT;
import static dev.troth.proto.Role.ROLE_OPERATOR;

import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.Identifiers;

/** Builders for the commands and terms of the scenarios. */
final class Requests {
    static final long START = 1_800_000_000_000L;
    static final long DEADLINE = START + 10_000;
    static final long HOUR = 3_600_000;
    static final Caller ADMIN = createCaller("admin", ROLE_ADMIN);
    static final Caller OPERATOR = createCaller("operator", ROLE_OPERATOR);
    static final Caller AGENT = createCaller("agent", ROLE_AGENT);

    private Requests() {}

    static Caller createCaller(String name, Role role) {
        return Caller.newBuilder()
                .setTokenName(name)
                .setSubject(name)
                .setRole(role)
                .build();
    }

    static Window createWindow(long startHour, long endHour) {
        return createWindowAtOffsets(startHour * HOUR, endHour * HOUR);
    }

    static Window createWindowAtOffsets(long startOffsetMillis, long endOffsetMillis) {
        return Window.newBuilder()
                .setStartMillis(START + startOffsetMillis)
                .setEndMillis(START + endOffsetMillis)
                .build();
    }

    static ResourceTerms.Builder createResourceTerms(long capacityKw) {
        return ResourceTerms.newBuilder().setCapacityKw(capacityKw).addAgents(AGENT.getSubject());
    }

    static EnergyBudget.Builder createBudget(Window period, long energyKwh) {
        return EnergyBudget.newBuilder().setPeriod(period).setEnergyKwh(energyKwh);
    }

    static CapacityStep.Builder createStep(Window window, long capacityKw) {
        return CapacityStep.newBuilder().setWindow(window).setCapacityKw(capacityKw);
    }

    static RoundTerms.Builder createRoundTerms(long targetKw) {
        return RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(DEADLINE)
                .setWindow(createWindow(1, 2));
    }

    static PledgeTerms.Builder createFirm(String resourceId, long kw) {
        return PledgeTerms.newBuilder().setResource(resourceId).setKw(kw);
    }

    static PledgeTerms.Builder createShared(String resourceId, long kw) {
        return createFirm(resourceId, kw).setEscrow(ESCROW_SHARED);
    }

    static Condition requirePledge(String pledgeId) {
        return Condition.newBuilder().setRequiresPledge(pledgeId).build();
    }

    static Command createPut(String resourceId, ResourceTerms.Builder terms) {
        return Command.newBuilder()
                .setPutResource(PutResourceRequest.newBuilder()
                        .setName(Identifiers.getName(resourceId))
                        .setTerms(terms))
                .build();
    }

    static Command createOpen(String roundId, RoundTerms.Builder terms) {
        return Command.newBuilder()
                .setOpenRound(OpenRoundRequest.newBuilder()
                        .setName(Identifiers.getName(roundId))
                        .setTerms(terms))
                .build();
    }

    static Command createCancel(String roundId) {
        return Command.newBuilder()
                .setCancelRound(CancelRoundRequest.newBuilder().setRoundId(roundId))
                .build();
    }

    static Command createEnd(String roundId, long atMillis) {
        return Command.newBuilder()
                .setEndRound(EndRoundRequest.newBuilder()
                        .setRoundId(roundId)
                        .setAtMillis(atMillis)
                        .setReason("the line is back"))
                .build();
    }

    static Command createSubmit(String roundId, String name, PledgeTerms.Builder terms) {
        return Command.newBuilder()
                .setSubmitPledge(SubmitPledgeRequest.newBuilder()
                        .setRoundId(roundId)
                        .setName(name)
                        .setTerms(terms))
                .build();
    }

    static Command createWithdraw(String roundId, String name) {
        return Command.newBuilder()
                .setWithdrawPledge(
                        WithdrawPledgeRequest.newBuilder().setRoundId(roundId).setName(name))
                .build();
    }

    static Command createResponse(String effectId, EffectResponse response) {
        return Command.newBuilder()
                .setRespondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId(effectId)
                        .setResponse(response))
                .build();
    }

    static ApiError getRefusal(CommandResult result) {
        return switch (result) {
            case CommandResult.Refused(ApiError error) -> error;
            case CommandResult.OfPledge(PledgeView pledge) -> pledge.toProto().getRefusal();
            default -> ApiError.getDefaultInstance();
        };
    }

    static Command createRetire(String organizationId) {
        return Command.newBuilder()
                .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                        .setId(organizationId)
                        .setReason("bankruptcy"))
                .build();
    }
}
