"""What a client does not know, it never calls safe to sign anew."""

import asyncio
from decimal import Decimal
from functools import partial
from typing import Any

import pytest
from conftest import Dev, NewTrader
from liar import Liar, silence

import harbourline as hl

MARKET = "BTC/EUR"


async def test_a_miss_in_one_accounts_history_says_nothing_of_anothers_action(
    trader: NewTrader,
) -> None:
    payer, stranger = await trader(), await trader()
    paid = await payer.transfer("EUR", 1, hl.Key.generate().public)
    lost = paid[:-32] + "0" * 32
    async with asyncio.timeout(120):
        while (await payer.fetch_fate(paid)).state != "forgotten":  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    assert await payer.resolve(paid) == paid
    # Accounts are public here, so a search finds it.
    assert await stranger.resolve(paid) == paid
    with pytest.raises(hl.OutcomeUnknown, match="`account`"):
        await stranger.resolve(lost)
    with pytest.raises(hl.Forgotten):
        await stranger.resolve(lost, account=payer.account)


async def test_a_retry_that_is_not_sent_does_not_advise_signing_anew(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], timeout=2)
    maker = await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 10)
    await client.fetch_balance()
    liar.hold_requests()
    buy = partial(client.create_order, MARKET, "market", "buy", 1, client_id="buy")
    with pytest.raises(hl.OutcomeUnknown) as first:
        await buy()
    liar.instead["Book"] = silence
    with pytest.raises(hl.OutcomeUnknown, match="may have run") as retry:
        await buy()
    assert retry.value.id == first.value.id
    assert "try again" not in str(retry.value)


@pytest.mark.parametrize("differs", ["cost", "fee", "time_in_force"])
async def test_an_unsent_order_with_other_terms_does_not_get_an_earlier_ones_id(
    trader: NewTrader, liar: Liar, differs: str
) -> None:
    client, maker = await trader([liar.url], timeout=2), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 10)
    await client.fetch_balance()
    liar.hold_requests()
    buy = partial(client.create_order, MARKET, "market", "buy", client_id="buy", cost=5)
    with pytest.raises(hl.OutcomeUnknown) as first:
        await buy()
    liar.instead["Book"] = silence
    other: dict[str, Any] = {
        "cost": 9,
        "fee": hl.BrokerFee(maker.account, 9),
        "time_in_force": "FOK",
    }
    with pytest.raises(hl.Unavailable):
        await buy(**{differs: other[differs]})
    with pytest.raises(hl.OutcomeUnknown) as retry:
        await buy()
    assert retry.value.id == first.value.id


async def test_a_reduction_is_not_called_a_cancel_while_reads_are_slow(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    maker = await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 90_000, client_id="ask")
    liar.instead["Fate"] = silence
    async with hl.Client(dev.network, [liar.url], maker._key) as restarted:
        assert isinstance(
            await restarted.reduce_order_by_client_id("ask", MARKET, "0.4"), hl.Reduction
        )


async def lose_a_transfer(
    client: hl.Client, liar: Liar, payee: str, name: str | None = "pay"
) -> str:
    """Gives its id once it can no longer run."""
    await client.fetch_balance()
    liar.hold_requests()
    with pytest.raises(hl.OutcomeUnknown) as lost:
        await client.transfer("EUR", 1, payee, client_id=name)
    async with asyncio.timeout(120):
        while (await client.fetch_fate(lost.value.id)).state == "not_yet":  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    liar.heal()
    return lost.value.id


async def test_another_program_is_not_told_that_a_lost_repeat_never_ran(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    client, payee = await trader([liar.url], timeout=3), hl.Key.generate().public
    async with hl.Client(dev.network, dev.urls, client._key) as other:
        await other.transfer("EUR", 1, payee, client_id="pay")
        with pytest.raises(hl.RetryTooOld, match="repeat it under that id"):
            await other.resolve(await lose_a_transfer(client, liar, payee))
        with pytest.raises(hl.NeverRan):
            await other.resolve(await lose_a_transfer(client, liar, payee, None))


@pytest.mark.parametrize("is_repeat", [True, False])
async def test_resolve_asks_who_has_the_client_id_of_a_lost_try(
    dev: Dev, trader: NewTrader, liar: Liar, is_repeat: bool
) -> None:
    client, payee = await trader([liar.url], timeout=3), hl.Key.generate().public
    async with hl.Client(dev.network, dev.urls, client._key) as other:
        paid = await other.transfer("EUR", 1, payee, client_id="pay" if is_repeat else "other")
    lost = await lose_a_transfer(client, liar, payee)
    if is_repeat:
        assert await client.resolve(lost) == paid
    else:
        with pytest.raises(hl.NeverRan):
            await client.resolve(lost)


async def test_a_sales_repeat_is_the_same_action_whatever_is_left(
    trader: NewTrader, liar: Liar
) -> None:
    client, firm = await trader([liar.url], timeout=3), hl.Key.generate().public
    await client.transfer(
        "BTC", (await client.fetch_balance())["BTC"].free - Decimal("0.2002"), firm
    )
    sale = partial(client.create_order, MARKET, "limit", "sell", "0.1", 90_000, client_id="sale")
    first = await sale(fee=hl.BrokerFee(firm, 2000))
    liar.lose_answers()
    with pytest.raises(hl.OutcomeUnknown) as lost:
        await sale(fee=hl.BrokerFee(firm, 2000))
    liar.heal()
    repeat = await client.resolve(lost.value.id)
    assert isinstance(repeat, hl.Order)
    assert repeat.id == first.id
