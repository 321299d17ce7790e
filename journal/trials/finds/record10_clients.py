"""Traders that use the public Python client, and the checks of what it told them."""

from __future__ import annotations

import asyncio
import dataclasses
import itertools
import pickle
import random
import time
import traceback
from collections import Counter, defaultdict, deque
from decimal import Decimal
from enum import Enum
from pathlib import Path
from typing import Any

import harbourline as h

from record10_load import LOT, MARKETS, MID, SYMBOLS

PLACING = ("create_order", "edit_order", "sweep", "transfer")
NOTHING_RAN = ("Refused", "InsufficientFunds", "NeverRan", "Unavailable", "BadRequest", "OrderNotFound")


def plain(it: Any) -> Any:
    if dataclasses.is_dataclass(it):
        return {"kind": type(it).__name__, **{f.name: plain(getattr(it, f.name)) for f in dataclasses.fields(it) if f.name != "certificate"}}
    if isinstance(it, list | tuple):
        return {"rows": [*map(plain, it)], **plain(vars(it))} if hasattr(it, "__dict__") else [*map(plain, it)]
    if isinstance(it, dict):
        return {k: plain(v) for k, v in it.items()}
    return it.value if isinstance(it, Enum) else int(it) if isinstance(it, Decimal | int) else it if it is None else str(it)


