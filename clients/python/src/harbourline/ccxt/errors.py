"""This package's errors as CCXT's."""

from collections.abc import Iterator
from contextlib import contextmanager

import ccxt

from .. import errors
from ..wire import Reason

_REASONS = {
    Reason.INSUFFICIENT_FUNDS: ccxt.InsufficientFunds,
    Reason.IN_DOUBT: ccxt.InsufficientFunds,
    Reason.BOND_NEEDED: ccxt.InsufficientFunds,
    Reason.NOT_AUTHORISED: ccxt.PermissionDenied,
    Reason.GRANT_ENDED: ccxt.PermissionDenied,
    Reason.OFFERS_NOT_GRANTED: ccxt.PermissionDenied,
    Reason.FEE_NOT_GRANTED: ccxt.PermissionDenied,
    Reason.OVER_DAILY_LIMIT: ccxt.PermissionDenied,
    Reason.WOULD_TAKE: ccxt.OrderImmediatelyFillable,
    Reason.NOT_ENOUGH_OFFERED: ccxt.OrderNotFillable,
    Reason.CONTENDED: ccxt.OrderNotFillable,
    Reason.NOTHING_TO_REPLACE: ccxt.OrderNotFound,
    Reason.GROUP_UNREACHABLE: ccxt.ExchangeNotAvailable,
    Reason.FILL_ABORTED: ccxt.ExchangeNotAvailable,
    Reason.OVERLOADED: ccxt.ExchangeNotAvailable,
    Reason.DISK_FULL: ccxt.ExchangeNotAvailable,
    Reason.CATCHING_UP: ccxt.ExchangeNotAvailable,
    Reason.RATE_LIMITED: ccxt.RateLimitExceeded,
    Reason.SUPERSEDED: ccxt.OperationRejected,
    Reason.STALE_CITATION: ccxt.OperationRejected,
    Reason.REFUSED_MEANWHILE: ccxt.OperationRejected,
    Reason.MARKET_HALTED: ccxt.MarketClosed,
    Reason.MARKET_DELISTED: ccxt.MarketClosed,
    Reason.UNUSABLE_ACCOUNT: ccxt.InvalidAddress,
}
# A CCXT program takes `RequestTimeout` to mean that an order may have been placed.
_KINDS = {
    errors.OutcomeUnknown: ccxt.RequestTimeout,
    errors.MayHaveRun: ccxt.RequestTimeout,
    errors.BadRequest: ccxt.BadRequest,
    errors.OrderNotFound: ccxt.OrderNotFound,
    errors.OrderForgotten: ccxt.ExchangeError,
    errors.DuplicateId: ccxt.DuplicateOrderId,
    errors.Private: ccxt.PermissionDenied,
    errors.NotKept: ccxt.ExchangeError,
}


def _certainty(error: errors.HarbourlineError) -> tuple[bool, bool]:
    return not isinstance(error, errors.OutcomeUnknown), isinstance(error, errors.OrderNotFound)


def translated(error: errors.HarbourlineError) -> Exception:
    kind = next((kind for ours, kind in _KINDS.items() if isinstance(error, ours)), None)
    if isinstance(error, errors.Refused):
        kind = _REASONS.get(error.reason, ccxt.InvalidOrder)
    if isinstance(error, errors.CancelFailed):
        kind = type(translated(min(error.failures.values(), key=_certainty)))
    theirs: Exception = (kind or ccxt.ExchangeNotAvailable)(f"harbourline {error}")
    return theirs


@contextmanager
def translating() -> Iterator[None]:
    try:
        yield
    except errors.HarbourlineError as error:
        raise translated(error) from error
