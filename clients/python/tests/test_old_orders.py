"""A read of an order costs no more for all that its account has done since."""

from dataclasses import replace
from decimal import Decimal as D

from conftest import NewTrader
from liar import Json, Liar, honest, keeping, parts, records

import harbourline as hl

MARKET, PAGE = "BTC/EUR", 64


def cost(liar: Liar) -> tuple[int, int]:
    """The fetches, and the commits that they brought, since this was last asked."""
    fetched = [it["Fetched"]["extracts"] for it in liar.seen if "Fetched" in it]
    liar.seen.clear()
    return len(fetched), sum(len(it or ()) for it in fetched)


async def test_old_orders_are_read_by_their_own_records(trader: NewTrader, liar: Liar) -> None:
    maker, taker, payee = await trader(), await trader(), hl.Key.generate().public
    ids = []
    for price, bought in (1000, "0.3"), (1100, "0.1"), (1200, "0.1"):
        ask = await maker.create_order(MARKET, "limit", "sell", "0.4", price)
        await maker.reduce_order(ask.id, MARKET, "0.3")
        await taker.create_order(MARKET, "limit", "buy", bought, price, time_in_force="IOC")
        if price == 1100:
            await maker.cancel_order(ask.id)
        ids.append(ask.id)
    await taker.create_order(MARKET, "limit", "buy", "0.1", 900)
    sold = await maker.create_order(MARKET, "limit", "sell", "0.2", 900, time_in_force="IOC")
    ids.append(sold.id)

    async def read(client: hl.Client) -> list[hl.Order]:
        """An open order comes with no trades, and with the time of its read."""
        orders = [await client.fetch_order(it) for it in ids]
        trades = tuple([it async for it in client.fetch_order_trades(orders[2])])
        orders[2] = replace(orders[2], as_of=0, trades=trades)
        return orders

    young = await read(maker)
    assert [(it.status, it.filled) for it in young] == [
        ("closed", D("0.3")),
        ("canceled", D("0.1")),
        ("open", D("0.1")),
        ("canceled", D("0.1")),
    ]

    async with hl.Client(maker.network, [liar.url], maker._key) as reader:
        costs = []
        for pages in 1, 3:
            for _ in range(pages * PAGE):
                await maker.transfer("BTC", "0.00001", payee)
            liar.seen.clear()
            assert await read(reader) == young
            costs.append(cost(liar))
        print(costs)
        assert costs[1][1] < costs[0][1] + PAGE

        # Nothing proves that the index leaves none out.
        for hidden in "Filled", "Reduced", "Closed":
            shows = keeping(lambda it, kind=hidden: all(parts(r)[0] != kind for r in records(it)))

            def lie(message: Json, shows: Json = shows) -> Json:
                searches = [it.body["token"] for it in liar.calls("Mentions")]
                is_search = "Fetched" in message and message["Fetched"]["token"] in searches
                return shows(message) if is_search else honest(message)

            liar.lie = lie
            assert await read(reader) == young
