"""What a call can raise. After `OutcomeUnknown`, it is not safe to sign an action anew."""

from collections.abc import Mapping, Sequence
from typing import Any


class HarbourlineError(Exception):
    """The base of every error here. A watch of trades or orders can go on after its `resume`."""

    resume: str | None = None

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


class Unavailable(HarbourlineError):
    """No broker gave a verified answer to a read in time. If an action needed it, none was sent."""


class HistoryEnds(Unavailable):
    """The brokers serve no history from as far back as needed. `kept` has any rows found."""

    kept: Sequence[Any] = ()


class NotKept(HistoryEnds):
    """The brokers say that the history needed is no longer kept.

    A call for the latest rows does not raise it, and gives what is kept.
    """


class HistoryAway(HistoryEnds):
    """Only a member that is away may keep the history needed. Ask again later."""


class MarketReplaced(Unavailable):
    """A stream's market has a successor."""


class Private(Unavailable):
    """The brokers say that the custodians do not let this key read that."""


class Refused(HarbourlineError):
    """A group certified the refusal, or that the offers named are gone. No balance changed."""

    def __init__(self, id: str, reason: str, why: str) -> None:
        super().__init__(f"{id} was refused as {reason}: {why}")
        self.id, self.reason = id, reason


class InsufficientFunds(Refused):
    """The free balance does not cover the action."""


class OrderNotFound(HarbourlineError):
    """The group certified that a cancel found nothing open. The order may have filled."""


class OrderForgotten(HarbourlineError):
    """No order has that id, and the group no longer knows whether it was the id of a retry.

    If it was sent under a client id, the first try may have run: ask `fetch_order_by_client_id`.
    """


class NeverRan(HarbourlineError):
    """The group certified that the action never can run. It is safe to sign a new one."""


class Forgotten(HarbourlineError):
    """Too old for the ledger. The account's history shows that it placed and moved nothing.

    A cancel-all, a switch or a change of keys leaves no answer there, and so may have run.
    So may an earlier try under its client id: keep that id when signing anew.
    """


class _AboutFirst(HarbourlineError):
    def __init__(self, first: str, why: str) -> None:
        super().__init__(why)
        self.first = first


class DuplicateId(_AboutFirst):
    """The action did not run, because the action `first` holds its client id."""


class RanAs(_AboutFirst):
    """A cancel or reduction in a `batch` named a retry, whose order ran as `first`."""


class AlreadyRan(DuplicateId):
    """The same action ran as `first`, and its answer is no longer kept. Do not sign it anew."""

    filled_lots: int | None = None


class MayHaveRun(_AboutFirst):
    """The action `first` may be this one's first try. Do not sign it anew."""


class RetryTooOld(MayHaveRun):
    """An earlier try under its client id may have run, and is not known. `first` is empty."""


class CancelFailed(HarbourlineError):
    """Some cancels of a batch failed. `failures` has them by order, and `results` has all."""

    def __init__(self, ids: Sequence[str], results: Sequence[object]) -> None:
        paired = zip(ids, results, strict=True)
        self.results = list(results)
        self.failures = {id: each for id, each in paired if isinstance(each, HarbourlineError)}
        id, first = next(iter(self.failures.items()))
        count = sum(isinstance(each, HarbourlineError) for each in results)
        super().__init__(f"{count} of {len(ids)} cancels failed; for {id}: {first}")


class OutcomeUnknown(HarbourlineError):
    """The action may have run, or may yet. Pass `id` to `Client.resolve`; do not sign anew.

    An order that has a client id may have run under an earlier try's id. So cancel it by that.
    `request` is for `Client.submit`.
    """

    def __init__(self, id: str, why: str) -> None:
        super().__init__(why)
        self.id = self.request = id


class CutOff(OutcomeUnknown):
    """Its brokers or its group are out of reach, or that cannot learn how its fill ended."""


class Conflict(OutcomeUnknown):
    """The group certified an answer that does not fit what was signed."""


_PLAIN = {
    "bad_request": BadRequest,
    "closed": BadRequest,
    "not_open": OrderNotFound,
    "not_found": OrderNotFound,
    "never_ran": NeverRan,
    "forgotten": Forgotten,
    "private": Private,
    "not_kept": NotKept,
    "history_away": HistoryAway,
    "market_replaced": MarketReplaced,
    "forged": Forged,
    "cannot_tell": CannotTell,
}
_OPEN = {"unreachable": CutOff, "in_doubt": CutOff, "conflict": Conflict}


def from_core(failure: Mapping[str, Any]) -> HarbourlineError:
    error = _kind_of(failure, failure["code"], failure.get("id") or "", failure["message"])
    error.resume = failure.get("resume")
    return error


def _kind_of(failure: Mapping[str, Any], code: str, id: str, why: str) -> HarbourlineError:
    match code, reason := failure.get("reason"):
        case "refused", "unknown_client_id":
            return OrderNotFound(why)
        case "refused", _:
            kind = InsufficientFunds if reason == "insufficient_funds" else Refused
            return kind(id, reason or "zero_amount", why.replace("refused: ", ""))
        case "not_open", "ran_as":
            return RanAs(id, why)
        case "cannot_tell", "retired_signers":
            return RetiredSigners(why)
        case "client_id_used", _:
            return DuplicateId(id, why)
        case "duplicate", _:
            ran = AlreadyRan(id, why)
            ran.filled_lots = failure["filledLots"]
            return ran
        case "pruned", _:
            return MayHaveRun(id, why)
        case "retry_too_old", _:
            return RetryTooOld("", f"retry_too_old: {why}")
    if failure["mightRun"] and code not in ("never_ran", "forgotten"):
        return _OPEN.get(code, OutcomeUnknown)(id, why)
    return _PLAIN.get(code, Unavailable)(why)
