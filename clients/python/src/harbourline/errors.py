"""What a call can raise. After `OutcomeUnknown`, it is not safe to sign an action anew."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .wire import Reason, SignedRequest


class HarbourlineError(Exception):
    """The base of every error here."""

    def __reduce__(self) -> tuple[Any, ...]:
        """The default would call `__init__` with the message, which few of these take."""
        return _restored, (type(self), self.args), vars(self)


def _restored(kind: type[HarbourlineError], args: tuple[object, ...]) -> HarbourlineError:
    return kind.__new__(kind, *args)


class BadRequest(HarbourlineError, ValueError):
    """The arguments are wrong. Nothing was sent."""


class Forged(HarbourlineError):
    """Some bytes do not prove what they claim to."""


class CannotTell(HarbourlineError):
    """A certificate may well be genuine, but it takes `confirm_certificate` to tell."""


class RetiredSigners(CannotTell):
    """The signatures are valid, but their keys have been retired and could have signed since."""


class UnknownGroup(Forged):
    """Unless that group proves to have joined (L7)."""


class Unavailable(HarbourlineError):
    """No broker gave a verified answer to a read in time. If an action needed it, none was sent."""


class HistoryEnds(Unavailable):
    """The brokers serve no history from as far back as needed. `kept` has any rows found."""

    kept: Sequence[Any] = ()


class NotKept(HistoryEnds):
    """The brokers say that the history needed is no longer kept.

    That takes most of them, and at least three or all that are not down. A call for the latest
    rows does not raise it, and gives what is kept.
    """


class HistoryAway(HistoryEnds):
    """Only a member that is away may keep the history needed. Ask again later."""


class Private(Unavailable):
    """The brokers say that the custodians do not let this key read that."""


class Refused(HarbourlineError):
    """A group certified the refusal, or that the offers named are gone. No balance changed."""

    def __init__(self, id: str, reason: Reason) -> None:
        super().__init__(f"{id} was refused: {reason}")
        self.id, self.reason = id, reason


class InsufficientFunds(Refused):
    """The free balance does not cover the action."""


class OrderNotFound(HarbourlineError):
    """The group certified that a cancel found nothing open. The order may have filled."""


class OrderBarred(OrderNotFound):
    """The cancel came before its order, which now cannot run."""


class OrderForgotten(HarbourlineError):
    """No order has that id, and the group no longer knows whether it was the id of a retry.

    If it was sent under a client id, the first try may have run: ask `fetch_order_by_client_id`.
    """


class NeverRan(HarbourlineError):
    """The group certified that the action's time passed unused. It is safe to sign a new one."""


class TurnedAway(NeverRan):
    """Brokers turned the order away for load, and the group certified a cancel that bars it."""


class Forgotten(HarbourlineError):
    """Too old for the ledger. The account's history shows that it placed and moved nothing.

    A cancel-all, a switch or a change of keys leaves no answer there, and so may have run.
    So may an earlier try under its client id: keep that id when signing anew.
    """


class DuplicateId(HarbourlineError):
    """The action did not run, because the action `first` holds its client id."""

    def __init__(self, first: str) -> None:
        super().__init__(f"that client id belongs to the action {first}")
        self.first = first


class RanAs(HarbourlineError):
    """A cancel or reduction in a `batch` named a retry, whose order ran as `first`."""

    def __init__(self, first: str) -> None:
        super().__init__(f"that is the id of a retry, and its order ran as {first}")
        self.first = first


class AlreadyRan(DuplicateId):
    """The same action ran as `first`, and its answer is no longer kept. Do not sign it anew."""

    def __init__(self, first: str, filled_lots: int) -> None:
        said = f"it has run as {first} and filled {filled_lots} lots, but that answer is not kept"
        HarbourlineError.__init__(self, said)
        self.first, self.filled_lots = first, filled_lots


class MayHaveRun(HarbourlineError):
    """The action `first` holds its client id, and may be its first try. Do not sign it anew."""

    def __init__(self, first: str) -> None:
        super().__init__(f"{first} holds that client id, and may be this action's first try")
        self.first = first


class RetryTooOld(MayHaveRun):
    """An earlier try under its client id may have run, and is not known. `first` is empty."""

    def __init__(self) -> None:
        said = "retry_too_old: an earlier try under that client id may have run; see your history"
        HarbourlineError.__init__(self, said)
        self.first = ""


class CancelFailed(HarbourlineError):
    """Some cancels of a batch failed. `failures` has them by order, and `results` has all."""

    def __init__(self, ids: Sequence[str], results: Sequence[object]) -> None:
        paired = zip(ids, results, strict=True)
        self.results = list(results)
        self.failures = {id: each for id, each in paired if isinstance(each, HarbourlineError)}
        id, first = next(iter(self.failures.items()))
        count = sum(isinstance(each, HarbourlineError) for each in results)
        super().__init__(f"{count} of {len(ids)} cancels failed; for {id}: {first}")


def _way_back(id: str, signed: SignedRequest) -> str:
    # Those modules import this one.
    from . import _native, wire

    request = signed.request
    for at, extra in request.extras:
        is_order = at < len(request.actions) and isinstance(request.actions[at][1], wire.Place)
        if (
            isinstance(extra, wire.ClientId)
            and is_order
            and str(_native.action_ids(request)[at]) == id
        ):
            return f"; to take it back, cancel by its client id, {extra.text!r}"
    return ""


class OutcomeUnknown(HarbourlineError):
    """The action may have run, or may yet. Pass `request` to `Client.submit`; do not sign anew.

    An order that has a client id may have run under an earlier try's id. So cancel it by that.
    """

    def __init__(self, id: str, request: SignedRequest, why: str) -> None:
        super().__init__(f"{id} may have run, or may yet: {why}{_way_back(id, request)}")
        self.id, self.request = id, request


class CutOff(OutcomeUnknown):
    """Its brokers or its group are out of reach, or that cannot learn how its fill ended."""


class Conflict(OutcomeUnknown):
    """The group certified an answer that does not fit what was signed."""
