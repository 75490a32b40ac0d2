"""A client of one Troth organization, and an offline verifier of receipts."""

from . import days
from .client import Client
from .device import Device
from .errors import ApiError, TrothError, UnknownResultError, VerificationError
from .federation import Federation
from .feed import EffectFeed, RoundFeed
from .receipts import verify_outcome, verify_pledge
from .runner import EffectRunner

__all__ = [
    "ApiError",
    "Client",
    "Device",
    "EffectFeed",
    "EffectRunner",
    "Federation",
    "RoundFeed",
    "TrothError",
    "UnknownResultError",
    "VerificationError",
    "days",
    "verify_outcome",
    "verify_pledge",
]
