"""The ends of key epochs that the clients on this host have verified. The Java client uses the same files."""

import hashlib
import json
import logging
import os
import uuid
from pathlib import Path

from ._proof_json import JsonObject, require
from .errors import VerificationError
from .federation import KeyHistory

_LOGGER = logging.getLogger(__name__)


class KeyHistoryStore:
    """Keeps one file for each ended epoch of `history`, which starts at epoch 0. Concurrent processes need no lock."""

    def __init__(self, history: KeyHistory, state_directory: str | os.PathLike[str] | None) -> None:
        if state_directory is None:
            state_directory = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "troth")
        # The keys separate federations that have the same id.
        names = f"{history.federation.id}\0{history.organization_id}\0".encode()
        fingerprint = hashlib.sha256(names + b"".join(history.key_set.public_keys)).hexdigest()
        self.directory = Path(state_directory, "key-history", fingerprint)
        self._history = history
        self._unwritten_certificates: dict[Path, JsonObject] = {}
        self._was_writable = False

    def extend_history(self) -> None:
        """Appends the stored epochs that follow the history, up to the first that is missing or does not verify."""
        while os.path.exists(path := self._get_next_path()):
            try:
                certificate = json.loads(path.read_bytes())
                require(isinstance(certificate, dict), "it is not a JSON object")
                self._history.append_epoch_end(certificate)
            except (OSError, ValueError, RecursionError, VerificationError) as error:
                _LOGGER.warning("Ignoring %s: %s", path, error)
                return

    def append_epoch_end(self, certificate: JsonObject) -> None:
        """Verifies and stores `certificate`. After a failed write, `check_writable` repeats it."""
        path = self._get_next_path()
        self._history.append_epoch_end(certificate)
        self._unwritten_certificates[path] = certificate
        if failure := self.check_writable():
            _LOGGER.warning("%s", failure)

    def check_writable(self) -> str | None:
        """Returns why a verified epoch end is still not stored, or why the next one could not be."""
        try:
            if not self._was_writable:
                self.directory.parent.mkdir(parents=True, exist_ok=True)
                existing = self.directory if self.directory.exists() else self.directory.parent
                if not os.access(existing, os.W_OK):
                    raise PermissionError(f"{existing} is not writable")
                self._was_writable = True
            for path in list(self._unwritten_certificates):
                self._write_file(path, self._unwritten_certificates[path])
                del self._unwritten_certificates[path]
        except OSError as error:
            risk = "a later process could send its token to a removed replica"
            return f"cannot store the key history in {self.directory}, so {risk} ({error})"
        return None

    def _write_file(self, path: Path, certificate: JsonObject) -> None:
        temporary_path = self.directory / f"{uuid.uuid4()}.tmp"
        self.directory.mkdir(parents=True, exist_ok=True)
        try:
            with temporary_path.open("x") as file:
                json.dump(certificate, file)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _get_next_path(self) -> Path:
        return self.directory / f"{self._history.key_set.epoch}.json"
