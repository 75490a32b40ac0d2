package dev.troth.core.organization;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_LEAVING;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRING;
import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_CLOSE;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Feature;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Caller;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records this organization's steps from LEAVING to RETIRED, and a peer's from RETIRING to RETIRED. See journal/retirement.md. */
public final class Retirements {
    private final OrganizationActor actor;
    private final EventLog log;
    private final Streams streams;
    private final Consumer<OrganizationEvent.Builder> recorder;

    /** The peers whose streams the executing block ends. */
    private final SortedSet<String> closingIds = new TreeSet<>();

    Retirements(OrganizationActor actor, EventLog log, Streams streams, Consumer<OrganizationEvent.Builder> recorder) {
        this.actor = actor;
        this.log = log;
        this.streams = streams;
        this.recorder = recorder;
        actor.getRetirements().forEach(retirement -> streams.markRetired(retirement.getId()));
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
        if (!log.getRules().has(Feature.RETIREMENT)) {
            return Refusals.refuse(ERROR_CODE_INVALID_STATE, "a retirement requires rules version 4");
        }
        String id = request.getId();
        if (!actor.hasOrganizationId(id)) {
            return Refusals.refuse(ERROR_CODE_NOT_FOUND, "organization id=" + id + " does not exist");
        }
        beginRetirement(OrganizationEvent.newBuilder().setCaller(caller), id, request.getReason());
        String waitingFor = "";
        if (actor.getRetirement(id).getState() == RETIREMENT_STATE_LEAVING) {
            waitingFor = listActivePeers().stream()
                    .filter(peerId -> !supportsRetirement(peerId))
                    .findFirst()
                    .map(peerId -> "the upgrade of " + peerId + " to rules version 4, or its retirement")
                    .orElseGet(obligation);
            if (waitingFor.isEmpty()) {
                completeRetirement(id);
            }
        }
        return new CommandResult.OfRetirement(
                actor.getRetirement(id).toBuilder().setWaitingFor(waitingFor).build());
    }

    /** Handles the message that ends the stream from {@code peerId}. */
    public void handleClose(String peerId) {
        beginRetirement(OrganizationEvent.newBuilder(), peerId, "");
    }

    /** Carries out a change of the registry. With its own id, this organization begins to leave. */
    public void applyRegistryChange(String id, String reason) {
        beginRetirement(OrganizationEvent.newBuilder(), id, reason);
    }

    /** Returns the first peer for which a round may still wait, or null. */
    public @Nullable String findRetiringId() {
        for (Retirement retirement : actor.getRetirements()) {
            if (retirement.getState() == RETIREMENT_STATE_RETIRING) {
                return retirement.getId();
            }
        }
        return null;
    }

    /** Call it when no round waits for {@code id} any more. */
    public void completeRetirement(String id) {
        recorder.accept(OrganizationEvent.newBuilder()
                .setRetirementChanged(actor.getRetirement(id).toBuilder().setState(RETIREMENT_STATE_RETIRED)));
        closingIds.addAll(id.equals(actor.getOrganizationId()) ? listActivePeers() : List.of(id));
    }

    public List<String> listActivePeers() {
        return streams.removeRetired(actor.getOrganizationIds()).stream()
                .filter(id -> !id.equals(actor.getOrganizationId()))
                .toList();
    }

    public boolean supportsRetirement(String peerId) {
        return streams.selectCommonRules(log.getRules(), List.of(peerId)).has(Feature.RETIREMENT);
    }

    public boolean hasClosingStreams() {
        return !closingIds.isEmpty();
    }

    /** Call it after the block's last message of a round. */
    public void closeStreams() {
        for (String peerId : closingIds) {
            streams.sendControl(peerId, STREAM_CONTROL_CLOSE);
            streams.closeStream(peerId);
        }
        closingIds.clear();
    }

    private void beginRetirement(OrganizationEvent.Builder event, String id, String reason) {
        if (streams.isRetired(id)) {
            return;
        }
        boolean isWithheld = !supportsRetirement(id);
        recorder.accept(event.setRetirementChanged(Retirement.newBuilder()
                .setId(id)
                .setState(id.equals(actor.getOrganizationId()) ? RETIREMENT_STATE_LEAVING : RETIREMENT_STATE_RETIRING)
                .setReason(reason)
                .setStreamWithheld(isWithheld)));
        streams.markRetired(id);
        if (isWithheld) {
            streams.closeStream(id);
        }
    }
}
