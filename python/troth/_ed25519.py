"""Ed25519 signature verification, and the check of public keys that `cryptography` does not expose."""

import functools

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

# The curve's constants, from RFC 8032, section 5.1.
_P = 2**255 - 19
_D = -121665 * pow(121666, -1, _P) % _P
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_SQRT_MINUS_ONE = pow(2, (_P - 1) // 4, _P)
_KEY_BYTES = 32

_Point = tuple[int, int, int, int]  # Extended coordinates (X, Y, Z, T).


def is_valid_signature(public_key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


@functools.lru_cache(maxsize=4096)
def is_valid_public_key(public_key: bytes) -> bool:
    """Returns whether `public_key` is the canonical encoding of a point of prime order."""
    # The sign bit selects the point or its negation, and both have the same order.
    y = int.from_bytes(public_key, "little") & (2**255 - 1)
    if len(public_key) != _KEY_BYTES or y >= _P:
        return False
    x_squared = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    x = pow(x_squared, (_P + 3) // 8, _P)
    if x * x % _P != x_squared:
        x = x * _SQRT_MINUS_ONE % _P
    if x == 0 or x * x % _P != x_squared:
        return False
    product_x, product_y, product_z, _ = _multiply_point((x, y, 1, x * y % _P), _GROUP_ORDER)
    return product_x == 0 and product_y == product_z


def _multiply_point(point: _Point, scalar: int) -> _Point:
    product = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product


def _add_points(left: _Point, right: _Point) -> _Point:
    """The complete addition formulas of RFC 8032, section 5.1.4."""
    (x1, y1, z1, t1), (x2, y2, z2, t2) = left, right
    a, b = (y1 - x1) * (y2 - x2), (y1 + x1) * (y2 + x2)
    c, d = 2 * _D * t1 * t2, 2 * z1 * z2
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P
