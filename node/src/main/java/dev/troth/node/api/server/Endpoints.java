package dev.troth.node.api.server;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import com.google.protobuf.Descriptors.ServiceDescriptor;
import com.google.protobuf.Message;
import dev.troth.node.api.TrothService;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.GetAdmissionRequest;
import dev.troth.proto.GetFederationRequest;
import dev.troth.proto.GetMeterRequest;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetPledgesRequest;
import dev.troth.proto.GetRegistryRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListMetersRequest;
import dev.troth.proto.ListPledgesRequest;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.LoginProto;
import dev.troth.proto.MembershipProto;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Registrar;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.ReportDeliveriesRequest;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RespondToEffectsRequest;
import dev.troth.proto.RestoreResourceRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.proto.SignedChange;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import io.vertx.core.http.HttpMethod;
import java.util.List;

/** The route table from which the gRPC methods, the HTTP routes and the OpenAPI document are all derived. */
final class Endpoints {
    private static final String RESOURCE = "/v1/resources/{name}";
    private static final String PLEDGE = "/v1/rounds/{round_id}/pledges/{name}";
    private static final String TOKEN = "/v1/tokens/{name}";

    static final List<Endpoint<?>> UNARY = List.of(
            create("PutResource", PUT, RESOURCE, PutResourceRequest.getDefaultInstance(), TrothService::putResource),
            create(
                    "CheckResource",
                    POST,
                    RESOURCE + "/check",
                    PutResourceRequest.getDefaultInstance(),
                    TrothService::checkResource),
            create(
                    "DeleteResource",
                    DELETE,
                    RESOURCE,
                    DeleteResourceRequest.getDefaultInstance(),
                    TrothService::deleteResource),
            create("GetResource", GET, RESOURCE, GetResourceRequest.getDefaultInstance(), TrothService::getResource),
            create(
                    "ListResources",
                    GET,
                    "/v1/resources",
                    ListResourcesRequest.getDefaultInstance(),
                    TrothService::listResources),
            create(
                    "OpenRound",
                    PUT,
                    "/v1/rounds/{name}",
                    OpenRoundRequest.getDefaultInstance(),
                    TrothService::openRound),
            create(
                    "CancelRound",
                    POST,
                    "/v1/rounds/{round_id}/cancel",
                    CancelRoundRequest.getDefaultInstance(),
                    TrothService::cancelRound),
            create(
                    "EndRound",
                    POST,
                    "/v1/rounds/{round_id}/end",
                    EndRoundRequest.getDefaultInstance(),
                    TrothService::endRound),
            create(
                    "GetRound",
                    GET,
                    "/v1/rounds/{round_id}",
                    GetRoundRequest.getDefaultInstance(),
                    TrothService::getRound),
            create("ListRounds", GET, "/v1/rounds", ListRoundsRequest.getDefaultInstance(), TrothService::listRounds),
            create(
                    "ListRoundUpdates",
                    GET,
                    "/v1/round-updates",
                    ListRoundUpdatesRequest.getDefaultInstance(),
                    TrothService::listRoundUpdates),
            create("SubmitPledge", PUT, PLEDGE, SubmitPledgeRequest.getDefaultInstance(), TrothService::submitPledge),
            create(
                    "WithdrawPledge",
                    DELETE,
                    PLEDGE,
                    WithdrawPledgeRequest.getDefaultInstance(),
                    TrothService::withdrawPledge),
            create("GetPledge", GET, PLEDGE, GetPledgeRequest.getDefaultInstance(), TrothService::getPledge),
            create(
                    "ListPledges",
                    GET,
                    "/v1/pledges",
                    ListPledgesRequest.getDefaultInstance(),
                    TrothService::listPledges),
            create("SubmitPledges", POST, "/v1/pledges", PledgeBatch.getDefaultInstance(), TrothService::submitPledges),
            create(
                    "GetPledges",
                    POST,
                    "/v1/pledge-lookups",
                    GetPledgesRequest.getDefaultInstance(),
                    TrothService::getPledges),
            create(
                    "RespondToEffects",
                    POST,
                    "/v1/effect-responses",
                    RespondToEffectsRequest.getDefaultInstance(),
                    TrothService::respondToEffects),
            create(
                    "ReportDeliveries",
                    POST,
                    "/v1/delivery-reports",
                    ReportDeliveriesRequest.getDefaultInstance(),
                    TrothService::reportDeliveries),
            create(
                    "ListEffects",
                    GET,
                    "/v1/effects",
                    ListEffectsRequest.getDefaultInstance(),
                    TrothService::listEffects),
            create(
                    "RespondToEffect",
                    PUT,
                    "/v1/effects/{effect_id}/response",
                    RespondToEffectRequest.getDefaultInstance(),
                    TrothService::respondToEffect),
            create(
                    "ReportDelivery",
                    PUT,
                    "/v1/effects/{effect_id}/delivery",
                    ReportDeliveryRequest.getDefaultInstance(),
                    TrothService::reportDelivery),
            create(
                    "DeclineResource",
                    POST,
                    "/v1/resources/{name}/decline",
                    DeclineResourceRequest.getDefaultInstance(),
                    TrothService::declineResource),
            create(
                    "RestoreResource",
                    POST,
                    RESOURCE + "/restore",
                    RestoreResourceRequest.getDefaultInstance(),
                    TrothService::restoreResource),
            create("CreateToken", PUT, TOKEN, CreateTokenRequest.getDefaultInstance(), TrothService::createToken),
            create("ListTokens", GET, "/v1/tokens", ListTokensRequest.getDefaultInstance(), TrothService::listTokens),
            create("RevokeToken", DELETE, TOKEN, RevokeTokenRequest.getDefaultInstance(), TrothService::revokeToken),
            create(
                    "GetStatus",
                    GET,
                    "/v1/status",
                    GetStatusRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getStatus(caller, request)),
            create(
                    "GetFederation",
                    GET,
                    "/v1/federation",
                    GetFederationRequest.getDefaultInstance(),
                    (service, caller, _) -> service.getFederation(caller)),
            create("ChangeKeySet", PUT, "/v1/key-set", KeySet.getDefaultInstance(), TrothService::changeKeySet),
            create(
                    "AddOrganization",
                    PUT,
                    "/v1/organizations/{id}",
                    Organization.getDefaultInstance(),
                    TrothService::addOrganization),
            create(
                    "GetAdmission",
                    GET,
                    "/v1/organizations/{id}/admission",
                    GetAdmissionRequest.getDefaultInstance(),
                    TrothService::getAdmission),
            create(
                    "RetireOrganization",
                    POST,
                    "/v1/organizations/{id}/retire",
                    RetireOrganizationRequest.getDefaultInstance(),
                    TrothService::retireOrganization),
            create(
                    "DeclareDiskIntact",
                    POST,
                    "/v1/recovery/declare-disk-intact",
                    DeclareDiskIntactRequest.getDefaultInstance(),
                    TrothService::declareDiskIntact),
            create(
                    "ScrubArchive",
                    POST,
                    "/v1/archive/scrub",
                    ScrubArchiveRequest.getDefaultInstance(),
                    TrothService::scrubArchive),
            create(
                    "GetRegistry",
                    GET,
                    "/v1/registry",
                    GetRegistryRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().getRegistry(caller, request)),
            create(
                    "AdoptRegistrar",
                    PUT,
                    "/v1/registry/registrar",
                    Registrar.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().adoptRegistrar(caller, request)),
            create(
                    "SubmitRegistryChange",
                    POST,
                    "/v1/registry/changes",
                    SignedChange.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().submitChange(caller, request)),
            create(
                    "ChangeCa",
                    PUT,
                    "/v1/registry/ca",
                    ChangeCaRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().changeCa(caller, request)),
            create(
                    "LeaseMeters",
                    POST,
                    RESOURCE + "/meters/lease",
                    LeaseMetersRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().leaseMeters(caller, request)),
            create(
                    "ReleaseMeters",
                    POST,
                    RESOURCE + "/meters/release",
                    ReleaseMetersRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().releaseMeters(caller, request)),
            create(
                    "ListMeters",
                    GET,
                    RESOURCE + "/meters",
                    ListMetersRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().listMeters(caller, request)),
            create(
                    "GetMeter",
                    GET,
                    "/v1/meters/{id}",
                    GetMeterRequest.getDefaultInstance(),
                    (service, caller, request) -> service.getRegistry().getMeter(caller, request)),
            create("ListBlocks", GET, "/v1/blocks", ListBlocksRequest.getDefaultInstance(), TrothService::listBlocks));

