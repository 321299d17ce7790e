"""Seals requests here, so that no broker can read one before its place is fixed (J1)."""

import asyncio
import hashlib
import os
from collections import defaultdict, deque
from collections.abc import Iterable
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
from .network import Domain, Network, request_message
from .postcard import encode
from .reading import Read
from .transport import BrokerError
from .wire import Request, Seal, SignedRequest

_PADDING, _MAC = 256, 16
_SLOT_WORK, _ACTION_WORK = 256, 32
_GONE_KEPT = 256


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
        seal = self.covered(request, salt, nonce)
        request = replace(request, cover=wire.Cover(_envelope(seal), salt))
        return seal, SignedRequest(request, key.sign(request_message(self._network, request)))

    def covered(self, request: Request, salt: bytes, nonce: bytes) -> Seal:
        plain, signer = encode(salt, wire.Tag) + encode(request), request.signer or request.owner
        form = wire.Covered(_slots(request), signer, blake3(plain).digest())
        return self._enclose(form, request, plain, nonce)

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


def _envelope(seal: Seal) -> bytes:
    return blake3(encode(seal)).digest(16)


def _nonce(salt: bytes) -> bytes:
    return blake3(salt).digest(16)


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
    """Says which requests are sealed, and keeps each group's sealer from when it is first needed.

    With `hides` all are, and no seal shows a key. With `quotes`, GTC orders need not be.
    """

    def __init__(self, brokers: Brokers, hides: bool) -> None:
        self.hides, self.quotes = hides, False
        self._brokers, self._sealers = brokers, dict[int, Sealer]()
        # A take of an offer that is gone has nothing to hide, and a broker can refuse it (M5).
        self.gone = deque[wire.Id](maxlen=_GONE_KEPT)
        self._reading = defaultdict[int, asyncio.Lock](asyncio.Lock)

    def want(self, actions: Iterable[wire.Action]) -> bool:
        return self.hides or any(map(self.may_take, actions))

    def may_take(self, action: wire.Action) -> bool:
        if not isinstance(action, wire.Place):
            is_live_take = isinstance(action, wire.Take) and action.offer not in self.gone
            return is_live_take or isinstance(action, wire.Sweep)
        is_quote = self.quotes and action.tif == wire.TimeInForce.GTC
        return not (is_quote or action.tif == wire.TimeInForce.POST_ONLY)

    async def of(self, group: int) -> Sealer:
        network = self._brokers.network

        def use(read: Read) -> Sealer:
            locks = read.reading(group, r.LocksQuery(), r.LocksReading).locks
            if locks is None or locks.group != group:
                raise BrokerError("the group has no locks yet")
            return Sealer(network, locks, os.urandom(32))

        async with self._reading[group]:
            if group not in self._sealers:
                query = {"asset": network.assets[group].symbol}
                self._sealers[group] = await self._brokers.read("/v1/locks", query, use)
            return self._sealers[group]

    def cover(self, request: Request, key: Key) -> SignedRequest | None:
        """Signs the request together with its seal, if the group's locks are at hand."""
        sealer, salt = self._sealers.get(request.group), os.urandom(16)
        if sealer is None or self.hides or not self.want(it for _, it in request.actions):
            return None
        return sealer.cover(request, key, salt, _nonce(salt))[1]

    async def seal(self, signed: SignedRequest) -> tuple[Seal, bytes]:
        """The seal that it was signed with, if that is still good, or else a wrapping."""
        sealer, request = await self.of(signed.request.group), signed.request
        if cover := request.cover:
            seal = sealer.covered(replace(request, cover=None), cover.salt, _nonce(cover.salt))
            if _envelope(seal) == cover.envelope:
                return seal, signed.signature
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
