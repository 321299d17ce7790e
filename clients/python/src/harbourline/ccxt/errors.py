"""This package's errors as CCXT's."""

from collections.abc import Iterator
from contextlib import contextmanager

import ccxt

from .. import errors

_REASONS = {
    "insufficient_funds": ccxt.InsufficientFunds,
    "in_doubt": ccxt.InsufficientFunds,
    "bond_needed": ccxt.InsufficientFunds,
    "not_authorised": ccxt.PermissionDenied,
    "grant_ended": ccxt.PermissionDenied,
    "offers_not_granted": ccxt.PermissionDenied,
    "fee_not_granted": ccxt.PermissionDenied,
    "over_daily_limit": ccxt.PermissionDenied,
    "would_take": ccxt.OrderImmediatelyFillable,
    "not_enough_offered": ccxt.OrderNotFillable,
    "contended": ccxt.OrderNotFillable,
    "nothing_to_replace": ccxt.OrderNotFound,
    "group_unreachable": ccxt.ExchangeNotAvailable,
    "fill_aborted": ccxt.ExchangeNotAvailable,
    "overloaded": ccxt.ExchangeNotAvailable,
    "disk_full": ccxt.ExchangeNotAvailable,
    "catching_up": ccxt.ExchangeNotAvailable,
    "rate_limited": ccxt.RateLimitExceeded,
    "superseded": ccxt.OperationRejected,
    "stale_citation": ccxt.OperationRejected,
    "refused_meanwhile": ccxt.OperationRejected,
    "market_halted": ccxt.MarketClosed,
    "market_delisted": ccxt.MarketClosed,
    "unusable_account": ccxt.InvalidAddress,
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
