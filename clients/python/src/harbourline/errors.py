"""What a call can raise. After `OutcomeUnknown`, it is not safe to sign an action anew."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .wire import Reason, SignedRequest


class HarbourlineError(Exception):
    """The base of every error here."""


class BadRequest(HarbourlineError, ValueError):
    """The arguments are wrong. Nothing was sent."""


class Forged(HarbourlineError):
    """Some bytes do not prove what they claim to."""


class Unavailable(HarbourlineError):
    """No broker gave a verified answer to a read in time. If an action needed it, none was sent."""


class Refused(HarbourlineError):
    """A group certified the refusal, or that the offers named are gone. No balance changed."""

    def __init__(self, id: str, reason: Reason) -> None:
        super().__init__(f"{id} was refused: {reason}")
        self.id, self.reason = id, reason


class InsufficientFunds(Refused):
    """The free balance does not cover the action."""


class OrderNotFound(HarbourlineError):
    """The group certified that a cancel found nothing open. The order may have filled."""


class NeverRan(HarbourlineError):
    """The group certified that the action's time passed unused. It is safe to sign a new one."""


class OutcomeUnknown(HarbourlineError):
    """The action may have run, or may yet. Pass `request` to `Client.submit`; do not sign anew."""

    def __init__(self, id: str, request: SignedRequest, why: str) -> None:
        super().__init__(f"{id} may have run, or may yet: {why}")
        self.id, self.request = id, request


class Conflict(OutcomeUnknown):
    """The group certified an answer that does not fit what was signed."""
