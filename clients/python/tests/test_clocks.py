"""This machine's clocks against the groups'. Only the client's view of the time is changed."""

import time

import pytest
from conftest import NewTrader

from harbourline.clock import Instant

MARKET = "BTC/EUR"


def shift(monkeypatch: pytest.MonkeyPatch, monotonic: int, wall: int) -> None:
    def now() -> Instant:
        return Instant(time.monotonic_ns() // 10**6 + monotonic, time.time_ns() // 10**6 + wall)

    monkeypatch.setattr(Instant, "now", staticmethod(now))


SLIPS = {
    "a suspend": (-45_000, 0),
    "a suspend that neither clock saw": (-45_000, -45_000),
    "a short one": (-20_000, -20_000),
    "the group falls 9 minutes behind": (540_000, 540_000),
    "the date is set a year ahead": (0, 365 * 86_400_000),
}


@pytest.mark.parametrize("slip", SLIPS)
@pytest.mark.parametrize("action", ["cancel", "transfer"])
async def test_an_action_runs_once_after(
    trader: NewTrader, monkeypatch: pytest.MonkeyPatch, slip: str, action: str
) -> None:
    client, other = await trader(), await trader()
    order = await client.create_order(MARKET, "limit", "buy", 1, 100)
    shift(monkeypatch, *SLIPS[slip])
    if action == "cancel":
        assert (await client.cancel_order(order.id)).released_lots == 1000
    else:
        await client.transfer("EUR", 1, other.account)
        assert (await other.fetch_balance())["EUR"].total == 100_001
    monkeypatch.undo()
