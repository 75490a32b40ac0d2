"""A reader of the Protocol Buffers wire format, for the few signed messages that a receipt contains."""

from .errors import VerificationError

_VARINT, _LENGTH_DELIMITED = 0, 2
_FIXED_SIZES = {1: 8, 5: 4}
_MAX_VARINT_BYTES = 10


class WireMessage:
    """One decoded message. An absent field reads as 0 or empty, and unknown fields are ignored.

    A malformed encoding, or a singular field that occurs twice, raises `VerificationError`.
    """

    def __init__(self, data: bytes) -> None:
        self._fields: dict[int, list[int | bytes]] = {}
        offset = 0
        while offset < len(data):
            tag, offset = _read_varint(data, offset)
            number, wire_type = tag >> 3, tag & 7
            value: int | bytes
            if wire_type == _VARINT:
                value, offset = _read_varint(data, offset)
            else:
                if wire_type == _LENGTH_DELIMITED:
                    size, offset = _read_varint(data, offset)
                elif wire_type in _FIXED_SIZES:
                    size = _FIXED_SIZES[wire_type]
                else:
                    raise VerificationError(f"field {number} has the unsupported wire type {wire_type}")
                if offset + size > len(data):
                    raise VerificationError(f"field {number} has {size} bytes, but {len(data) - offset} remain")
                value, offset = data[offset : offset + size], offset + size
            self._fields.setdefault(number, []).append(value)

    def has_field(self, number: int) -> bool:
        return number in self._fields

    def get_uint(self, number: int) -> int:
        value = self._get_singular(number, 0)
        if not isinstance(value, int):
            raise VerificationError(f"field {number} is not a varint")
        return value

    def get_sint(self, number: int) -> int:
        zigzag = self.get_uint(number)
        return (zigzag >> 1) ^ -(zigzag & 1)

    def get_bytes(self, number: int) -> bytes:
        return _require_bytes(number, self._get_singular(number, b""))

    def get_string(self, number: int) -> str:
        try:
            return self.get_bytes(number).decode()
        except UnicodeDecodeError as error:
            raise VerificationError(f"field {number} is not UTF-8") from error

    def get_message(self, number: int) -> "WireMessage":
        return WireMessage(self.get_bytes(number))

    def get_messages(self, number: int) -> list["WireMessage"]:
        return [WireMessage(_require_bytes(number, value)) for value in self._fields.get(number, [])]

    def get_packed_uints(self, number: int) -> list[int]:
        data, offset, values = self.get_bytes(number), 0, []
        while offset < len(data):
            value, offset = _read_varint(data, offset)
            values.append(value)
        return values

    def _get_singular(self, number: int, default: int | bytes) -> int | bytes:
        values = self._fields.get(number, [default])
        if len(values) > 1:
            raise VerificationError(f"singular field {number} occurs {len(values)} times")
        return values[0]


def _require_bytes(number: int, value: int | bytes) -> bytes:
    if not isinstance(value, bytes):
        raise VerificationError(f"field {number} is not length-delimited")
    return value


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value at `offset`, and the offset after it."""
    if offset < len(data) and data[offset] < 0x80:
        return data[offset], offset + 1
    value = 0
    for index, byte in enumerate(data[offset : offset + _MAX_VARINT_BYTES]):
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return value, offset + index + 1
    raise VerificationError(f"the varint at offset {offset} is truncated or too long")
