"""Ed25519 keys."""

import os
from pathlib import Path
from typing import Self

from ._native import SecretKey, checksummed, seed_in
from .errors import BadRequest


class Key:
    """A secret key. `public`, also called `address`, is its account, with its checksum."""

    def __init__(self, seed: bytes) -> None:
        self._key = SecretKey(seed)
        self.public = self.address = checksummed(self._key.public().hex())

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a file from `harbourline key new`, which only its owner may be able to read."""
        seed = seed_in(Path(path).read_text("utf-8-sig", "replace"), f"the key file {path}")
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
