"""CCXT's arguments as this package's. A parameter that is not understood is an error."""

from collections.abc import Mapping
from decimal import Decimal
from fractions import Fraction
from typing import Any

import ccxt

from ..network import Scale
from ..results import OrderChanges

Params = Mapping[str, Any] | None
ORDER_PARAMS = ("timeInForce", "postOnly", "clientOrderId", "expiresAt", "firstTried")
# Past its 15th digit a float that was worked out is noise.
_NOISE_IS_ONE_IN = 2 * 10**14


class BelowOneStep(ccxt.InvalidOrder):  # type: ignore[misc]
    """Nothing was sent. The market may have a successor with finer steps."""


def accept(params: Params, *known: str) -> dict[str, Any]:
    given = {name: value for name, value in params.items() if value is not None} if params else {}
    if unknown := given.keys() - known:
        raise ccxt.NotSupported(f"harbourline has no parameter {', '.join(sorted(unknown))} here")
    return given


def decimal(value: Any) -> Decimal:
    """A float is the shortest number that gives it, which is how it was written."""
    try:
        number = Decimal(float.__repr__(value) if isinstance(value, float) else value)
        if number.is_finite() and abs(number.adjusted()) < 100 and not isinstance(value, bool):
            return number
    except (ArithmeticError, TypeError, ValueError):
        pass
    raise ccxt.BadRequest(f"harbourline needs a number, not {value!r:.80}")


def _steps_meant(scale: Scale, value: Any) -> tuple[int, int]:
    # A test for `Fraction` that fails is slow.
    is_fraction = not isinstance(value, (float, int, str, Decimal)) and isinstance(value, Fraction)
    above, below = scale.steps_in(value if is_fraction else decimal(value))
    if above % below == 0:
        return above, below
    nearest = (2 * above + below) // (2 * below)
    is_near = abs(above - nearest * below) * _NOISE_IS_ONE_IN <= abs(above)
    is_shown = (
        isinstance(value, Decimal | str) and is_near and scale.show(nearest) == decimal(value)
    )
    return (nearest, 1) if is_shown or (is_near and isinstance(value, float)) else (above, below)


def meant(scale: Scale, value: Any) -> Fraction:
    """`value`, or the nearest step if only the noise of a float's arithmetic parts them."""
    return Fraction(*_steps_meant(scale, value)) / Fraction(*scale.steps_in(Fraction(1)))


def rounded(scale: Scale, value: Any, up: bool = False) -> Decimal:
    """`value` in whole steps. The caller rounds to the trader's safe side."""
    above, below = _steps_meant(scale, value)
    steps = -(-above // below) if up else above // below
    if steps < 1:
        raise BelowOneStep(f"harbourline needs at least {scale.step:f}, not {value}")
    return scale.show(steps)


def order_options(params: Mapping[str, Any]) -> OrderChanges:
    options: OrderChanges = {}
    if "timeInForce" in params:
        options["time_in_force"] = str(params["timeInForce"]).upper()  # type: ignore[typeddict-item]
    if params.get("postOnly", False) not in (True, False):
        raise ccxt.BadRequest("harbourline needs True or False as postOnly")
    if params.get("postOnly"):
        if options.get("time_in_force", "GTC") not in ("GTC", "PO"):
            raise ccxt.InvalidOrder("harbourline cannot make an immediate order post-only")
        options["time_in_force"] = "PO"
    elif "postOnly" in params and options.setdefault("time_in_force", "GTC") == "PO":
        raise ccxt.InvalidOrder("harbourline cannot honour both timeInForce PO and postOnly False")
    if "clientOrderId" in params:
        options["client_id"] = str(params["clientOrderId"])
    if "expiresAt" in params:
        options["expires_at"] = params["expiresAt"]
    if "firstTried" in params:
        options["first_tried"] = params["firstTried"]
    return options
