"""Seals requests here, so that no broker can read one before its place is fixed (J1)."""

import hashlib
import os

from blake3 import blake3
from nacl import bindings
from nacl.exceptions import CryptoError

from . import records as r
from .answers import actions_by_id
from .brokers import Brokers
from .errors import Forged
from .keys import Key
from .network import Domain, Network
from .postcard import encode
from .reading import Read
from .transport import BrokerError
from .wire import Seal, SignedRequest

_PADDING = 256


class Sealer:
    """Seals for one group in one epoch."""

    def __init__(self, network: Network, locks: r.Locks, seed: bytes) -> None:
        self._network, self._locks, self._key = network, locks, Key(seed)
        self._secrets = [_agree(seed, lock) for lock in locks.keys]

    def seal(self, signed: SignedRequest, nonce: bytes) -> tuple[Seal, bytes]:
        """The seal and its signature. `nonce` must never have been used."""
        parts = b"".join(blake3(nonce, key=secret).digest(16) for secret in self._secrets)
        key = blake3(parts, derive_key_context="harbourline/1 seal key").digest()
        plain = encode(signed)
        plain += bytes(-len(plain) % _PADDING)
        mask = blake3(key=key).digest(len(plain))
        body = (int.from_bytes(plain) ^ int.from_bytes(mask)).to_bytes(len(plain))
        sealer, ids = bytes.fromhex(self._key.public), tuple(actions_by_id(signed.request))
        seal = Seal(self._locks.group, self._locks.epoch, sealer, nonce, ids, body)
        return seal, self._key.sign(self._network.message(Domain.SEAL, seal))


class Sealers:
    """Each group's sealer, made from its certified locks when it is first needed."""

    def __init__(self, brokers: Brokers) -> None:
        self._brokers, self._sealers = brokers, dict[int, Sealer]()

    async def seal(self, signed: SignedRequest) -> tuple[Seal, bytes]:
        group, network = signed.request.group, self._brokers.network

        def use(read: Read) -> Sealer:
            locks = read.reading(group, r.LocksQuery(), r.LocksReading).locks
            if locks is None or locks.group != group:
                raise BrokerError("the group has no locks yet")
            return Sealer(network, locks, os.urandom(32))

        sealer = self._sealers.get(group)
        if sealer is None:
            query = {"asset": network.assets[group].symbol}
            sealer = self._sealers[group] = await self._brokers.read("/v1/locks", query, use)
        return sealer.seal(signed, os.urandom(16))

    def forget(self, group: int) -> None:
        """A handover may have ended its locks."""
        self._sealers.pop(group, None)


def _agree(seed: bytes, lock: bytes) -> bytes:
    try:
        theirs = bindings.crypto_sign_ed25519_pk_to_curve25519(lock)
        shared = bindings.crypto_scalarmult(hashlib.sha512(seed).digest()[:32], theirs)
    except CryptoError:
        raise Forged("a lock is no usable key") from None
    return blake3(shared, derive_key_context="harbourline/1 agreed secret").digest()
