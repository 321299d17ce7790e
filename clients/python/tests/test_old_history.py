"""What it costs to read history after one of its signers has been replaced."""

from contextlib import ExitStack

import pytest
from conftest import Dev, NewTrader
from liar import (
    Liar,
)
from test_members import MARKET, replace_member

import harbourline as hl

FILLS = 20


class TooManyVouchers(Exception):
    """Kept apart from a failed assertion, so that a wrong answer still fails the test."""


@pytest.mark.xfail(strict=True, raises=TooManyVouchers, reason="each old header needs a voucher")
async def test_known_issue_one_handover_costs_a_voucher_for_each_old_header(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    maker, taker = await trader(dev.urls[4:]), await trader(dev.urls[4:])
    offer = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    for _ in range(FILLS):
        await taker.create_order(MARKET, "limit", "buy", "0.01", 1000, time_in_force="IOC")
        # Another's commit comes between, so no fill's header names the one before.
        await taker.create_order(MARKET, "limit", "sell", "0.01", 2000)
    await maker.cancel_order(offer.id)

    async def vouchers_for_the_order() -> int:
        liar.asked.clear()
        async with hl.Reader(dev.network, [liar.url], account=maker.account) as reader:
            assert len((await reader.fetch_order(offer.id)).trades) == FILLS
        return len(liar.calls("Header"))

    assert await vouchers_for_the_order() == 0
    with ExitStack() as peers:
        replace_member(dev, 0, peers)
        vouchers = await vouchers_for_the_order()
    if vouchers > FILLS // 4:
        raise TooManyVouchers(f"{vouchers} for {FILLS} fills")
