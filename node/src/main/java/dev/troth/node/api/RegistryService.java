package dev.troth.node.api;

import static dev.troth.node.api.RequestCosts.REQUEST_COST;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;

import dev.troth.core.rules.Feature;
import dev.troth.core.validation.Limits;
import dev.troth.core.view.CommandResult;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Caller;
import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.Command;
import dev.troth.proto.GetMeterRequest;
import dev.troth.proto.GetRegistryRequest;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListMetersRequest;
import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.Meter;
import dev.troth.proto.MeterAnswer;
import dev.troth.proto.MeterChange;
import dev.troth.proto.Organization;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Registrar;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.SignedChange;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The methods of the API that concern the registry and the meters, under the conditions of {@link TrothService}. */
public final class RegistryService {
    private final ReplicaService replica;
    private final Network network;
    private final AccessControl access;
    private final CommandRunner commands;
    private final Administration administration;
    private final RegistryFollower follower;

    RegistryService(
            ReplicaService replica,
            Network network,
            AccessControl access,
            CommandRunner commands,
            Administration administration,
            RegistryFollower follower) {
        this.replica = replica;
        this.network = network;
        this.access = access;
        this.commands = commands;
        this.administration = administration;
        this.follower = follower;
    }

    public RegistryFollower getFollower() {
        return follower;
    }

    public CompletableFuture<Registry> getRegistry(Caller caller, GetRegistryRequest request) {
        return access.runRead(caller, Permission.READ, RequestCosts.VIEW_COST, () -> readRegistry(/* stale= */ false));
    }

    public CompletableFuture<Registry> adoptRegistrar(Caller caller, Registrar registrar) {
        return changeRegistry(caller, RegistryCommand.newBuilder().setAdopt(registrar), () -> {});
    }

    public CompletableFuture<Registry> submitChange(Caller caller, SignedChange signed) {
        return changeRegistry(caller, RegistryCommand.newBuilder().setSubmitChange(signed), () -> {
            if (signed.getChange().hasAdmit()) {
                administration.requireConnectable(signed.getChange().getAdmit());
            }
        });
    }

    /** A group that dropped the CA of its own certificates could never change its CAs again. */
    public CompletableFuture<Registry> changeCa(Caller caller, ChangeCaRequest request) {
        return changeRegistry(caller, RegistryCommand.newBuilder().setChangeCa(request), () -> {
            Organization own = Organization.newBuilder()
                    .setId(replica.getOrganizationId())
                    .setCaCertificate(request.getCaCertificate())
                    .build();
            String defect = network.findCaDefect(own);
            if (defect != null) {
                throw InputErrors.create(defect);
            }
            List<String> replicaIds = network.listUncertifiedMembers(own);
            if (!replicaIds.isEmpty()) {
                throw ApiErrors.createException(
                        ERROR_CODE_INVALID_STATE,
                        "no CA in ca_certificate has issued the TLS certificate of " + String.join(", ", replicaIds)
                                + "; give those replicas a renewed tls.pem and tls-key.pem first");
            }
        });
    }

    public CompletableFuture<MeterChange> leaseMeters(Caller caller, LeaseMetersRequest request) {
        return execute(
                caller,
                RegistryCommand.newBuilder().setLeaseMeters(request),
                () -> {
                    if (Parameters.isDotSegment(request.getName())) {
                        throw Parameters.createDotSegmentError(request.getName());
                    }
                },
                result -> awaitRegistrar((CommandResult.OfMeters) result));
    }

    public CompletableFuture<MeterChange> releaseMeters(Caller caller, ReleaseMetersRequest request) {
        return execute(
                caller,
                RegistryCommand.newBuilder().setReleaseMeters(request),
                () -> {},
                result -> awaitRegistrar((CommandResult.OfMeters) result));
    }

    public CompletableFuture<ListMetersResponse> listMeters(Caller caller, ListMetersRequest request) {
        return access.runRead(caller, Permission.READ, RequestCosts.estimateListing(request.getLimit()), () -> {
            Parameters.requireName("name", request.getName());
            if (!request.getAfter().isEmpty()) {
                Parameters.requireName("after", request.getAfter());
            }
            int limit = Math.min(
                    Parameters.getLimit(request.getLimit(), Limits.MAX_METERS_PER_REQUEST),
                    Limits.MAX_METERS_PER_REQUEST);
            String id = Identifiers.join(replica.getOrganizationId(), request.getName());
            return replica.read(
                            /* stale= */ false,
                            queries -> ResourceScope.read(queries, caller).contains(id)
                                    ? Optional.of(queries.getRegistry()
                                            .listMeters(request.getName(), request.getAfter(), limit))
                                    : Optional.<ListMetersResponse>empty())
                    .thenApply(page -> page.orElseThrow(() -> ResourceScope.createDenial("resource " + id)));
        });
    }

