package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.Role.ROLE_ADMIN;

import dev.troth.core.actor.Refusals;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourcePutRefused;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Mutation;
import org.jspecify.annotations.Nullable;

/** Decides the creation of a resource and changes to its terms, and changes no actor. */
final class ResourceCommands {
    /** A put that repeats the current terms has neither. A conflict with the resource's holdings has both. */
    record Decision(@Nullable EscrowEvent event, @Nullable ApiError refusal) {}

    private final Resources resources;

    ResourceCommands(Resources resources) {
        this.resources = resources;
    }

    Decision decidePut(
            Caller caller, String resourceId, PutResourceRequest request, BlockContext block, WorkBudget work) {
        ResourceTerms terms = request.getTerms();
        ResourceActor resource = resources.find(resourceId);
        ApiError denial = checkPermission(caller, resourceId, resource, terms);
        if (denial != null) {
            return new Decision(null, denial);
        }
        ResourceLimits current =
                resource == null ? ResourceLimits.NONE : resource.getHoldings().getLimits();
        boolean keepsCeiling = keepsCeiling(caller, block.rules());
        ResourceLimits limits = resolveLimits(current, terms, keepsCeiling);
        boolean isUnchanged = limits.equals(current);
        long version = resource == null ? 0 : resource.getVersion();
        // A put at the current version takes that version even if it changes nothing, so a delayed put cannot.
        boolean isStale = request.hasIfVersion() && request.getIfVersion() != version;
        if (isStale) {
            boolean isRepeat = terms.equals(keepsCeiling ? current.terms() : current.ceiling());
            if (resource != null && !isUnchanged && block.rules().has(Feature.CHECKED_PUT_REPEATS)) {
                // Any other put of the ceiling asks to undo the agent's limits.
                isRepeat &= resource.isCeilingBaseVersion(request.getIfVersion());
            }
            return new Decision(
                    null, isRepeat ? null : createVersionError(request.getIfVersion(), resourceId, resource));
        }
        if (isUnchanged && !request.hasIfVersion()) {
            return new Decision(null, null);
        }
        ApiError refusal = checkCost(resourceId, resource, limits, block, work);
        String excess = refusal == null && keepsCeiling ? limits.describeExcess(block.timeMillis()) : null;
        if (excess != null) {
            refusal = Refusals.createPermissionError(
                    caller, "exceed the ceiling that an admin set for resource " + resourceId + ": " + excess);
        }
        if (refusal != null) {
            return new Decision(null, refusal);
        }
        ResourcePut.Builder put =
                ResourcePut.newBuilder().setTerms(limits.terms()).setCaller(caller);
        if (keepsCeiling) {
            put.setKeepsCeiling(true);
        } else if (limits.isLowered()) {
            put.setCeiling(limits.ceiling());
        }
        if (!keepsCeiling && block.rules().has(Feature.CHECKED_PUT_REPEATS)) {
            put.setCeilingBaseVersion(version);
        }
        if (resource != null) {
            PrunedEnergy pruned =
                    block.rules().has(Feature.LOGGED_PRUNING) && !Mutation.PRUNED_ENERGY_FORGOTTEN.isActive()
                            ? PrunedEnergy.compute(resource, limits, resources.getHistory(), block.rules())
                            : PrunedEnergy.NONE;
            refusal = isUnchanged ? null : checkHoldings(resource, limits, pruned, block);
            put.addAllPrunedEnergy(pruned.periods());
        }
        return logDecision(put, terms, refusal);
    }

    /** A deletion is a put of empty terms. The actor stays, so a resource of the same name inherits what it has consumed. */
    Decision decideDeletion(
            Caller caller, String resourceId, long expectedVersion, BlockContext block, WorkBudget work) {
        if (caller.getRole() != ROLE_ADMIN) {
            return new Decision(null, Refusals.createPermissionError(caller, "delete resource " + resourceId));
        }
        ResourceActor resource = resources.find(resourceId);
        if (resource == null) {
            return new Decision(
                    null, ApiErrors.create(ERROR_CODE_NOT_FOUND, "resource " + resourceId + " does not exist"));
        }
        if (resource.isDeleted()) {
            return new Decision(null, null);
        }
        if (expectedVersion != resource.getVersion()) {
            return new Decision(null, createVersionError(expectedVersion, resourceId, resource));
        }
        ApiError overload = checkCost(resourceId, resource, ResourceLimits.NONE, block, work);
        return overload != null
                ? new Decision(null, overload)
                : logDecision(
                        ResourcePut.newBuilder().setCaller(caller).setCeilingBaseVersion(expectedVersion),
                        ResourceTerms.getDefaultInstance(),
                        Admission.checkDeletion(resource, block));
    }

