package dev.troth.core.organization;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_NEW_RULES;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Feature;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandRefused;
import dev.troth.proto.Event;
import dev.troth.proto.Genesis;
import dev.troth.proto.InvalidMessage;
import dev.troth.proto.KeySet;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OperatorAction;
import dev.troth.proto.Organization;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TokenRow;
import dev.troth.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the organization actor: decides its commands and records its events. */
public final class OrganizationHost {
    private final EventLog log;
    private final Streams streams;
    private final OrganizationActor actor;
    private final Retirements retirements;
    /** The members at the start of the block. The inbox also accepts a new member from the next block on. */
    private List<String> organizationIds;

    // What the executing block has logged that its end must announce.
    private @Nullable KeySet nextKeySet;
    private boolean rulesActivated;

    public OrganizationHost(OrganizationRow row, StateReader store, EventLog log, Streams streams) {
        this.log = log;
        this.streams = streams;
        actor = new OrganizationActor(row, store);
        retirements = new Retirements(actor, log, streams, this::recordEvent);
        organizationIds = actor.getOrganizationIds();
    }

    /** Returns the ids of the federation's members, ascending. */
    public List<String> getOrganizationIds() {
        return organizationIds;
    }

    /** Admission authenticated the caller, but its token may have been revoked or have expired since. */
    public @Nullable ApiError checkCaller(Caller caller) {
        return actor.getTokens().checkCaller(caller, log.getTimeMillis());
    }

    public CommandResult registerToken(Caller caller, RegisterToken registration) {
        ApiError refusal = actor.getTokens().checkRegistration(caller, registration, log.getTimeMillis());
        if (refusal != null) {
            return new CommandResult.Refused(refusal);
        }
        String name = registration.getHolder().getTokenName();
        if (actor.getTokens().findToken(name) == null) {
            recordEvent(OrganizationEvent.newBuilder()
                    .setCaller(caller)
                    .setTokenRegistered(registration)
                    .setHasSecretRow(log.getRules().has(Feature.TOKEN_SECRET_ROWS)));
        }
        return describeToken(name);
    }

    public CommandResult revokeToken(Caller caller, RevokeTokenRequest request) {
        String name = request.getName();
        ApiError refusal = actor.getTokens().checkRevocation(caller, name);
        if (refusal != null) {
            return new CommandResult.Refused(refusal);
        }
        if (!actor.getTokens().getToken(name).getRevoked()) {
            recordEvent(OrganizationEvent.newBuilder().setCaller(caller).setTokenRevoked(request));
        }
        return describeToken(name);
    }

    public CommandResult changeKeySet(Caller caller, KeySet keySet) {
        if (caller.getRole() != ROLE_ADMIN) {
            return Refusals.denyPermission(caller, "change the key set");
        }
        if (keySet.equals(actor.getKeySet())) {
            return new CommandResult.Recorded();
        }
        long expectedEpoch = actor.getKeySet().getEpoch() + 1;
        if (keySet.getEpoch() != expectedEpoch) {
            return Refusals.refuse(
                    ERROR_CODE_INVALID_STATE,
                    "epoch=" + Long.toUnsignedString(keySet.getEpoch()) + " must be the next epoch, " + expectedEpoch);
        }
        if (nextKeySet != null) {
            return Refusals.refuse(ERROR_CODE_UNAVAILABLE, "epoch=" + nextKeySet.getEpoch() + " has not started yet");
        }
        recordEvent(OrganizationEvent.newBuilder().setCaller(caller).setKeySetChanged(keySet));
        nextKeySet = keySet;
        return new CommandResult.Recorded();
    }

    /** Only admission checks the caller's role. The inbox reads this command from the block too, and must decide alike. */
    public CommandResult addOrganization(Caller caller, Organization organization) {
        if (!actor.hasOrganizationId(organization.getId())) {
            OrganizationEvent.Builder event =
                    OrganizationEvent.newBuilder().setCaller(caller).setOrganizationAdded(organization);
            if (log.getRules().has(Feature.ADMISSION_RECEIPTS)) {
                String ownId = actor.getOrganizationId();
                event.setAdmission(MessageLocation.newBuilder()
                        .setSender(ownId)
                        .setSequence(streams.getSentCount(ownId))
                        .setHeight(log.getHeight()));
                streams.send(
                        ownId,
                        "",
                        StreamMessage.newBuilder().setAdmitted(organization).build());
            }
            recordEvent(event);
        } else if (!actor.hasOrganization(organization)) {
            return Refusals.refuse(
                    ERROR_CODE_ID_CONFLICT,
                    "organization id=" + organization.getId() + " exists with other keys or addresses");
        }
        return new CommandResult.Recorded();
    }

