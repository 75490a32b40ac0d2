"""Sends a request of the HTTP API as its gRPC call, and returns the response that docs/api.md gives for HTTP."""

import re
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from client import NO_RESPONSE, Cluster
from grpc_json import convert_to_json, merge_json

SERVICE_NAME = "troth.v1.Troth"
PLEDGE_PATH = "/v1/rounds/(?P<round_id>[^/]+)/pledges/(?P<name>[^/]+)"
ROUTES = {
    "OpenRound": "PUT /v1/rounds/(?P<name>[^/]+)",
    "CancelRound": "POST /v1/rounds/(?P<round_id>[^/]+)/cancel",
    "GetRound": "GET /v1/rounds/(?P<round_id>[^/]+)",
    "SubmitPledge": f"PUT {PLEDGE_PATH}",
    "WithdrawPledge": f"DELETE {PLEDGE_PATH}",
    "GetPledge": f"GET {PLEDGE_PATH}",
    "GetResource": "GET /v1/resources/(?P<name>[^/]+)",
    "ListEffects": "GET /v1/effects",
    "RespondToEffect": "PUT /v1/effects/(?P<effect_id>[^/]+)/response",
}
QUERY_PARSERS = {"limit": int, "stale": "true".__eq__}
HTTP_STATUSES = {
    "INVALID_ARGUMENT": 400,
    "UNAUTHENTICATED": 401,
    "PERMISSION_DENIED": 403,
    "NOT_FOUND": 404,
    "ALREADY_EXISTS": 409,
    "FAILED_PRECONDITION": 409,
    "RESOURCE_EXHAUSTED": 429,
    "INTERNAL": 500,
    "UNAVAILABLE": 503,
}
# The default backoff would keep a restarted replica unused for up to 2 minutes.
CHANNEL_OPTIONS = [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 200)]


def find_route(method: str, path: str) -> tuple[str, dict] | None:
    """Returns the gRPC method, and the request fields that `path` holds."""
    url = urlsplit(path)
    for method_name, pattern in ROUTES.items():
        if match := re.fullmatch(pattern, f"{method} {url.path}"):
            query = {key: QUERY_PARSERS.get(key, str)(value) for key, value in parse_qsl(url.query)}
            return method_name, match.groupdict() | query
    return None


class GrpcTransport:
    def __init__(self, cluster: Cluster, ca_file: Path, descriptor_file: Path) -> None:
        credentials = grpc.ssl_channel_credentials(ca_file.read_bytes())
        self._channels = {
            url: grpc.secure_channel(urlsplit(url).netloc, credentials, CHANNEL_OPTIONS)
            for organization in cluster.organizations.values()
            for url in organization.replica_urls.values()
        }
        pool = descriptor_pool.DescriptorPool()
        files = descriptor_pb2.FileDescriptorSet.FromString(descriptor_file.read_bytes()).file
        self._classes = message_factory.GetMessages(files, pool)
        self._methods = pool.FindServiceByName(SERVICE_NAME).methods_by_name

    def send_request(
        self, url: str, token: str, method: str, path: str, body: dict | None, timeout_seconds: float
    ) -> tuple[int, dict] | None:
        """Returns (HTTP status, JSON response), or None without a call if `ROUTES` lacks the request."""
        if not (route := find_route(method, path)):
            return None
        method_name, fields = route
        descriptor = self._methods[method_name]
        request = self._classes[descriptor.input_type.full_name]()
        merge_json(request, fields | (body or {}))
        call = self._channels[url].unary_unary(f"/{SERVICE_NAME}/{method_name}")
        try:
            content = call(request.SerializeToString(), timeout_seconds, [("authorization", f"Bearer {token}")])
        except grpc.RpcError as error:
            if content := dict(error.trailing_metadata() or ()).get("troth-error-bin"):
                api_error = self._classes["troth.v1.ApiError"].FromString(content)
                return HTTP_STATUSES[error.code().name], convert_to_json(api_error)
            return NO_RESPONSE, {}
        view = convert_to_json(self._classes[descriptor.output_type.full_name].FromString(content))
        if method_name == "SubmitPledge":
            return {"PENDING": 202, "REFUSED": 409}.get(view["status"], 200), view
        return 202 if method_name == "WithdrawPledge" and view.get("change_pending") else 200, view
