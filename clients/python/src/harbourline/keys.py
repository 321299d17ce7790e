"""Ed25519 keys."""

import os
import re
from pathlib import Path
from typing import Self

from ._native import SecretKey, checksummed
from .errors import BadRequest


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
        self._key = SecretKey(seed)
        self.public, self.address = self._key.public().hex(), checksummed(self._key.public())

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
        return self._key.sign(message)

    def __repr__(self) -> str:
        return f"Key(public={self.public})"
