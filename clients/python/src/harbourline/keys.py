"""Ed25519 keys, and signature checks under ZIP-215 rules."""

import hashlib
import os
import re
from pathlib import Path
from typing import Self

from blake3 import blake3
from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey

from .errors import BadRequest

_P = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_BASE = (4 * pow(5, -1, _P) % _P).to_bytes(32, "little")
Point = tuple[int, int, int]


def checksummed(key: bytes) -> str:
    """The key in hex, with a checksum in the case of its letters."""
    digits = zip(key.hex(), blake3(key).hexdigest(), strict=True)
    return "".join(digit.upper() if check >= "8" else digit for digit, check in digits)


def parse_key(text: str, what: str = "an account") -> bytes:
    """The 32 bytes that `text` gives in hex, plain or checksummed. The error never quotes it."""
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text.strip()):
        raise BadRequest(f"{what} must be 64 hex digits")
    key = bytes.fromhex(text)
    if text.strip() not in (key.hex(), key.hex().upper(), checksummed(key)):
        raise BadRequest(f"{what} is mistyped: its checksum does not match")
    return key


class Key:
    """A secret key. `public` is its account in hex, and `address` the form for people to copy."""

    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public = bytes(self._key.verify_key).hex()
        self.address = checksummed(bytes(self._key.verify_key))

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a file from `harbourline key new`, which only its owner may be able to read."""
        seed = parse_key(Path(path).read_text("utf-8-sig", "replace"), f"the key file {path}")
        if os.name == "posix" and Path(path).stat().st_mode & 0o077:
            raise BadRequest(f"other users can reach the key file {path}; run chmod 600 on it")
        return cls(seed)

    @classmethod
    def generate(cls) -> Self:
        """A key that lives only in memory, such as a trading key for one run."""
        return cls(os.urandom(32))

    def sign(self, message: bytes) -> bytes:
        return self._key.sign(message).signature

    def __repr__(self) -> str:
        return f"Key(public={self.public})"


def is_usable(key: bytes) -> bool:
    """Whether some secret key could sign for it. About half of all mistyped keys fail this."""
    point = _point(key)
    return point is not None and not _is_small(point)


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    """Whether the peers would accept this signature.

    libsodium accepts a subset of what they do. Without the second check, one lying member could
    sign in a way that made its group's certificates unreadable here.
    """
    try:
        crypto_sign_open(signature + message, key)
    except BadSignatureError:
        return _holds_with_cofactor(key, message, signature)
    return True


def _holds_with_cofactor(key: bytes, message: bytes, signature: bytes) -> bool:
    public, nonce, base = _point(key), _point(signature[:32]), _point(_BASE)
    scalar = int.from_bytes(signature[32:], "little")
    if not (public and nonce and base) or scalar >= _ORDER or _is_small(public):
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little")
    claimed = _add(nonce, _times(challenge % _ORDER, public))
    return _is_small(_add(claimed, _times(-scalar % _ORDER, base)))


def _point(encoded: bytes) -> Point | None:
    """Decompresses a point, whether or not its encoding is canonical."""
    odd, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    x = pow(square, (_P + 3) // 8, _P)
    if x * x % _P != square:
        x = x * pow(2, (_P - 1) // 4, _P) % _P
    if x * x % _P != square:
        return None
    return (x if x % 2 == odd else -x % _P), y % _P, 1


def _add(one: Point, other: Point) -> Point:
    """The complete addition law, in projective coordinates."""
    (x1, y1, z1), (x2, y2, z2) = one, other
    zz, xx, yy = z1 * z2 % _P, x1 * x2 % _P, y1 * y2 % _P
    twist = _D * xx * yy % _P
    minus, plus = (zz * zz - twist) % _P, (zz * zz + twist) % _P
    return zz * minus * (x1 * y2 + y1 * x2) % _P, zz * plus * (yy + xx) % _P, minus * plus % _P


def _times(scalar: int, point: Point) -> Point:
    total = (0, 1, 1)
    for bit in f"{scalar:b}":
        total = _add(total, total)
        if bit == "1":
            total = _add(total, point)
    return total


def _is_small(point: Point) -> bool:
    x, y, z = _times(8, point)
    return x == 0 and y == z
