"""The groups' time leaps. To a client, that is a suspend that it did not notice.

Members ignore a step of their clocks for 30 s (G5), so all cases share one leap.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

import pytest
from conftest import Dev, NewTrader, start_dev
from liar import Liar, lying, silence
from test_pruned import prune_all
from test_refused_retry import bid, lost_bid

import harbourline as hl

MARKET, LEAP_MS = "BTC/EUR", 25 * 60_000
Leap = Callable[[], Awaitable[object]]


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    """Accounts are private, so a read needs a pass with the right date."""
    with start_dev(tmp_path_factory.mktemp("dev") / "network", "--private-accounts") as running:
        yield running


async def until_forgotten(dev: Dev, client: hl.Client, id: str) -> None:
    async with hl.Client(dev.network, dev.urls, client._key) as other:
        while (await other.fetch_fate(id)).state != "forgotten":  # noqa: ASYNC110
            await asyncio.sleep(0.2)


async def an_action_runs_once(
    action: str, dev: Dev, trader: NewTrader, liar: Liar, leap: Leap
) -> None:
    client, other = await trader(), await trader()
    order = await client.create_order(MARKET, "limit", "buy", 1, 100)
    await client.fetch_balance()
    await leap()
    if action == "cancel":
        assert (await client.cancel_order(order.id)).released_lots == 1000
    elif action == "transfer":
        await client.transfer("EUR", 1, other.account)
    paid = action == "transfer"
    totals = [(await it.fetch_balance(["EUR"]))["EUR"].total for it in (client, other)]
    assert totals == [100_000 - paid, 100_000 + paid]


async def a_forgotten_payment_is_found_though_what_came_before_it_is_pruned(
    dev: Dev, trader: NewTrader, liar: Liar, leap: Leap
) -> None:
    payer, payee = await trader([liar.url]), await trader()
    await prune_all(liar, payer)
    paid = await payer.transfer("EUR", 5, payee.account)
    await leap()
    await until_forgotten(dev, payer, paid)
    async with hl.Client(dev.network, [liar.url], payer._key) as restarted:
        assert await restarted.resolve(paid) == paid
    assert (await payee.fetch_balance(["EUR"]))["EUR"].total == 100_005


async def a_forgotten_cancel_all_is_not_said_to_have_done_nothing(
    dev: Dev, trader: NewTrader, liar: Liar, leap: Leap
) -> None:
    client = await trader([liar.url])
    await client.cancel_all_orders(MARKET)
    id = "{group}-{admit_by}-{tag}".format(**liar.calls("request")[0].ids[0])
    await leap()
    await until_forgotten(dev, client, id)
    async with hl.Client(dev.network, dev.urls, client._key) as restarted:
        with pytest.raises(hl.Forgotten, match=r"a cancel-all.* may have run"):
            await restarted.resolve(id, account=client.account)


async def a_retry_with_no_outcome_finds_the_first_try_once_it_is_forgotten(
    dev: Dev, trader: NewTrader, liar: Liar, leap: Leap
) -> None:
    client = await trader([liar.url])
    first = await bid(client, 10)
    retry, _ = await lost_bid(client, liar, 10)
    liar.instead = dict.fromkeys(("request", "Fate"), silence)
    await leap()
    await until_forgotten(dev, client, retry)
    liar.heal()
    assert (await client.fetch_order(retry)).id == first.id


async def a_first_try_that_ran_is_the_answer_though_its_retry_came_too_late(
    price: int, dev: Dev, trader: NewTrader, liar: Liar, leap: Leap
) -> None:
    buyer = await trader([liar.url], timeout=300)
    first, request = await lost_bid(buyer, liar, 10)
    held = liar.hold_requests()
    retry = asyncio.gather(bid(buyer, price), return_exceptions=True)
    while all(it.ids == request.ids for it in held):  # noqa: ASYNC110
        await asyncio.sleep(0.01)
    await liar.deliver(request)
    await leap()
    liar.heal()
    (result,) = await retry
    assert [it.id for it in await buyer.fetch_open_orders(MARKET)] == [first]
    if price == 10:
        assert (type(result), result.id) == (hl.Order, first)
    else:
        assert (type(result), result.first) == (hl.DuplicateId, first)


CASES = [
    *(partial(an_action_runs_once, it) for it in ("transfer", "cancel", "read")),
    a_forgotten_payment_is_found_though_what_came_before_it_is_pruned,
    a_forgotten_cancel_all_is_not_said_to_have_done_nothing,
    a_retry_with_no_outcome_finds_the_first_try_once_it_is_forgotten,
    *(
        partial(a_first_try_that_ran_is_the_answer_though_its_retry_came_too_late, it)
        for it in (10, 20)
    ),
]


async def test_after_a_leap(dev: Dev, trader: NewTrader) -> None:
    async def now() -> int:
        async with hl.Client(dev.network, dev.urls, hl.Key.generate()) as new:
            return min(it.timestamp for it in (await new.fetch_balance()).values())

    async def leap() -> None:
        await everyone.wait()
        await everyone.wait()

    async def run(case: Callable[..., Awaitable[None]]) -> None:
        async with lying(dev.urls[5]) as liar:
            await case(dev, trader, liar, leap)

    everyone = asyncio.Barrier(len(CASES) + 1)
    async with asyncio.timeout(300), asyncio.TaskGroup() as cases:
        for case in CASES:
            cases.create_task(run(case))
        await everyone.wait()
        before = await now()
        for peer in range(12):
            dev.inject(peer, {"clock_offset": {"ms": LEAP_MS}})
        while await now() < before + LEAP_MS:  # noqa: ASYNC110
            await asyncio.sleep(0.2)
        await everyone.wait()