    public CommandResult recordOperatorAction(Caller caller, OperatorAction action) {
        if (caller.getRole() != ROLE_ADMIN) {
            return Refusals.denyPermission(caller, "record a recovery action");
        }
        recordEvent(OrganizationEvent.newBuilder().setCaller(caller).setOperatorAction(action));
        return new CommandResult.Recorded();
    }

    public void recordGenesis(Genesis genesis) {
        recordEvent(OrganizationEvent.newBuilder().setGenesis(genesis));
        organizationIds = actor.getOrganizationIds();
    }

    /** Call it at the start of a block whose rules are newer than the previous block's. */
    public void recordActivation() {
        recordEvent(
                OrganizationEvent.newBuilder().setRulesActivated(log.getRules().getVersion()));
        rulesActivated = !Mutation.ACTIVATION_NOT_ANNOUNCED.isActive();
    }

    public void recordRefusal(Caller caller, Command command, ApiError refusal) {
        recordEvent(OrganizationEvent.newBuilder()
                .setCaller(caller)
                .setCommandRefused(
                        CommandRefused.newBuilder().setCommand(command).setRefusal(refusal)));
    }

    /** The caller applies {@code event} to the registry. */
    public void recordRegistryEvent(@Nullable Caller caller, RegistryEvent event) {
        OrganizationEvent.Builder wrapper = OrganizationEvent.newBuilder().setRegistry(event);
        recordEvent(caller == null ? wrapper : wrapper.setCaller(caller));
    }

    /** Includes the members that the executing block has admitted, and the retired ones. */
    public boolean isMember(String id) {
        return actor.hasOrganizationId(id);
    }

    public void recordInvalidMessage(InboundMessage inbound, String reason) {
        MessageLocation.Builder location = inbound.getLocation().toBuilder().setHeight(log.getHeight());
        recordEvent(OrganizationEvent.newBuilder()
                .setInvalidMessage(
                        InvalidMessage.newBuilder().setLocation(location).setReason(reason)));
    }

    /** Returns the next key set if this block ends a key epoch, after putting END_OF_EPOCH on every stream. */
    public @Nullable KeySet endBlock() {
        announceRules(rulesActivated ? List.of() : organizationIds);
        rulesActivated = false;
        organizationIds = actor.getOrganizationIds();
        KeySet keySet = nextKeySet;
        nextKeySet = null;
        if (keySet != null) {
            organizationIds.forEach(receiver -> streams.sendEpochEnd(receiver, log.getRules()));
        }
        return keySet;
    }

    public void captureChanges(List<RowSource> sources) {
        actor.captureChanges(sources);
    }

    public Retirements getRetirements() {
        return retirements;
    }

    /** Returns the location of the message that certifies the admission of {@code id}, if there is one. */
    public @Nullable MessageLocation findAdmission(String id) {
        return actor.findAdmission(id);
    }

    /**
     * Shows this block's header to each peer that would otherwise assume an older version. The peer's acknowledgement
     * shows its own, which a version 1 block could not record.
     */
    private void announceRules(List<String> informedIds) {
        List<String> currentIds = actor.getOrganizationIds();
        if (currentIds.size() == informedIds.size() || log.getRules() == streams.getInitialRules()) {
            return;
        }
        for (String receiver : currentIds) {
            if (!informedIds.contains(receiver) && !receiver.equals(actor.getOrganizationId())) {
                streams.sendControl(receiver, STREAM_CONTROL_NEW_RULES);
            }
        }
    }

    private CommandResult describeToken(String name) {
        TokenRow token = actor.getTokens().getToken(name);
        return new CommandResult.OfToken(Tokens.describeRegistration(token.getRegistration())
                .setExpired(Tokens.isExpired(token.getRegistration().getExpiresAtMillis(), log.getTimeMillis()))
                .setRevoked(token.getRevoked())
                .build());
    }

    private void recordEvent(OrganizationEvent.Builder event) {
        OrganizationEvent logged = event.build();
        log.append(actor, Event.KindCase.ORGANIZATION, logged);
        actor.applyEvent(logged);
    }
}
