"""The exceptions of this package."""


class TrothError(Exception):
    """The base class of this package's exceptions."""


class ApiError(TrothError):
    """An error of the API. If `retryable`, the result is unknown: send the same request again, under the same name."""

    def __init__(self, code: str, message: str, retryable: bool) -> None:
        super().__init__(code, message, retryable)
        self.code = code
        self.message = message
        self.retryable = retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class VerificationError(TrothError):
    """A receipt is invalid, or proves something other than the response that carries it."""
