"""CCXT's arguments as this package's. A parameter that is not understood is an error."""

from collections.abc import Mapping
from contextlib import suppress
from decimal import Decimal
from fractions import Fraction
from math import ceil, floor
from typing import Any

import ccxt

from ..network import Scale
from ..results import OrderChanges

Params = Mapping[str, Any] | None
ORDER_PARAMS = ("timeInForce", "postOnly", "clientOrderId", "expiresAt", "firstTried")
# Past its 15th digit a float that was worked out is noise.
_FLOAT_NOISE = Fraction(5, 10**15)


def accept(params: Params, *known: str) -> dict[str, Any]:
    given = {name: value for name, value in (params or {}).items() if value is not None}
    if unknown := given.keys() - set(known):
        raise ccxt.NotSupported(f"harbourline has no parameter {', '.join(sorted(unknown))} here")
    return given


def decimal(value: Any) -> Decimal:
    """A float is the shortest number that gives it, which is how it was written."""
    with suppress(ArithmeticError, TypeError, ValueError):
        number = Decimal(float.__repr__(value) if isinstance(value, float) else value)
        if number.is_finite() and abs(number.adjusted()) < 100 and not isinstance(value, bool):
            return number
    raise ccxt.BadRequest(f"harbourline needs a number, not {value!r:.80}")


def meant(scale: Scale, value: Any) -> Fraction:
    """`value`, or the nearest step if only the noise of a float's arithmetic parts them."""
    number = value if isinstance(value, Fraction) else Fraction(decimal(value))
    nearest = round(number / Fraction(scale.step)) * Fraction(scale.step)
    is_noise = isinstance(value, float) and abs(number - nearest) <= abs(number) * _FLOAT_NOISE
    return nearest if is_noise else number


def rounded(scale: Scale, value: Any, up: bool = False) -> Decimal:
    """`value` in whole steps. The caller rounds to the trader's safe side."""
    steps = (ceil if up else floor)(meant(scale, value) / Fraction(scale.step))
    if steps < 1:
        raise ccxt.InvalidOrder(f"harbourline needs at least {scale.step:f}, not {value}")
    return scale.show(steps)


def order_options(params: Mapping[str, Any]) -> OrderChanges:
    options = OrderChanges()
    if "timeInForce" in params:
        options["time_in_force"] = str(params["timeInForce"]).upper()  # type: ignore[typeddict-item]
    if params.get("postOnly", False) not in (True, False):
        raise ccxt.BadRequest("harbourline needs True or False as postOnly")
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
    if "firstTried" in params:
        options["first_tried"] = params["firstTried"]
    return options