class Desk:
    def __init__(self, client: Any, name: str, events: list[Any], payees: list[str], options: Any, until: float) -> None:
        self.client, self.name, self.events, self.payees, self.until, self.options = client, name, events, payees, until, options
        self.markets, self.names = MARKETS[:options.markets], itertools.count()
        self.open: deque[Any] = deque(maxlen=8)
        self.all: deque[Any] = deque(maxlen=30)

    async def call(self, name: str, *words: Any, **more: Any) -> Any:
        began, result, error = time.time() * 1000, None, None
        try:
            result = await getattr(self.client, name)(*words, **more)
        except Exception as it:
            error = (type(it).__name__ if isinstance(it, h.HarbourlineError) else "bug", str(it) if isinstance(it, h.HarbourlineError) else traceback.format_exc())
            result = it
        self.events.append(("py", began, time.time() * 1000, self.client.account, name, plain(words), plain(more), None if error else plain(result), error))
        return result

    async def named(self, name: str, *words: Any, **more: Any) -> None:
        """Repeats a call under its client id while the outcome is unknown, and now and then once more."""
        more["client_id"] = f"{self.name}-{next(self.names)}"
        while True:
            result = await self.call(name, *words, **more)
            if isinstance(result, h.Order):
                self.all.append(result)
                if result.status == "open":
                    self.open.append(result)
            if isinstance(result, h.OutcomeUnknown) and name == "create_order" and random.random() < 0.4:
                await self.call(*random.choice([("cancel_order", result.id), ("cancel_order_by_client_id", more["client_id"], words[0]),
                                                ("fetch_order_by_client_id", more["client_id"], words[0]), ("fetch_order", result.id)]))
                return
            if time.time() > self.until or not isinstance(result, h.OutcomeUnknown | h.Unavailable) and random.random() > 0.2:
                return
            await asyncio.sleep(random.choice([0, 0.1, 1, 5]))

    async def one(self) -> None:
        luck, market, side = random.random() * 100, random.choice(self.markets), random.choice(["buy", "sell"])
        sign, size = 1 if side == "sell" else -1, random.randint(1, 10) * LOT
        old = random.choice(self.open) if self.open else None
        if luck < 15 and old:
            self.open.remove(old)
            await self.named("edit_order", old.id, old.symbol, "limit", old.side, random.choice([None, None, size]), old.price + random.randint(-3, 3))
        elif luck < 22 and old:
            await self.call("reduce_order", old.id, old.symbol, random.randint(1, int(old.amount) // LOT) * LOT)
        elif luck < 27 and old:
            self.open.remove(old)
            await (self.call("cancel_order", old.id) if luck < 25 else self.call("cancel_order_by_client_id", old.client_id, random.choice([None, old.symbol])))
        elif luck < 62:
            tif = random.choice(["GTC", "GTC", "GTC", "PO", "IOC", "FOK"])
            fee = h.BrokerFee(self.payees[0], 777) if random.random() < 0.3 else None
            await self.named("create_order", market, "limit", side, size, MID + sign * random.randint(*(-1, 3) if tif in ("GTC", "PO") else (-3, 0)), time_in_force=tif, fee=fee)
        elif luck < 62 + 60 * self.options.sweeps:
            sides = [random.choice(["buy", "sell"]) for _ in range(random.randint(1, 3))]
            await self.named("sweep", [h.Leg(random.choice(self.markets), it, LOT * random.randint(1, 3), MID + (5 if it == "buy" else -5)) for it in sides])
        elif luck < 73:
            await self.named("transfer", random.choice(SYMBOLS[:4]), 1_000_000, random.choice(self.payees))
        elif luck < 73 + self.options.stops:
            await self.call("cancel_all_orders", random.choice([None, market]))
        elif luck < 84 and self.all:
            await self.call("fetch_order", random.choice(self.all).id)
        elif luck < 88 and self.all:
            it = random.choice(self.all)
            await self.call("fetch_order_by_client_id", it.client_id, random.choice([None, it.symbol]))
        elif luck < 92:
            await self.call("fetch_open_orders")
        elif luck < 96:
            await self.call("fetch_balance")
        else:
            await self.call("fetch_my_trades", market, int(time.time() * 1000) - 4000)

    async def watch(self, name: str, *words: Any) -> None:
        rows, began, error = list[Any](), time.time() * 1000, None
        try:
            async for it in getattr(self.client, name)(*words):
                rows.append(plain(it))
        except Exception:
            error = traceback.format_exc()
        finally:
            self.events.append(("watch", began, time.time() * 1000, self.client.account, name, words, rows, error))
        if time.time() < self.until:
            await self.watch(name, *words)

    async def run(self) -> None:
        async with self.client:
            market = random.choice(self.markets)
            watches = [asyncio.create_task(self.watch(*it)) for it in (["watch_orders"], ["watch_my_trades", market])]
            tasks = []
            while time.time() < self.until:
                await asyncio.sleep(random.expovariate(8))
                tasks.append(asyncio.create_task(self.one()))
            await asyncio.wait(tasks, timeout=35)
            await asyncio.sleep(5)
            for task in watches + tasks:
                task.cancel()
            await asyncio.wait(watches)


def work(out: Path, urls: list[str], name: str, crew: list[Any], payees: list[str], options: Any, until: float) -> None:
    events: list[Any] = []
    random.seed(f"{options.seed} {name}")

    async def run() -> None:
        clients = [h.Client(h.Network.load(options.genesis), random.sample(urls, 6), h.Key(seed), seal=n == 1, quotes=n == 2, timeout=4 if n == 3 else 30) for n, (seed, _) in enumerate(crew)]
        await asyncio.gather(*(Desk(it, f"{name}{n}", events, payees, options, until).run() for n, it in enumerate(clients)))

    try:
        asyncio.run(run())
    finally:
        out.write_bytes(pickle.dumps(events))


def judge(j: Any) -> None:
    need, acts, seen = j.need, j.acts, Counter[Any]()
    mine, trades_of = defaultdict(list), defaultdict(list)
    for act in acts.values():
        mine[act.owner].append(act)
    for trade in (t for trades in j.fills.values() for t in trades.values()):
        for party in ("taker", "maker"):
            trades_of[trade[party]["owner"], trade["market"]].append(trade)

    def filled_by(act: Any, time: float) -> int:
        return sum(int(t["size"]) for t in act.trades if j.settled[t["id"]][act.group]["time"] <= time)

    def check_order(said: Any, start: float, end: float, call: Any) -> None:
        act = acts[said["id"]]
        if act.type != "place":
            return
        own = said["filled"] - said["counted"]
        need("PY an order shows what had filled", filled_by(act, start - 20) <= own <= filled_by(act, end + 20), call, said, act)
        if act.receipt[0] < 1 << 60:
            need("PY an order counts what its forerunners filled", said["counted"] == act.counted * LOT, call, said, act)
            need("PY an order's amount is one that it had", act.size + act.counted <= said["amount"] // LOT <= int(act.do["size"]) // LOT, call, said, act)
        ended = act.closed["time"] if act.closed else act.answer["time"] if act.rested_time > 1e15 else next((it[0] for it in act.free if not it[2]), 1e18)
        need("PY an order's status is true", ended >= start - 20 if said["status"] == "open" else ended <= end + 20 and own == act.filled * LOT
             and (act.receipt[0] == 1 << 60 or (said["status"] == "closed") == (act.filled == act.size)), call, said, act, act.closed)

    told = set[str]()
    hoped = {it[6].get("client_id") for it in j.events if it[0] == "py" and not (it[8] and it[8][0] in NOTHING_RAN)}
    for event in j.events:
        if event[0] == "watch":
            _, began, ended, owner, name, words, rows, error = event
            seen[name, "ended" if error else "lasted"] += 1
            need("PY a stream ends only as Unavailable", not error or "Unavailable" in error.splitlines()[-1], name, error and error[-700:])
            if name == "watch_my_trades":
                ids, all = [it["id"] for it in rows], trades_of[owner, words[0]]
                last = max((it["timestamp"] for it in rows), default=0) - 30_000 if error else ended - 3000
                due = {t["id"] for t in all if began + 3000 < t["time"] and max(it["time"] for it in j.settled[t["id"]].values()) < last}
                need("PY a stream gives each own trade once", len(set(ids)) == len(ids) and due <= set(ids) <= {t["id"] for t in all}, words, due - set(ids))
                continue
            latest: dict[str, Any] = {}
            for it in (it for it in rows if it["kind"] == "Order" and not it["sweep"]):
                before = latest.get(it["id"])
                need("PY a watched order only goes forward", not before or before["status"] == "open" and before["filled"] <= it["filled"], before, it)
                check_order(it, it["as_of"], it["as_of"], name)
                latest[it["id"]] = it
            for act in mine[owner] if not error else ():
                if act.type == "place" and act.ran and act.admitted["time"] > began + 3000 and max(act.answer["time"], act.closed["time"] if act.closed else 0, *(it[0] for it in act.free[-1:])) < ended - 3000:
                    if need("PY a watch tells of every order", act.id in latest, act):
                        check_order(latest[act.id], ended - 3000, ended, "the last of watch_orders")
        if event[0] != "py":
            continue
        _, began, ended, owner, name, words, more, said, error = event
        seen[name, error[0] if error else "ok"] += 1
        call = (name, words, more, round(began % 1e6), round(ended % 1e6), error)
        need("PY a call raises only the documented errors", not error or error[0] not in ("bug", "Conflict", "Forged", "BadRequest", "DuplicateId", "MayHaveRun", "NotKept"), call)
        if name in PLACING:
            ran = [it for it in j.tries[owner, more["client_id"]] if it.ran]
            told.update([] if error else [more["client_id"]])
            if error and error[0] in NOTHING_RAN:
                need("PY an error that says nothing ran is true", error[0] == "Unavailable" and more["client_id"] in told
                     or not any(it.admitted["time"] <= ended or more["client_id"] not in hoped for it in ran), call, j.tries[owner, more["client_id"]])
            elif not error and need("PY a result is of the action that ran", [it.id for it in ran] == [said if name == "transfer" else said["id"]], call, ran) and name != "transfer":
                need("PY a result has its trades", {t["id"] for t in said["rows" if name == "sweep" else "trades"]} == j.answer_trades(ran[0]), call, said)
                if name != "sweep" and said["reason"] != "overloaded":
                    check_order(said, ran[0].answer["time"] - 1, ran[0].answer["time"], call)
        elif name in ("fetch_order", "fetch_order_by_client_id"):
            ran = [it for it in (j.tries[owner, words[0]] if name != "fetch_order" else [acts[words[0]]] if words[0] in acts else []) if it.ran]
            if need("PY an order that ran is found", not error or not ran or error[0] not in ("OrderNotFound", "OrderForgotten"), call) and not error:
                check_order(said, began, ended, call)
        elif name == "cancel_order_by_client_id" and (not error or error[0] == "OrderNotFound"):
            left = [it for it in j.tries[owner, words[0]] if it.ran and (it.least(ended + 30, ended + 30, 2) or it.escrow_time > ended + 30)]
            need("PY after a cancel by client id no try is open, or runs", not left, call, left)
        elif name in ("cancel_order", "reduce_order") and error and error[0] == "OrderNotFound":
            need("PY OrderNotFound is not said of an open order", not (it := acts.get(words[0])) or not acts.get((it.answer or {}).get("first"), it).least(ended + 30, ended + 30, 2), call, it)
        elif error:
            continue
        elif name == "fetch_open_orders":
            due = {it.id for it in mine[owner] if it.least(began - 30, ended + 30, 2)}
            need("PY every open order is listed", due <= {it["id"] for it in (said["rows"] if isinstance(said, dict) else said)}, call, due)
        elif name == "cancel_all_orders":
            left = [it for it in mine[owner] if it.type == "place" and words[0] in (None, it.do["market"]) and it.admitted["time"] < began - 20 and it.least(ended + 30, ended + 30, 2)]
            need("PY no earlier order outlives a cancel-all", not left, call, left)
        elif name == "fetch_my_trades" and len(said["rows"]) < 100:
            due = {t["id"] for t in trades_of[owner, words[0]] if words[1] <= t["time"] < (said["before"] or 0)}
            need("PY a list of trades by time is whole up to its watermark", due == {it["id"] for it in said["rows"]}, call, due ^ {it["id"] for it in said["rows"]}, said["before"])
    if j.shown:
        print({" ".join(key): count for key, count in sorted(seen.items())})