    public CompletableFuture<Meter> getMeter(Caller caller, GetMeterRequest request) {
        return access.runRead(caller, Permission.READ_METER, RequestCosts.VIEW_COST, () -> {
            Parameters.requireName("id", request.getId());
            return readRegistry(/* stale= */ false).thenCompose(registry -> {
                String registrarId = registry.getRegistrar().getOrganizationId();
                if (!registrarId.equals(replica.getOrganizationId())) {
                    throw InputErrors.create(
                            registrarId.isEmpty()
                                    ? replica.getOrganizationId() + " has adopted no registrar"
                                    : "only the registrar, " + registrarId + ", knows every lease of a meter");
                }
                return replica.read(
                        /* stale= */ true, queries -> queries.getRegistry().getMeter(request.getId()));
            });
        });
    }

    /** Returns the lease that a put with {@code meter_ids} begins with. */
    static LeaseMetersRequest createLease(PutResourceRequest put) {
        return LeaseMetersRequest.newBuilder()
                .setName(put.getName())
                .addAllMeterIds(put.getMeterIdsList())
                .build();
    }

    /** Throws if the {@code meter_ids} of {@code put} are malformed, or {@code caller} may not lease. */
    void requireValidMeters(Caller caller, PutResourceRequest put) {
        if (put.getMeterIdsCount() > 0) {
            Permission.ADMINISTER.require(caller);
            commands.requireValid(Command.newBuilder()
                    .setRegistry(RegistryCommand.newBuilder().setLeaseMeters(createLease(put)))
                    .build());
        }
    }

    CompletableFuture<Resource> addMeterCount(Resource resource) {
        return follower.hasRegistrar()
                ? replica.read(
                                /* stale= */ true,
                                queries -> queries.getRegistry().countMeters(resource.getId()))
                        .thenApply(count ->
                                resource.toBuilder().setMeterCount(count).build())
                : CompletableFuture.completedFuture(resource);
    }

    private CompletableFuture<Registry> changeRegistry(Caller caller, RegistryCommand.Builder command, Runnable check) {
        return execute(caller, command, check, _ -> readRegistry(/* stale= */ true));
    }

    private <T> CompletableFuture<T> execute(
            Caller caller,
            RegistryCommand.Builder builder,
            Runnable check,
            Function<CommandResult, CompletableFuture<T>> continuation) {
        Command command = Command.newBuilder().setRegistry(builder).build();
        return access.runCommand(
                caller, Permission.ADMINISTER, REQUEST_COST + RequestCosts.estimateCommand(command), () -> {
                    var requirement = new FeatureRequirement("the registry", Feature.REGISTRY);
                    if (requirement.isUnmet(replica)) {
                        return requirement.refuseAfterRead(replica);
                    }
                    commands.requireValid(command);
                    check.run();
                    return commands.submit(caller, command).thenCompose(continuation);
                });
    }

    private CompletableFuture<MeterChange> awaitRegistrar(CommandResult.OfMeters result) {
        if (result.pendingNumber() == 0) {
            return CompletableFuture.completedFuture(result.change());
        }
        return follower.waitForAnswer(result.pendingNumber()).thenApply(found -> {
            MeterAnswer answer = found.orElseThrow(() -> ApiErrors.createException(
                    ERROR_CODE_UNAVAILABLE,
                    "the registrar has not answered within " + ApiLimits.ANSWER_TIMEOUT.toSeconds()
                            + " s; the request stays pending, and a repetition gets its answer"));
            if (answer.hasRefusal()) {
                throw new ApiException(answer.getRefusal());
            }
            return result.change();
        });
    }

    private CompletableFuture<Registry> readRegistry(boolean stale) {
        return replica.read(stale, queries -> queries.getRegistry().describeRegistry())
                .thenApply(registry -> registry.toBuilder()
                        .setFederationId(
                                Objects.requireNonNull(replica.getHistory().getChainState())
                                        .getInboxState()
                                        .getFederation()
                                        .getId())
                        .build());
    }
}