    CheckResourceResponse estimatePut(Caller caller, String resourceId, ResourceTerms terms, Rules rules) {
        ResourceActor resource = resources.find(resourceId);
        ResourceLimits current =
                resource == null ? ResourceLimits.NONE : resource.getHoldings().getLimits();
        ResourceLimits limits = resolveLimits(current, terms, keepsCeiling(caller, rules));
        return CheckResourceResponse.newBuilder()
                .setAddedBytes(Math.max(0, resources.getMemory().computeAddedBytes(resource, limits)))
                .setFreeBytes(resources.getMemory().getFreeResourceBytes())
                .build();
    }

    long estimatePutWork(Caller caller, String resourceId, ResourceTerms terms, Rules rules) {
        ResourceActor resource = resources.find(resourceId);
        if (resource == null) {
            return 0;
        }
        Holdings holdings = resource.getHoldings();
        return Admission.estimateTermsWork(
                holdings, resolveLimits(holdings.getLimits(), terms, keepsCeiling(caller, rules)));
    }

    private static boolean keepsCeiling(Caller caller, Rules rules) {
        return caller.getRole() != ROLE_ADMIN && rules.has(Feature.RESOURCE_CEILING);
    }

    private static ResourceLimits resolveLimits(ResourceLimits current, ResourceTerms terms, boolean keepsCeiling) {
        return keepsCeiling ? new ResourceLimits(terms, current.ceiling()) : setCeiling(current, terms);
    }

    private @Nullable ApiError checkHoldings(
            ResourceActor resource, ResourceLimits limits, PrunedEnergy pruned, BlockContext block) {
        if (!block.rules().has(Feature.CHECKED_BUDGET_CHANGES)) {
            return Admission.checkTerms(resource, limits, pruned, block);
        }
        // A budget that is overdrawn already must not prevent a derating or the removal of an agent.
        ResourceLimits changed =
                limits.retainNewOrLowerBudgets(resource.getHoldings().getLimits());
        return Admission.checkTerms(
                resource, changed, pruned.subtractDeclined(resource, changed, resources.getHistory()), block);
    }

    /** An admin's terms replace the agent's, unless they change only the product, the zone or the agents. */
    private static ResourceLimits setCeiling(ResourceLimits current, ResourceTerms terms) {
        boolean keepsAgentLimits = current.isLowered()
                && ResourceLimits.hasSameLimits(terms, current.ceiling())
                && !terms.equals(current.ceiling());
        return new ResourceLimits(keepsAgentLimits ? ResourceLimits.copyLimits(terms, current.terms()) : terms, terms);
    }

    private static @Nullable ApiError checkPermission(
            Caller caller, String resourceId, @Nullable ResourceActor resource, ResourceTerms terms) {
        if (caller.getRole() == ROLE_ADMIN) {
            return null;
        }
        if (resource == null || !resource.isOperatedBy(caller)) {
            return Refusals.createPermissionError(caller, "put resource " + resourceId);
        }
        return ResourceLimits.copyLimits(resource.getTerms(), terms).equals(terms)
                ? null
                : Refusals.createPermissionError(
                        caller, "change the product, zone or agents of resource " + resourceId);
    }

    private @Nullable ApiError checkCost(
            String resourceId,
            @Nullable ResourceActor resource,
            ResourceLimits limits,
            BlockContext block,
            WorkBudget work) {
        if (!block.rules().has(Feature.ESCROW_LIMITS)) {
            return null;
        }
        ApiError refusal = resources.getMemory().checkTerms(resourceId, resource, limits);
        return refusal != null || resource == null
                ? refusal
                : work.chargeCommand(resource, _ -> Admission.estimateTermsWork(resource.getHoldings(), limits));
    }

    private static Decision logDecision(
            ResourcePut.Builder put, ResourceTerms requestedTerms, @Nullable ApiError refusal) {
        EscrowEvent.Builder event = EscrowEvent.newBuilder();
        if (refusal == null) {
            event.setResourcePut(put);
        } else {
            event.setResourcePutRefused(ResourcePutRefused.newBuilder()
                    .setTerms(requestedTerms)
                    .setCaller(put.getCaller())
                    .setRefusal(refusal));
        }
        return new Decision(event.build(), refusal);
    }

    private static ApiError createVersionError(
            long expectedVersion, String resourceId, @Nullable ResourceActor resource) {
        return ApiErrors.create(
                ERROR_CODE_INVALID_STATE,
                "if_version=" + Long.toUnsignedString(expectedVersion) + ", but resource " + resourceId
                        + (resource != null && resource.isDeleted() ? " is deleted, and" : "") + " has version "
                        + (resource == null ? 0 : resource.getVersion()));
    }
}
