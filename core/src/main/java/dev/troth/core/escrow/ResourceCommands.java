package dev.troth.core.escrow;

import static dev.troth.proto.Role.ROLE_ADMIN;

import dev.troth.core.actor.Refusals;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourcePutRefused;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.Identifiers;
import java.util.Set;

/** Decides the creation of a resource and changes to its terms. */
public final class ResourceCommands {
    private final String organizationId;
    private final EscrowHost escrow;

    public ResourceCommands(String organizationId, EscrowHost escrow) {
        this.organizationId = organizationId;
        this.escrow = escrow;
    }

    public CommandResult putResource(Caller caller, PutResourceRequest request) {
        String resourceId = Identifiers.join(organizationId, request.getName());
        ResourceTerms terms = request.getTerms();
        ResourceActor resource = escrow.getResources().find(resourceId);
        if (caller.getRole() != ROLE_ADMIN) {
            if (resource == null || !resource.isOperatedBy(caller)) {
                return Refusals.denyPermission(caller, "put resource " + resourceId);
            }
            if (!clearLimits(terms).equals(clearLimits(resource.getTerms()))) {
                return Refusals.denyPermission(caller, "change the product, zone or agents of resource " + resourceId);
            }
        }
        long version = resource == null ? 0 : resource.getVersion();
        boolean isUnchanged = resource != null && terms.equals(resource.getTerms());
        // A put at the current version takes that version even if it changes nothing, so a delayed put cannot.
        boolean isRepeat = isUnchanged && !(request.hasIfVersion() && request.getIfVersion() == version);
        if (request.hasIfVersion() && request.getIfVersion() != version && !isRepeat) {
            return Refusals.refuse(
                    ErrorCode.ERROR_CODE_INVALID_STATE,
                    "if_version=" + Long.toUnsignedString(request.getIfVersion()) + ", but resource " + resourceId
                            + " has version " + version);
        }
        if (resource == null) {
            resource = escrow.getResources().create(resourceId);
        }
        Set<String> previousAgents = Set.copyOf(resource.getTerms().getAgentsList());
        if (!isRepeat) {
            ApiError refusal = isUnchanged ? null : Admission.checkTerms(resource, terms, escrow.getTimeMillis());
            if (refusal != null) {
                escrow.recordEvent(
                        resource,
                        EscrowEvent.newBuilder()
                                .setResourcePutRefused(ResourcePutRefused.newBuilder()
                                        .setTerms(terms)
                                        .setCaller(caller)
                                        .setRefusal(refusal)));
                return new CommandResult.Refused(refusal);
            }
            escrow.recordEvent(
                    resource,
                    EscrowEvent.newBuilder()
                            .setResourcePut(
                                    ResourcePut.newBuilder().setTerms(terms).setCaller(caller)));
        }
        return new CommandResult.OfResource(
                Resource.newBuilder()
                        .setId(resourceId)
                        .setTerms(terms)
                        .setVersion(resource.getVersion())
                        .build(),
                terms.getAgentsList().stream()
                        .filter(agent -> !previousAgents.contains(agent))
                        .toList());
    }

    private static ResourceTerms clearLimits(ResourceTerms terms) {
        return terms.toBuilder()
                .clearCapacityKw()
                .clearSchedule()
                .clearEnergyBudgets()
                .build();
    }
}
