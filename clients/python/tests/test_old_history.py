"""What it costs to read history after one of its signers has been replaced."""

from contextlib import ExitStack
from dataclasses import replace
from types import SimpleNamespace
from typing import Any

import pytest
from aiohttp import web
from conftest import Dev, NewTrader
from liar import Liar
from test_members import MARKET, replace_member

import harbourline as hl
from harbourline.network import Domain
from harbourline.vouching import Vouching
from harbourline.wire import Header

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
    asked: list[str] = []

    async def counted(request: web.Request) -> web.Response:
        asked.append(request.query_string)
        return await liar.relay(request)

    async def vouchers_for_the_order() -> int:
        asked.clear()
        async with hl.Reader(dev.network, [liar.url], account=maker.account) as reader:
            assert len((await reader.fetch_order(offer.id)).trades) == FILLS
        return len(asked)

    liar.instead["/header"] = counted
    assert await vouchers_for_the_order() == 0
    with ExitStack() as peers:
        replace_member(dev, 0, peers)
        vouchers = await vouchers_for_the_order()
    if vouchers > FILLS // 4:
        raise TooManyVouchers(f"{vouchers} for {FILLS} fills")


async def test_a_header_that_a_vouched_one_names_needs_no_voucher(dev: Dev) -> None:
    def digest(header: Header) -> bytes:
        return dev.network.digest(Domain.HEADER, header)

    async def ask(header: Header) -> bytes:
        asked.append(header.height)
        return digest(true[header.height])

    true, asked = [Header(0, 0, 0, 1, 1, bytes(32), bytes(32))], list[int]()
    for height in range(1, 8):
        true.append(replace(true[0], height=height, previous=digest(true[-1])))
    all_retired: Any = SimpleNamespace(retired=set)
    shown: Any = true[:3] + true[4:]
    await Vouching(dev.network, all_retired, ask).check(shown)
    assert sorted(asked) == [2, 7]
    for height in (0, 3, 7):
        shown = [replace(it, time=2) if it.height == height else it for it in true]
        with pytest.raises(hl.Forged):
            await Vouching(dev.network, all_retired, ask).check(shown)
