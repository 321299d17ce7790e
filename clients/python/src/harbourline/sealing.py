"""Seals requests here, so that no broker can read one before its place is fixed (J1)."""

import hashlib
import os
from dataclasses import replace

from blake3 import blake3
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from nacl import bindings
from nacl.exceptions import CryptoError

from . import records as r
from . import wire
from .answers import actions_by_id
from .brokers import Brokers
from .errors import Forged
from .keys import Key
from .network import Domain, Network, covered_message
from .postcard import encode
from .reading import Read
from .transport import BrokerError
from .wire import Request, Seal, SignedRequest

_PADDING, _MAC = 256, 16
_SLOT_WORK, _ACTION_WORK = 256, 32


class Sealer:
    """Seals for one group in one epoch. A `nonce` must never have been used."""

    def __init__(self, network: Network, locks: r.Locks, seed: bytes) -> None:
        self._network, self._locks, self._key = network, locks, Key(seed)
        self._secrets = [_agree(seed, lock) for lock in locks.keys]

    def seal(self, signed: SignedRequest, nonce: bytes) -> tuple[Seal, bytes]:
        """The seal of a request that is already signed, and the sealer's signature."""
        form = wire.Wrapped(_slots(signed.request))
        seal = self._enclose(form, signed.request, encode(signed), nonce)
        return seal, self._key.sign(self._network.message(Domain.SEAL, seal))

    def cover(
        self, request: Request, key: Key, salt: bytes, nonce: bytes
    ) -> tuple[Seal, SignedRequest]:
        """The seal, and the request as its group will record it. They share one signature."""
        plain = encode(salt, wire.Tag) + encode(request)
        form = wire.Covered(_slots(request), bytes.fromhex(key.public), blake3(plain).digest())
        seal = self._enclose(form, request, plain, nonce)
        cover = wire.Cover(blake3(encode(seal)).digest(16), salt)
        signature = key.sign(covered_message(self._network, cover.envelope, form.content))
        return seal, SignedRequest(replace(request, cover=cover), signature)

    def _enclose(
        self, form: wire.Wrapped | wire.Covered, request: Request, plain: bytes, nonce: bytes
    ) -> Seal:
        sealer, locks = bytes.fromhex(self._key.public), self._locks
        signer = form.signer if isinstance(form, wire.Covered) else sealer
        name = blake3(sealer + nonce + signer).digest()
        parts = b"".join(
            HKDF(SHA256(), 16, b"harbourline/3 seal parts", name).derive(secret)
            for secret in self._secrets
        )
        key = HKDF(SHA256(), 32, b"harbourline/3 seal key", None).derive(parts)
        plain += bytes(-(len(plain) + _MAC) % _PADDING)
        body = bindings.crypto_aead_chacha20poly1305_ietf_encrypt(plain, None, bytes(12), key)
        ids = tuple(actions_by_id(request))
        return Seal(wire.SEAL_MARK, form, locks.group, locks.epoch, sealer, nonce, ids, body)


def _slots(request: Request) -> int:
    """The room that a seal takes in a block, which lets its request run at once (J4)."""
    work = sum(
        2 * len(action.legs) * sum(1 + len(leg.offers) // 2 for leg in action.legs)
        if isinstance(action, wire.Sweep)
        else _ACTION_WORK
        for _, action in request.actions
    )
    return min(max(1, -(-work // _SLOT_WORK)), 255)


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
        return bindings.crypto_scalarmult(hashlib.sha512(seed).digest()[:32], theirs)
    except CryptoError:
        raise Forged("a lock is no usable key") from None
