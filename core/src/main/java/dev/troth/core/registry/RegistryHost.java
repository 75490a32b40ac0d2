package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.Role.ROLE_ADMIN;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.Streams;
import dev.troth.core.escrow.ResourceUsage;
import dev.troth.core.organization.OrganizationHost;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.RegistryQueries;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Federation;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Mutation;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the registry of one organization. Its events are in the organization actor's log. See journal/registrar.md. */
public final class RegistryHost {
    private final RegistryContext context;
    private final RegistryState state;
    private final MemberChanges changes;
    private final MemberRecords records;
    private final OwnedMeters ownedMeters;
    private final MeterRegister register;

    public RegistryHost(
            String organizationId,
            StateReader store,
            EventLog log,
            Streams streams,
            OrganizationHost organization,
            ResourceUsage usage) {
        state = new RegistryState(organizationId, store);
        context = new RegistryContext(state, log, streams, organization);
        changes = new MemberChanges(context);
        records = new MemberRecords(context);
        ownedMeters = new OwnedMeters(context, store, usage);
        register = new MeterRegister(context, store);
    }

    static String describeSuspension(String id) {
        return id + " is suspended by the registry, and takes part in no new round, pledge or lease";
    }

    public CommandResult executeCommand(Caller caller, RegistryCommand command, Federation federation) {
        if (caller.getRole() != ROLE_ADMIN) {
            return Refusals.denyPermission(caller, "change the registry or a lease");
        }
        return switch (command.getKindCase()) {
            case ADOPT -> {
                ApiError refusal = changes.adoptRegistrar(caller, command.getAdopt());
                if (refusal == null) {
                    records.recordRegistrar(caller, command.getAdopt());
                }
                yield toResult(refusal);
            }
            case SUBMIT_CHANGE -> toResult(changes.submitChange(caller, command.getSubmitChange(), federation));
            case CHANGE_CA -> toResult(records.changeCa(caller, command.getChangeCa()));
            case LEASE_METERS -> ownedMeters.leaseMeters(caller, command.getLeaseMeters());
            case RELEASE_METERS -> ownedMeters.releaseMeters(caller, command.getReleaseMeters());
            case KIND_NOT_SET -> throw new InvariantViolation("an empty registry command passed validation");
        };
    }

    public void handleMessage(InboundMessage inbound, String federationId) throws InvalidMessageException {
        RegistryMessage message = inbound.message().getRegistry();
        String senderId = inbound.sender();
        switch (message.getKindCase()) {
            case CHANGE -> changes.handleChange(senderId, message.getChange(), federationId);
            case REPORT -> changes.handleReport(senderId, message.getReport());
            case RECORD -> records.handleRecord(senderId, message.getRecord());
            case APPLIED_RECORD_VERSION -> records.handleAcknowledgement(senderId, message.getAppliedRecordVersion());
            case METER_REQUEST -> register.handleRequest(senderId, message.getMeterRequest());
            case METER_ANSWER -> ownedMeters.handleAnswer(senderId, message.getMeterAnswer());
            case KIND_NOT_SET -> throw new InvariantViolation("an empty registry message passed validation");
        }
    }

    /** Call it once a block, after the commands and before the steps of a retirement. */
    public void runPendingSteps(Federation federation) {
        changes.runPendingSteps(federation);
        records.sendRecord();
        register.decideRequests();
        ownedMeters.endBlock();
    }

    /** Returns whether the registry needs another block at once. */
    public boolean hasQueuedRequests() {
        return register.hasQueuedRequests();
    }

    /** Returns false if no member has a registrar, so that {@link #checkPledge} refuses nothing. A home's record precedes its rounds. */
    public boolean restrictsPledges() {
        return state.hasRecords();
    }

    public boolean isSuspended(String id) {
        return state.isSuspended(id) && !Mutation.REGISTRY_SUSPENSION_IGNORED.isActive();
    }

    public List<String> removeSuspended(List<String> ids) {
        return state.hasSuspensions()
                ? ids.stream().filter(id -> !isSuspended(id)).toList()
                : ids;
    }

    /** Returns why this organization cannot open a round with {@code terms}, or null. */
    public @Nullable ApiError checkRound(RoundTerms terms) {
        if (isSuspended(context.getOrganizationId())) {
            return ApiErrors.create(ERROR_CODE_INVALID_STATE, describeSuspension(context.getOrganizationId()));
        }
        for (String id : terms.getAudienceList()) {
            if (isSuspended(id)) {
                return ApiErrors.create(ERROR_CODE_INVALID_ARGUMENT, "audience: " + describeSuspension(id));
            }
        }
        return terms.getRegisteredOnly() && state.findRegistrar() == null
                ? ApiErrors.create(
                        ERROR_CODE_INVALID_ARGUMENT,
                        "registered_only needs a registrar, but " + context.getOrganizationId() + " has adopted none")
                : null;
    }

    /** Returns why the resource cannot be pledged for {@code window} to a round of {@code homeId} with {@code terms}, or null. */
    public @Nullable ApiError checkPledge(String homeId, RoundTerms terms, String resourceId, Window window) {
        String problem = findPledgeProblem(homeId, terms, resourceId, window);
        return problem == null ? null : ApiErrors.create(ERROR_CODE_INVALID_STATE, problem);
    }

    public RegistryQueries getQueries(long nowMillis) {
        return new RegistryReads(context, changes, ownedMeters, register, nowMillis);
    }

    public long getChargedBytes() {
        return ownedMeters.getChargedBytes() + register.getChargedBytes();
    }

    public void captureChanges(long height, List<RowSource> sources) {
        state.captureChanges(sources);
        ownedMeters.captureChanges(height, sources);
        register.captureChanges(height, sources);
    }

    public void evictStored(long storedHeight) {
        ownedMeters.evictStored(storedHeight);
        register.evictStored(storedHeight);
    }

    private @Nullable String findPledgeProblem(String homeId, RoundTerms terms, String resourceId, Window window) {
        if (isSuspended(homeId) || isSuspended(context.getOrganizationId())) {
            return describeSuspension(isSuspended(homeId) ? homeId : context.getOrganizationId());
        }
        long gapMillis = ownedMeters.findGapMillis(resourceId, window);
        if (gapMillis != OwnedMeters.COVERED
                && gapMillis != OwnedMeters.UNMETERED
                && !Mutation.METER_LEASE_IGNORED.isActive()) {
            return "resource " + resourceId + " has no leased meter at " + Instant.ofEpochMilli(gapMillis)
                    + ", which is in the pledge's window";
        }
        MemberRecord home = state.getRecord(homeId);
        // A site recovery that retires the registrar can lose a release, so its leases then prove nothing.
        boolean isRegistered = gapMillis != OwnedMeters.UNMETERED
                && home.getRegistrarId().equals(state.getRegistrarId())
                && !context.streams().isRetired(state.getRegistrarId());
        return isRegistered || !requiresRegistration(home, terms)
                ? null
                : "the round takes only registered resources, and resource " + resourceId
                        + " has leased no meter from the home's registrar; an admin puts it with meter_ids";
    }

    private boolean requiresRegistration(MemberRecord home, RoundTerms terms) {
        return terms.hasRegisteredOnly()
                ? terms.getRegisteredOnly()
                : !home.getRegistrarId().isEmpty()
                        && terms.getWindow().getStartMillis() >= home.getMetersRequiredFromMillis();
    }

    private static CommandResult toResult(@Nullable ApiError refusal) {
        return refusal == null ? new CommandResult.Recorded() : new CommandResult.Refused(refusal);
    }
}
