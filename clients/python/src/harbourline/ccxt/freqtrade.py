"""What Freqtrade takes for granted of an exchange, beyond CCXT's own rules."""

import sys
from dataclasses import replace
from decimal import ROUND_UP, Context, Decimal
from fractions import Fraction

from ..network import Asset
from ..results import Balance, BrokerFee, Order, Trade

# It gives no client id, and takes an order that has timed out for one that was never placed.
FOLLOW_SECONDS = 86_400


def is_running() -> bool:
    return "freqtrade" in sys.modules


def status(order: Order) -> str:
    """It books what an order traded before it ended on arrival only if that is `expired`.

    Other programs get `canceled`, since CCXT's own test of an order allows no other word.
    """
    is_released = order.reason not in (None, "cancelled_first", "stopped", "replaced")
    has_lapsed = order.status == "canceled" and (
        is_released or order.time_in_force in ("IOC", "FOK")
    )
    return "expired" if has_lapsed and is_running() else order.status


def spendable(balance: Balance, asset: Asset, fee: BrokerFee) -> Balance:
    """It sells up to all that is `free`, and the fee comes on top of that."""
    atoms = Fraction(balance.free) / asset.atom * 10**6 // (10**6 + fee.ppm)
    return replace(balance, free=asset.amount.show(atoms))


def fee_in_base(trade: Trade) -> Decimal | None:
    """It takes a purchase's fee off its position only if that is in the coins bought.

    This is what the fee would have bought, and so what a sale of the rest needs for its own fee.
    """
    if not (trade.side == "buy" and trade.fee and is_running()):
        return None
    up = Context(rounding=ROUND_UP)
    return up.divide(up.multiply(trade.amount, trade.fee), up.add(trade.cost, trade.fee))
