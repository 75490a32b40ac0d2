"""The exceptions of this package."""


class TrothError(Exception):
    """The base class of this package's exceptions."""


class ApiError(TrothError):
    """A refusal or, if `retryable`, a failure that the same request may overcome."""

    def __init__(self, code: str, message: str, retryable: bool) -> None:
        super().__init__(code, message, retryable)
        self.code = code
        self.message = message
        self.retryable = retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class UnknownResultError(ApiError):
    """A write that may have taken effect, or may still take effect. Send the same request again, under the same name.

    Any other error of a write means that the call had no effect.
    """

    def __init__(self, message: str) -> None:
        super().__init__("UNAVAILABLE", f"the result is unknown; {message}", retryable=True)
        # Pickling calls the constructor with `args`.
        self.args = (message,)


class VerificationError(TrothError):
    """A receipt is invalid, or proves something other than the response that carries it."""