    /** Answers GetStatus for a client's probe, which an idle agent sends six times a second. */
    static final Endpoint<?> READINESS = create(
            "GetStatus",
            GET,
            "/v1/status",
            GetStatusRequest.getDefaultInstance(),
            (service, caller, _) -> service.getReadiness(caller));

    static final Route EXPORT_ROUND = new Route("ExportRound", GET, "/v1/rounds/{round_id}/bundle");

    static final Route PROVE_MEMBERSHIP = new Route(
            MembershipProto.getDescriptor().findServiceByName("Membership").findMethodByName("ProveMembership"),
            GET,
            "/v1/membership");

    private static final ServiceDescriptor LOGIN_SERVICE =
            LoginProto.getDescriptor().findServiceByName("SingleSignOn");
    static final Route GET_LOGIN_OPTIONS =
            new Route(LOGIN_SERVICE.findMethodByName("GetLoginOptions"), GET, "/v1/login");
    static final Route LOGIN = new Route(LOGIN_SERVICE.findMethodByName("Login"), HttpMethod.POST, "/v1/login");
    static final List<Route> WITHOUT_TOKEN = List.of(PROVE_MEMBERSHIP, GET_LOGIN_OPTIONS, LOGIN);

    private Endpoints() {}

    private static <T extends Message> Endpoint<T> create(
            String rpcName, HttpMethod httpMethod, String path, T requestPrototype, Endpoint.Operation<T> operation) {
        return new Endpoint<>(new Route(rpcName, httpMethod, path), requestPrototype, operation);
    }
}
