"""What CCXT's calls say of an order or a trade is true, and the same in every call."""

import asyncio
from contextlib import aclosing
from decimal import Decimal as D
from typing import Any

import ccxt
import pytest
from conftest import Dev, NewTrader, ccxt_config, until
from liar import (
    Call,
    Json,
    Liar,
    header,
    keeping,
    records,
)

import harbourline as hl
import harbourline.ccxt.pro
from harbourline.ccxt.structures import Structures

MARKET = "BTC/EUR"


def sizes(order: Json) -> list[float]:
    return [order[name] for name in ("amount", "filled", "remaining")]


async def test_a_size_that_is_read_can_be_written_back(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    order = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await taker.create_market_buy_order(MARKET, 0.1)

    async def answered() -> Json:
        return order

    async def listed(call: Any) -> Json:
        return (await call(MARKET))[-1]

    reads = (
        *(lambda: maker.fetch_order(order["id"]), answered),
        *(lambda: listed(maker.fetch_open_orders), lambda: listed(maker.fetch_orders)),
    )
    for price, read in zip((1010, 1020, 1030, 1040), reads, strict=True):
        seen = await read()
        assert sizes(seen) == [1, 0.1, 0.9]
        order = await maker.edit_order(seen["id"], MARKET, "limit", "sell", seen["amount"], price)
        assert (await maker.fetch_order_book(MARKET))["asks"] == [[price, 0.9]]
    params = {"timeInForce": "IOC"}
    ioc = await maker.edit_order(order["id"], MARKET, "limit", "sell", 1, 1050, params)
    assert sizes(ioc) == sizes(await maker.fetch_order(ioc["id"])) == [1, 0.1, 0.9]


async def test_a_cancel_has_its_own_markets_sizes(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    config = {"secret": maker.secret, "options": maker.options}
    async with harbourline.ccxt.pro.harbourline(config) as restarted:
        for canceller in (maker, restarted):
            order = await maker.create_order(MARKET, "limit", "sell", 0.5, 1000)
            await taker.create_market_buy_order(MARKET, 0.1)
            order = await maker.edit_order(order["id"], MARKET, "limit", "sell", None, 1010)
            done = await canceller.cancel_order(order["id"], "GOLD/EUR")
            assert (done["symbol"], done["status"]) == (MARKET, "canceled")
            assert sizes(done) == sizes(await maker.fetch_order(done["id"])) == [0.5, 0.1, 0.4]
        offers = [await maker.create_order(s, "limit", "sell", 0.3, 9000) for s in maker.symbols]
        done = await restarted.cancel_orders([offer["id"] for offer in offers], MARKET)
        assert [(it["symbol"], it["remaining"]) for it in done] == [(s, 0.3) for s in maker.symbols]


async def test_a_cancel_has_its_sizes_though_a_watch_hears_of_it_first(
    exchange: Any, liar: Liar
) -> None:
    async def cancel_elsewhere(call: Call) -> None:
        """The session then hears of the end only from its stream."""
        await liar.deliver(call)
        await asyncio.shield(watching)
        await call.relay()

    maker = await exchange(brokers=[liar.url])
    order = await maker.create_order(MARKET, "limit", "sell", 0.5, 1000)
    watching = asyncio.ensure_future(
        until(maker.watch_orders, lambda told: any(it["status"] == "canceled" for it in told))
    )
    await maker.fetch_balance()
    liar.instead["request"] = cancel_elsewhere
    done = await maker.cancel_order(order["id"])
    assert (done["symbol"], sizes(done)) == (MARKET, [0.5, 0, 0.5])


async def test_a_watch_since_some_time_shows_the_end_of_an_older_order(exchange: Any) -> None:
    maker = await exchange()
    order = await maker.create_order(MARKET, "limit", "sell", 0.5, 1000)
    watching = asyncio.ensure_future(maker.watch_orders(MARKET, order["lastUpdateTimestamp"] + 1))
    await maker.fetch_balance()
    await maker.cancel_order(order["id"])
    assert [it["status"] for it in await asyncio.wait_for(watching, 30)] == ["canceled"]


async def test_an_orders_cost_is_what_its_trades_cost(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    await maker.create_order(MARKET, "limit", "sell", 0.001, 60_000)
    await maker.create_order(MARKET, "limit", "sell", 0.002, 60_010)
    taker.number = D
    order = await taker.create_market_buy_order(MARKET, 0.003)
    for view in (order, await taker.fetch_order(order["id"])):
        assert view["cost"] == D(view["info"]["cost"]) == D("180.02")


async def test_a_market_order_that_is_retried_gets_its_first_answer(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    with pytest.raises(ccxt.OrderNotFillable):
        await taker.create_market_buy_order(MARKET, 0.1, {"clientOrderId": "m"})
    await maker.create_order(MARKET, "limit", "sell", 0.1, 1000)
    first = await taker.create_market_buy_order(MARKET, 0.1, {"clientOrderId": "m"})
    emptied = await taker.create_market_buy_order(MARKET, 0.1, {"clientOrderId": "m"})
    await maker.create_order(MARKET, "limit", "sell", 0.1, 2000)
    moved = await taker.create_market_buy_order(MARKET, 0.1, {"clientOrderId": "m"})
    facts = ("id", "type", "status", "filled", "cost", "timestamp", "clientOrderId")
    assert [first[name] for name in facts[1:5]] == ["market", "closed", 0.1, 100]
    for retry in (emptied, moved):
        assert [retry[name] for name in facts] == [first[name] for name in facts]
    with pytest.raises(ccxt.DuplicateOrderId):
        await taker.create_market_buy_order(MARKET, 0.05, {"clientOrderId": "m"})
    assert (await taker.fetch_balance())["BTC"]["total"] == 2.1


async def test_an_order_and_a_trade_each_have_one_time(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    for side, price in (("sell", 1010), ("buy", 990)):
        await maker.create_order(MARKET, "limit", side, 1, price)
    since = (await taker.fetch_balance())["timestamp"]
    live = asyncio.ensure_future(until(lambda: taker.watch_trades(MARKET, since), lambda t: t[9:]))
    await asyncio.sleep(0)
    sides = (("buy", 1010), ("sell", 990)) * 5
    orders = [await taker.create_order(MARKET, "limit", s, 0.01, p) for s, p in sides]

    def times(rows: list[Json]) -> dict[str, int]:
        return {row["id"]: row["timestamp"] for row in rows}

    trades, past = times([t for o in orders for t in o["trades"]]), await taker.fetch_orders(MARKET)
    assert None not in trades.values()
    assert times(past) == times(orders)
    assert times([trade for order in past for trade in order["trades"]]) == trades
    assert times(await live) == trades
    for call in (taker.fetch_my_trades, maker.fetch_my_trades, taker.fetch_trades):
        assert times(await call(MARKET, since)) == trades
    for order in orders:
        (trade,) = order["trades"]
        assert (await taker.fetch_closed_orders(MARKET, order["timestamp"], 1))[0]["id"] == order[
            "id"
        ]
        assert (await taker.fetch_trades(MARKET, trade["timestamp"], 1))[0]["id"] == trade["id"]
    seconds = [time - time % 1000 for time in trades.values()]
    candles = await taker.fetch_ohlcv(MARKET, "1s", min(seconds))
    everyones = await taker.fetch_trades(MARKET, min(seconds))
    for start, *_, volume in candles:
        within = [t["amount"] for t in everyones if 0 <= t["timestamp"] - start < 1000]
        assert volume == pytest.approx(sum(within))
    assert {candle[0] for candle in candles} == set(seconds)


async def test_pages_of_orders_lose_none(exchange: Any) -> None:
    venue, placed = await exchange(), list[Json]()
    for side, price in (("sell", 9000), ("buy", 10), ("sell", 9010)):
        order = {"symbol": MARKET, "type": "limit", "side": side, "amount": 0.001, "price": price}
        placed += await venue.create_orders([order] * 50)
    for call in (venue.fetch_orders, venue.fetch_open_orders):
        paged, since = list[Json](), 0
        while page := await call(MARKET, since, 33):
            paged, since = paged + page, page[-1]["timestamp"] + 1
        assert sorted(order["id"] for order in paged) == sorted(order["id"] for order in placed)
        assert [order["price"] for order in await call(MARKET, None, 2)] == [9010, 9010]


async def test_a_sweep_is_an_order_in_each_of_its_markets(dev: Dev, trader: NewTrader) -> None:
    maker, sweeper = await trader(), await trader()
    await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    await maker.create_order("GOLD/EUR", "limit", "buy", 1, 2000)
    legs = [hl.Leg(MARKET, "buy", "0.1", 1000)] * 2 + [hl.Leg("GOLD/EUR", "sell", 1, 2000)]
    async with harbourline.ccxt.pro.harbourline(ccxt_config(dev, sweeper)) as venue:
        await venue.fetch_balance()

        def closed(orders: list[Json]) -> dict[str, Json]:
            return {order["symbol"]: order for order in orders if order["status"] == "closed"}

        watching = asyncio.ensure_future(until(venue.watch_orders, lambda o: len(closed(o)) == 2))
        await asyncio.sleep(0)
        swept = await sweeper.sweep(legs, client_id="s")
        assert len(swept) == 3
        watched = await watching
        ends = [o["status"] for o in watched if o["id"] == swept.id and o["status"] != "open"]
        assert ends == ["closed"] * 2
        for symbol, side, amount in ((MARKET, "buy", 0.2), ("GOLD/EUR", "sell", 1)):
            fetched = await venue.fetch_order(swept.id, symbol)
            listed = (await venue.fetch_orders(symbol))[-1]
            for order in (fetched, listed, closed(watched)[symbol]):
                assert (order["id"], order["symbol"], order["side"]) == (swept.id, symbol, side)
                assert (order["status"], sizes(order)) == ("closed", [amount, amount, 0])
                assert (order["clientOrderId"], order["timeInForce"]) == ("s", "FOK")
        assert (await venue.fetch_order(swept.id))["info"]["sweep"] == [MARKET, "GOLD/EUR"]


async def test_a_watch_starts_when_it_is_called(liar: Liar, exchange: Any) -> None:
    maker, taker, filled = await exchange(brokers=[liar.url]), await exchange(), asyncio.Event()
    offer = await maker.create_order(MARKET, "limit", "sell", 0.1, 1000)

    async def late(call: Call) -> None:
        await filled.wait()
        await call.relay()

    liar.instead |= dict.fromkeys(("Balances", "Holdings", "Book", "Subscribe"), late)
    watches = (maker.watch_my_trades, maker.watch_trades, maker.watch_orders)
    waiting = [asyncio.ensure_future(watch(MARKET)) for watch in watches]
    (trade,) = (await taker.create_market_buy_order(MARKET, 0.1))["trades"]
    filled.set()
    mine, public, orders = await asyncio.wait_for(asyncio.gather(*waiting), 60)
    assert [each["id"] for each in mine + public] == [trade["id"]] * 2
    assert [(order["id"], order["status"]) for order in orders] == [(offer["id"], "closed")]


async def test_a_late_half_makes_no_cross(trader: NewTrader, liar: Liar) -> None:
    maker, viewer = await trader(), await trader([liar.url])
    ask = await maker.create_order(MARKET, "limit", "sell", 1, 1000)
    async with asyncio.timeout(60), aclosing(viewer.watch_order_book(MARKET)) as books:
        assert (await anext(books)).asks == [(1000, 1)]
        base = viewer.network.asset("BTC").group

        def is_no_ask(extract: Json) -> bool:
            return header(extract)["group"] != base or not any(
                "Depth" in it for it in records(extract)
            )

        liar.lie = lambda it: keeping(is_no_ask)(it) if "Extracts" in it else it
        await maker.edit_order(ask.id, MARKET, "limit", "sell", price=1200)
        await maker.create_order(MARKET, "limit", "buy", 1, 1100)
        book = await anext(books)
        assert (book.bids, book.asks, book.consistent) == ([(1100, 1)], [(1200, 1)], True)


async def test_a_float_is_the_number_that_was_written(dev: Dev, trader: NewTrader) -> None:
    payee, settings = await trader(), ccxt_config(dev, await trader())
    settings["secret"] = dev.key("carol").read_text()
    async with harbourline.ccxt.pro.harbourline(settings) as bank:
        for amount in (0.7 + 0.1, 0.1 + 0.2, 1.00000001):
            await bank.transfer("BTC", amount, "spot", payee.account)
        with pytest.raises(ccxt.BadRequest):
            await bank.transfer("BTC", 1.000000015, "spot", payee.account)
    assert (await payee.fetch_balance())["BTC"].total == D("4.10000001")


async def test_a_market_order_may_say_that_it_is_not_post_only(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    await maker.create_order(MARKET, "limit", "sell", 0.1, 1000)
    with pytest.raises(ccxt.InvalidOrder):
        await taker.create_market_buy_order(MARKET, 0.1, {"postOnly": True})
    order = await taker.create_market_buy_order(MARKET, 0.1, {"postOnly": False})
    assert (order["status"], order["timeInForce"]) == ("closed", "IOC")


def test_a_cancel_that_released_nothing_found_its_order_filled() -> None:
    show = Structures(ccxt.Exchange())
    ends = (show.cancellation(hl.Cancellation("id", 5, left, 1), None) for left in (0, 1))
    assert [end["status"] for end in ends] == ["closed", "canceled"]


async def test_a_cost_is_cut_to_what_can_be_paid_and_not_to_a_tick(exchange: Any) -> None:
    assert (await exchange()).cost_to_precision(MARKET, 1234.567) == "1234.56"


@pytest.mark.parametrize("bad", [None, "", "1-17-oops", f"99-17-{'0' * 32}", 7, {}])
async def test_a_bad_id_stops_no_other_cancel(exchange: Any, bad: object) -> None:
    maker = await exchange()
    order = await maker.create_order(MARKET, "limit", "sell", 0.1, 9000)
    await maker.create_order(MARKET, "limit", "sell", 0.1, 9000, {"clientOrderId": "c"})
    with pytest.raises(ccxt.BadRequest, match="2 of 4"):
        await maker.cancel_orders([bad, order["id"]], MARKET, {"clientOrderIds": [None, "c"]})
    assert await maker.fetch_open_orders(MARKET) == []


async def test_a_cancel_needs_ids_of_one_kind(exchange: Any) -> None:
    maker = await exchange()
    order = await maker.create_order(MARKET, "limit", "sell", 0.1, 9000, {"clientOrderId": "c"})
    with pytest.raises(ccxt.ArgumentsRequired):
        await maker.cancel_order(None, MARKET)
    (done,) = await maker.cancel_orders(None, MARKET, {"clientOrderIds": ["c"]})
    assert (done["id"], done["status"]) == (order["id"], "canceled")


async def test_the_short_way_to_show_an_order_agrees_with_ccxts(exchange: Any) -> None:
    maker = await exchange()
    for n, params in enumerate(({}, {"clientOrderId": "a"}, {"postOnly": True}) * 2, 1):
        await maker.create_order(
            MARKET, "limit", "sell" if n > 3 else "buy", n / 100, 100 * n, params
        )
    orders, show = await maker._calls._client.fetch_open_orders(), Structures(maker)
    for maker.number in (float, D):
        assert [*map(show.order, orders)] == [show._any_order(it, "limit") for it in orders]


async def test_a_watched_ticker_catches_up_with_a_burst_of_trades(exchange: Any) -> None:
    maker, taker = await exchange(), await exchange()
    prices = [700_000, 710_000, 720_000]
    for price in prices:
        await maker.create_order(MARKET, "limit", "sell", 0.001, price)
    await maker.watch_ticker(MARKET)
    async with asyncio.timeout(30):
        for price in prices:
            await taker.create_order(MARKET, "limit", "buy", 0.001, price)
            while (ticker := await maker.watch_ticker(MARKET))["last"] != price:
                pass
            assert ticker["high"] == price
        volume = (await taker.fetch_ticker(MARKET))["baseVolume"]
        while ticker["baseVolume"] != volume:
            ticker = await maker.watch_ticker(MARKET)


async def test_a_watched_ticker_has_a_high_with_the_days_first_trade(exchange: Any) -> None:
    maker, taker, market = await exchange(), await exchange(), "GOLD/BTC"
    await maker.create_order(market, "limit", "sell", 1, 0.05)
    await taker.load_markets()
    assert (await maker.watch_ticker(market))["last"] is None
    await taker.create_order(market, "limit", "buy", 1, 0.05)
    async with asyncio.timeout(30):
        while (ticker := await maker.watch_ticker(market))["last"] is None:
            pass
    assert [ticker[it] for it in ("last", "open", "high", "low")] == [0.05] * 4
