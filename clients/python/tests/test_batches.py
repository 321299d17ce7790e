"""A batch's cancels wait for none of its orders, while its orders may need what a cancel frees."""

import asyncio
from collections.abc import Sequence
from typing import Any

import pytest
from conftest import Dev

import harbourline as hl
from harbourline import sending, wire

OLD = wire.Id(1, 1, bytes(16))
CANCEL = (1, wire.Cancel(OLD))


def place(tif: wire.TimeInForce, replaces: wire.Id | None = None) -> sending.Item:
    return 1, wire.Place(wire.Limit(0, wire.Side.BUY, 1, 1), tif, None, replaces, None)


TAKER, POST = place(wire.TimeInForce.IOC), place(wire.TimeInForce.POST_ONLY)
EDIT = place(wire.TimeInForce.GTC, OLD)


@pytest.mark.parametrize("orders", [[TAKER] * 1024, [POST] * 2048, [EDIT, CANCEL] * 512])
async def test_a_cancel_waits_for_no_stuck_request_of_its_batch(
    dev: Dev, monkeypatch: pytest.MonkeyPatch, orders: list[sending.Item]
) -> None:
    async def run(_: object, items: Sequence[sending.Item], sequence: int) -> list[Any]:
        if items == [CANCEL]:
            is_sent.set()
        await is_sent.wait()
        return [None] * len(items)

    is_sent = asyncio.Event()
    monkeypatch.setattr(sending.Sender, "_run", run)
    async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as client:
        await asyncio.wait_for(client.batch([*orders, CANCEL]), 20)


@pytest.mark.parametrize("order", [TAKER, POST, EDIT])
async def test_orders_that_are_cut_off_keep_no_cancel_from_being_sent(
    dev: Dev, monkeypatch: pytest.MonkeyPatch, order: sending.Item
) -> None:
    async def run(_: object, items: Sequence[sending.Item], sequence: int) -> list[Any]:
        await asyncio.sleep(0.01 if CANCEL in items else 0)
        return [None if item == CANCEL else hl.CutOff("", unsigned, "") for item in items]

    unsigned = wire.SignedRequest(wire.Request(bytes(32), None, 1, 0, ()), bytes(64))
    monkeypatch.setattr(sending.Sender, "_run", run)
    async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as client:
        outcomes = await client.batch([order] * 2048 + [CANCEL] * 2048)
    assert outcomes[2048:] == [None] * 2048


async def test_orders_do_not_overtake_the_cancels_that_queue_before_them(
    dev: Dev, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run(_: object, items: Sequence[sending.Item], sequence: int) -> list[Any]:
        sent.append(sequence)
        await asyncio.sleep(0.01)
        return [None] * len(items)

    sent = list[int]()
    monkeypatch.setattr(sending.Sender, "_run", run)
    async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as client:
        await client.batch([CANCEL] * 3000 + [POST] * 3000)
    assert sent == sorted(sent)
