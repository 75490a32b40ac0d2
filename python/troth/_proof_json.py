"""Typed access to the JSON form of a proof, which is untrusted. An absent or null field is 0 or empty."""

import base64
from collections.abc import Mapping
from typing import Any, TypeVar

from .errors import VerificationError

JsonObject = Mapping[str, Any]
_T = TypeVar("_T")


def get_object(parent: JsonObject, name: str) -> JsonObject:
    return _get_field(parent, name, dict)


def get_objects(parent: JsonObject, name: str) -> list[JsonObject]:
    items = _get_field(parent, name, list)
    require(all(isinstance(item, dict) for item in items), f"{name} must contain only objects")
    return items


def get_string(parent: JsonObject, name: str) -> str:
    return _get_field(parent, name, str)


def get_bytes(parent: JsonObject, name: str) -> bytes:
    try:
        return base64.b64decode(get_string(parent, name), validate=True)
    except ValueError as error:
        raise VerificationError(f"{name} is not base64") from error


def get_byte_strings(parent: JsonObject, name: str) -> list[bytes]:
    return [get_bytes({name: value}, name) for value in _get_field(parent, name, list)]


def get_uint(parent: JsonObject, name: str, bit_count: int) -> int:
    value = _get_field(parent, name, int)
    require(0 <= value < 2**bit_count, f"{name}={value} is not an unsigned {bit_count}-bit integer")
    return value


def require(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def _get_field(parent: JsonObject, name: str, expected_type: type[_T]) -> _T:
    value = parent.get(name)
    if value is None:
        return expected_type()
    if not isinstance(value, expected_type) or isinstance(value, bool):
        raise VerificationError(f"{name} must be of type {expected_type.__name__}, but is {type(value).__name__}")
    return value
