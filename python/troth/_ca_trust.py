"""The CAs that a client trusts, which follow the changes that its organization's signing keys have certified."""

import http.client
import json
import math
import ssl
import threading
import time
from contextlib import closing, suppress

from ._proof_json import JsonObject, get_object
from ._proofs import verify_receipt
from .errors import VerificationError
from .federation import Federation

_REGISTRY, _RECORD, _CA_CERTIFICATE = 110, 5, 2
_FETCH_INTERVAL_SECONDS = 1.0
_MAX_RESPONSE_BYTES = 16 << 20


class CaTrust:
    """Thread-safe."""

    def __init__(self, federation: Federation, organization_id: str) -> None:
        self._federation = federation
        self._organization_id = organization_id
        self.ssl_context = ssl.create_default_context(cadata=federation.get_ca_certificate(organization_id))
        self._lock = threading.Lock()
        self._applied_receipt: JsonObject | None = None
        self._fetch_times: dict[str, float] = {}

    def apply_proof(self, proof: JsonObject) -> None:
        """Ignores a membership proof whose `ca_receipt` is absent, invalid or about something else."""
        with self._lock, suppress(VerificationError, ssl.SSLError, TypeError, ValueError):
            if "ca_receipt" not in proof or (receipt := get_object(proof, "ca_receipt")) == self._applied_receipt:
                return
            proven = verify_receipt(self._federation, receipt)
            pem = proven.message.get_message(_REGISTRY).get_message(_RECORD).get_string(_CA_CERTIFICATE)
            if proven.sender == self._organization_id and pem:
                certified = _list_authorities(ssl.create_default_context(cadata=pem))
                authorities = merge_authorities(_list_authorities(self.ssl_context), certified)
                if authorities:
                    self.ssl_context = ssl.create_default_context(cadata=b"".join(authorities))
                    self._applied_receipt = receipt

    def fetch_proof(self, address: str, timeout: float) -> None:
        """Asks a server that failed its handshake. The request has no token, and the answer proves itself."""
        with self._lock:
            if time.monotonic() < self._fetch_times.get(address, -math.inf) + _FETCH_INTERVAL_SECONDS:
                return
            self._fetch_times[address] = time.monotonic()
        unverified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        unverified.check_hostname = False
        unverified.verify_mode = ssl.CERT_NONE
        with (
            suppress(OSError, http.client.HTTPException, ValueError, RecursionError),
            closing(http.client.HTTPSConnection(address, timeout=timeout, context=unverified)) as connection,
        ):
            connection.request("GET", "/v1/membership?nonce=ca")
            proof = json.loads(connection.getresponse().read(_MAX_RESPONSE_BYTES))
            if isinstance(proof, dict):
                self.apply_proof(proof)


def merge_authorities(trusted: dict[bytes, float], certified: dict[bytes, float]) -> list[bytes]:
    """Returns the CAs to trust from now on. Each argument maps a CA to the start of its validity.

    A replayed record neither restores a dropped CA nor removes that CA's successor.
    """
    latest_trusted = max(trusted.values(), default=-math.inf)
    latest_certified = max(certified.values(), default=-math.inf)
    return [
        *(authority for authority, start in trusted.items() if start > latest_certified),
        *(authority for authority, start in certified.items() if authority in trusted or start >= latest_trusted),
    ]


def _list_authorities(context: ssl.SSLContext) -> dict[bytes, float]:
    starts = [ssl.cert_time_to_seconds(str(certificate["notBefore"])) for certificate in context.get_ca_certs()]
    return dict(zip(context.get_ca_certs(binary_form=True), starts, strict=True))
