"""CCXT's arguments as this package's. A parameter that is not understood is an error."""

from collections.abc import Mapping
from contextlib import suppress
from decimal import Context, Decimal
from fractions import Fraction
from math import ceil, floor
from typing import Any

import ccxt

from ..network import Scale
from ..results import OrderChanges

Params = Mapping[str, Any] | None
ORDER_PARAMS = ("timeInForce", "postOnly", "clientOrderId", "expiresAt")
# A float holds 15 digits. Any more are the noise of its arithmetic.
_FLOAT_DIGITS = Context(prec=15)


def accept(params: Params, *known: str) -> dict[str, Any]:
    given = {name: value for name, value in (params or {}).items() if value is not None}
    if unknown := given.keys() - set(known):
        raise ccxt.NotSupported(f"harbourline has no parameter {', '.join(sorted(unknown))} here")
    return given


def decimal(value: Any) -> Decimal:
    with suppress(ArithmeticError, TypeError, ValueError):
        number = _FLOAT_DIGITS.create_decimal(value) if isinstance(value, float) else Decimal(value)
        if number.is_finite() and abs(number.adjusted()) < 100:
            return number
    raise ccxt.BadRequest(f"harbourline needs a number, not {value!r:.80}")


def rounded(scale: Scale, value: Any, up: bool = False) -> Decimal:
    """`value` in whole steps. The caller rounds to the trader's safe side."""
    steps = (ceil if up else floor)(Fraction(decimal(value)) / Fraction(scale.step))
    if steps < 1:
        raise ccxt.InvalidOrder(f"harbourline needs at least {scale.step:f}, not {value}")
    return scale.show(steps)


def order_options(params: Mapping[str, Any]) -> OrderChanges:
    options = OrderChanges()
    if "timeInForce" in params:
        options["time_in_force"] = params["timeInForce"].upper()
    if params.get("postOnly"):
        if options.get("time_in_force", "GTC") not in ("GTC", "PO"):
            raise ccxt.InvalidOrder("harbourline cannot make an immediate order post-only")
        options["time_in_force"] = "PO"
    elif "postOnly" in params:
        options.setdefault("time_in_force", "GTC")
    if "clientOrderId" in params:
        options["client_id"] = str(params["clientOrderId"])
    if "expiresAt" in params:
        options["expires_at"] = params["expiresAt"]
    return options
