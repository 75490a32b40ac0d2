package dev.troth.core.organization;

import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_LEAVING;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRING;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_UNSPECIFIED;
import static dev.troth.proto.Role.ROLE_ADMIN;

import dev.troth.core.actor.Membership;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.Streams;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Caller;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RetirementChanged;
import dev.troth.proto.RetirementState;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this organization leaves, and when it retires a peer. Its own state goes from LEAVING to RETIRED, and a
 * peer's from RETIRING to RETIRED. No step can be undone.
 */
public final class Retirements {
    private final OrganizationActor actor;
    private final Streams streams;
    private final Consumer<OrganizationEvent.Builder> recorder;
    private boolean changedInBlock;

    Retirements(OrganizationActor actor, Streams streams, Consumer<OrganizationEvent.Builder> recorder) {
        this.actor = actor;
        this.streams = streams;
        this.recorder = recorder;
    }

    /**
     * Takes the next step that is possible now.
     *
     * @param obligation describes something that prevents this organization from leaving now, or returns an empty string
     */
    public CommandResult retireOrganization(
            Caller caller, RetireOrganizationRequest request, Supplier<String> obligation) {
        if (caller.getRole() != ROLE_ADMIN) {
            return Refusals.denyPermission(caller, "retire an organization");
        }
        String id = request.getId();
        if (!actor.hasOrganizationId(id)) {
            return Refusals.refuse(ERROR_CODE_NOT_FOUND, "organization id=" + id + " does not exist");
        }
        if (actor.getRetirement(id) == RETIREMENT_STATE_UNSPECIFIED) {
            boolean isSelf = id.equals(actor.getOrganizationId());
            recordChange(
                    caller, id, isSelf ? RETIREMENT_STATE_LEAVING : RETIREMENT_STATE_RETIRING, request.getReason());
        }
        Retirement.Builder result = Retirement.newBuilder().setId(id);
        if (actor.getRetirement(id) == RETIREMENT_STATE_LEAVING) {
            result.setWaitingFor(obligation.get());
            if (result.getWaitingFor().isEmpty()) {
                recordChange(caller, id, RETIREMENT_STATE_RETIRED, request.getReason());
            }
        }
        return new CommandResult.OfRetirement(
                result.setState(actor.getRetirement(id)).build());
    }

    /** Handles the message that ends the stream from {@code peerId}. */
    public void handleClose(String peerId) {
        if (actor.getRetirement(peerId) == RETIREMENT_STATE_UNSPECIFIED) {
            recordChange(null, peerId, RETIREMENT_STATE_RETIRING, "");
        }
    }

    /** Call it when no round waits for the retiring {@code peerId} any more. */
    public void completeRetirement(String peerId) {
        recordChange(null, peerId, RETIREMENT_STATE_RETIRED, "");
    }

    /** Closes the streams that the block's changes have ended. */
    void endBlock() {
        if (!changedInBlock) {
            return;
        }
        changedInBlock = false;
        Membership membership = actor.getMembership();
        membership.retiredIds().forEach(streams::closeStream);
        if (actor.getRetirement(actor.getOrganizationId()) == RETIREMENT_STATE_RETIRED) {
            membership.activeIds().stream()
                    .filter(id -> !id.equals(actor.getOrganizationId()))
                    .forEach(streams::closeStream);
        }
    }

    private void recordChange(@Nullable Caller caller, String id, RetirementState state, String reason) {
        OrganizationEvent.Builder event = OrganizationEvent.newBuilder()
                .setRetirementChanged(RetirementChanged.newBuilder()
                        .setOrganizationId(id)
                        .setState(state)
                        .setReason(reason));
        changedInBlock = true;
        recorder.accept(caller == null ? event : event.setCaller(caller));
    }
}
