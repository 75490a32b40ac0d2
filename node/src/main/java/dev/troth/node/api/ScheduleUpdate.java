package dev.troth.node.api;

import dev.troth.proto.Caller;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Changes a resource's schedule within its ceiling, by versioned puts. Only an agent's put keeps the ceiling and the other
 * limits, so an operator or an admin acts as the agent {@link #PROXY_SUBJECT}, which the resource lists for that one put.
 * Each put is logged with the caller's token name. See journal/outage-blocks-pledges.md.
 */
final class ScheduleUpdate {
    static final String PROXY_SUBJECT = "troth.outage";

    /** An update takes up to three puts. The others are repeats after a concurrent writer's. */
    private static final int MAX_PUT_COUNT = 24;

    private final TrothService service;
    private final Caller caller;
    private final String name;

    ScheduleUpdate(TrothService service, Caller caller, String name) {
        this.service = service;
        this.caller = caller;
        this.name = name;
    }

    /** Returns the resource once {@code computeSchedule} returns its current schedule. A deleted one is left as it is. */
    CompletableFuture<Resource> applySchedule(Function<Resource, List<CapacityStep>> computeSchedule) {
        return runStep(computeSchedule, 0)
                .exceptionallyCompose(
                        failure -> removeProxy().thenCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    /** If this fails too, the resource's next update removes the proxy, which no token needs to have as its subject. */
    private CompletableFuture<Boolean> removeProxy() {
        return runStep(resource -> resource.getTerms().getScheduleList(), 0).handle((_, _) -> true);
    }

    private CompletableFuture<Resource> runStep(Function<Resource, List<CapacityStep>> computeSchedule, int putCount) {
        var read = GetResourceRequest.newBuilder().setName(name).build();
        return service.getResource(caller, read).thenCompose(resource -> {
            if (resource.getDeleted()) {
                return CompletableFuture.completedFuture(resource);
            }
            ResourceTerms terms = resource.getTerms();
            List<CapacityStep> schedule = computeSchedule.apply(resource);
            boolean isCurrent = schedule.equals(terms.getScheduleList());
            boolean needsProxy = caller.getRole() != Role.ROLE_AGENT;
            boolean listsProxy = terms.getAgentsList().contains(PROXY_SUBJECT);
            if (isCurrent && !(needsProxy && listsProxy)) {
                return CompletableFuture.completedFuture(resource);
            }
            if (putCount == MAX_PUT_COUNT) {
                throw ApiErrors.createException(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        "resource " + resource.getId() + " changed during each of " + putCount
                                + " puts of its schedule");
            }
            CompletableFuture<Resource> put = needsProxy && isCurrent == listsProxy
                    ? putProxy(resource, !isCurrent)
                    : putSchedule(resource, schedule, needsProxy);
            return put.exceptionallyCompose(failure -> isVersionConflict(failure)
                            ? CompletableFuture.completedFuture(resource)
                            : CompletableFuture.failedFuture(failure))
                    .thenCompose(_ -> runStep(computeSchedule, putCount + 1));
        });
    }

    /** An admin's put that changes only the agents keeps the agent's limits. */
    private CompletableFuture<Resource> putProxy(Resource resource, boolean isListed) {
        ResourceTerms ceiling = OutageSchedules.getCeiling(resource);
        ResourceTerms.Builder terms = ceiling.toBuilder().clearAgents();
        ceiling.getAgentsList().stream()
                .filter(subject -> !subject.equals(PROXY_SUBJECT))
                .forEach(terms::addAgents);
        if (isListed) {
            terms.addAgents(PROXY_SUBJECT);
        }
        return putTerms(caller.toBuilder().setRole(Role.ROLE_ADMIN).build(), resource, terms);
    }

    private CompletableFuture<Resource> putSchedule(
            Resource resource, List<CapacityStep> schedule, boolean needsProxy) {
        Caller agent = needsProxy
                ? caller.toBuilder()
                        .setRole(Role.ROLE_AGENT)
                        .setSubject(PROXY_SUBJECT)
                        .build()
                : caller;
        return putTerms(
                agent, resource, resource.getTerms().toBuilder().clearSchedule().addAllSchedule(schedule));
    }

    private CompletableFuture<Resource> putTerms(Caller writer, Resource resource, ResourceTerms.Builder terms) {
        return service.putResource(
                writer,
                PutResourceRequest.newBuilder()
                        .setName(name)
                        .setTerms(terms)
                        .setIfVersion(resource.getVersion())
                        .build());
    }

    /** The state machine checks the permission before the version, and a concurrent update can remove the proxy. */
    private boolean isVersionConflict(Throwable failure) {
        ErrorCode code = Futures.toApiError(failure).getCode();
        return code == ErrorCode.ERROR_CODE_INVALID_STATE
                || (code == ErrorCode.ERROR_CODE_PERMISSION_DENIED && caller.getRole() != Role.ROLE_AGENT);
    }
}
