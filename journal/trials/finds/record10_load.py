"""Traders that send every kind of request over HTTP, and write down all that they send and get back."""

from __future__ import annotations

import asyncio
import base64
import itertools
import json
import pickle
import random
import time
import traceback
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import Any

import aiohttp
import harbourline as h
from nacl.signing import SigningKey

from record10_wire import with_setting

now = time.time
LOT, MID = 1000, 100
FUNDS = {"rich": 10**13, "poor": 1_500_000, "spender": 10**9, "python": 10**13}
SYMBOLS = ["AAA", "BBB", "CCC", "DDD", "EEE"]
ADDED, ADDED_MARKETS, SUPPLY = "EEE", ["EEE/AAA", "BBB/EEE"], 10**15
MARKETS = ["AAA/BBB", "CCC/AAA", "CCC/BBB", "DDD/AAA", "BBB/DDD"]
FAILURES = (aiohttp.ClientError, OSError, TimeoutError, ValueError)
OTHER = {"buy": "sell", "sell": "buy"}


def payer(limit: dict[str, Any]) -> str:
    return limit["market"].split("/")[limit["side"] == "buy"]


def limit(market: str, side: str, price: int, lots: int) -> dict[str, str]:
    return {"market": market, "side": side, "price": str(price), "size": str(lots * LOT)}


class Key:
    def __init__(self, seed: bytes) -> None:
        self.secret = SigningKey(seed)
        self.public = h.Key(seed).public

    def sign(self, message: bytes) -> bytes:
        return bytes(self.secret.sign(message).signature)


class Account:
    def __init__(self, seed: bytes, kind: str) -> None:
        self.key, self.kind, self.trading = Key(seed), kind, Key(random.randbytes(32))
        self.owner: str = self.key.public
        self.orders: deque[Any] = deque(maxlen=16)


class Session:
    def __init__(self, account: Account, is_key: bool) -> None:
        self.account, self.is_key, self.number, self.sequence = account, is_key, random.getrandbits(32), itertools.count(1)


class Worker:
    def __init__(self, urls: list[str], name: str, crew: list[tuple[bytes, str]], payees: list[str], options: Any, until: float) -> None:
        self.urls, self.name, self.options, self.until, self.payees = urls, name, options, until, payees
        self.accounts = [Account(*it) for it in crew]
        self.sessions = [Session(a, k) for a in self.accounts if a.kind != "spender" for k in (False, False, True)]
        self.events: list[Any] = []
        self.offers: deque[Any] = deque(maxlen=30)
        self.ids: deque[Any] = deque(maxlen=2000)
        self.tasks: set[Any] = set()
        self.names, self.deadline = itertools.count(), until + 25
        self.markets, self.is_surging = MARKETS[:options.markets], False
        self.symbols = sorted({s for m in self.markets for s in m.split("/")})

    def spawn(self, work: Any) -> None:
        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self.ended)

    def ended(self, task: Any) -> None:
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.events.append(("crash", "".join(traceback.format_exception(task.exception()))))

    async def call(self, path: str, body: Any = None, timeout: float = 8, owner: str | None = None) -> tuple[int, int, Any]:
        broker = random.randrange(len(self.urls))
        headers = {"Authorization": "Harbourline " + it} if (it := self.options.passes.get((owner, broker))) else {}
        try:
            async with self.http.request("POST" if body else "GET", self.urls[broker] + path, json=body, headers=headers,
                                         timeout=aiohttp.ClientTimeout(timeout)) as reply:
                return broker, reply.status, json.loads(await reply.read())
        except FAILURES as error:
            return broker, 0, {"error": {"code": type(error).__name__}}

    async def sign(self, session: Session, asset: str, actions: list[Any], within: int | None = None) -> Any:
        account = session.account
        key = account.trading if session.is_key else account.key
        draft = {"owner": account.owner, "asset": asset, "actions": actions, **({"signer": key.public} if session.is_key else {}),
                 "session": {"id": session.number, "sequence": next(session.sequence)}}
        began, is_guarded = now(), actions[0]["type"] == "cancel_session_at"
        for _ in range(3):
            draft["admit_by"] = int(now() * 1000) + (within or random.choice([15_000] * 6 + [3000, 150]))
            _, status, made = await self.call("/v1/prepare", draft | {"actions": [{"type": "cancel_all"}] * is_guarded + actions[is_guarded:]}, 1)
            if status == 200:
                break
            if status == 400:
                self.events.append(("bad draft", draft, made))
        else:
            return None
        if is_guarded:
            made = with_setting(made, actions[0]["at"])
        self.events.append(("signed", began, now(), draft, made["ids"]))
        for id, action in zip(made["ids"], actions):
            self.ids.append((account, id))
            if action.get("tif") in ("gtc", "post_only") and random.random() < 0.2:
                account.orders.append((id, action, session.is_key))  # So that a cancel, reduction or replacement may overtake it.
        return made["ids"], {"request": made["request"], "signature": key.sign(base64.b64decode(made["message"])).hex()}

    async def guarded(self) -> None:
        """Programs that quote, edit and take under a session's switch, renew it for a while, and die. Their requests may be held up."""
        while now() < self.until:
            session = Session(random.choice([a for a in self.accounts if a.kind != "spender"]), random.random() < 0.2)
            asset, span = random.choice(self.symbols), random.choice([60, 400, 1500, 4600, 5000, 5000])
            for _ in range(random.randint(2, 14)):
                actions = [it for _ in range(random.choice([1, 1, 2, 4])) if (it := self.action(session, asset))["type"] in ("place", "take", "reduce", "cancel")]
                setting = [{"type": "cancel_session_at", "at": int(now() * 1000) + span}] * (not actions or random.random() < 0.7)
                self.spawn(self.act(session, asset, setting + actions))
                await asyncio.sleep(random.choice([0.01, 0.1, 0.3, 0.6]))

    async def post(self, sent: Any, tries: int = 1000) -> Any:
        ids, body = sent
        flags = "&early=true" * (random.random() < 0.3) + "&quote=true" * (random.random() < 0.15)
        for attempt in range(tries):
            if (began := now()) > self.deadline:
                break
            wait = random.choice([1000, 3000, 7000])
            broker, status, reply = await self.call(f"/v1/requests?evidence=false&wait_ms={wait}{flags}", body, wait / 1000 + 3)
            self.events.append(("post", began, now(), broker, ids, status, reply))
            if status == 200 and all(a["status"] != "unknown" or a["error"]["code"] in ("forgotten", "private", "conflict", "retry_too_old") for a in reply["answers"]):
                return reply["answers"]
            await asyncio.sleep(min(0.05 * (attempt + 1), 1))
        return None

    async def act(self, session: Session, asset: str, actions: list[Any], is_retry: bool = False) -> None:
        if not (sent := await self.sign(session, asset, actions)):
            return
        if not is_retry and (named := [it for it in actions if "client_id" in it]) and random.random() < 0.6:
            self.spawn(self.retry(session, asset, named))
        if (luck := random.random()) < 0.06:
            await asyncio.sleep(random.choice([0.01, 0.05, 0.3, 2, 6]))  # Held up on its way.
        elif luck < 0.14:
            self.spawn(self.post(sent, 2))
        answers = await self.post(sent)
        for id, answer, action in zip(sent[0], answers or [], actions):
            if (answer["result"] or {}).get("reason", (answer["result"] or {}).get("status")) in ("nothing_to_replace", "nothing_to_cancel") and random.random() < 0.8:
                gone = action.get("replaces") or action.get("order")
                session.account.orders = deque((it for it in session.account.orders if it[0] != gone), maxlen=16)
            if action["type"] == "place" and (answer["result"] or {}).get("status") == "resting":
                session.account.orders.append((random.choice([answer["id"], id]), action, session.is_key))  # Or by the id of a retry.
                self.offers.append((answer["id"], action))
        if answers and random.random() < (0.4 if answers[0]["fills"] else 0.08):
            await self.read(session.account, sent[0][0], answers[0])
        if random.random() < 0.05 and now() + 3 < self.until:
            await asyncio.sleep(min(self.until - now(), random.choice([0, 0.1, 1, 5, 20, 34, 40, 60])))
            await self.post(sent, 3)

    async def retry(self, session: Session, asset: str, actions: list[Any]) -> None:
        await asyncio.sleep(max(0, min(self.until - now(), random.choice([0, 0, 0.005, 0.02, 0.1, 1, 3, 10, 45, 70]))))
        any_key = all(it["type"] == "transfer" for it in actions)
        await self.act(random.choice([s for s in self.sessions if s.account is session.account and (any_key or s.is_key == session.is_key)]),
                       asset, actions, random.random() < 0.7)

    async def get(self, kind: str, path: str, about: Any, owner: str | None = None) -> Any:
        began = now()
        broker, status, reply = await self.call(path + ("&" if "?" in path else "?") + "evidence=false", owner=owner)
        self.events.append(("read", began, now(), broker, kind, about, status, reply))

    async def read(self, account: Account, id: str | None = None, answer: Any = None) -> None:
        trades, luck = [t for fill in (answer or {}).get("fills", []) for t in fill["trades"]], random.random()
        if id is None and self.ids:
            account, id = random.choice(self.ids)
        owner = account.owner
        if trades and random.random() < 0.5:
            maker = random.choice(trades)["maker"]
            owner, id = maker["owner"], maker["order"]
        if self.options.private and random.random() < 0.1:
            stranger, asset = random.choice([None, *(it.owner for it in self.accounts if it.owner != owner)]), random.choice(self.symbols)
            await self.get("stranger", random.choice([f"/v1/balances?accounts={owner}", *(f"/v1/accounts/{owner}/{it}?asset={asset}" for it in ("orders", "fills", "history", "grants"))]), owner, stranger)
        elif luck < 0.06:
            asset = random.choice(trades[0]["market"].split("/") if trades else self.symbols)
            await self.get("fills", f"/v1/accounts/{owner}/fills?asset={asset}&limit=30&certificates=false", (owner, asset), owner)
        elif luck < 0.1:
            market = trades[0]["market"] if trades else random.choice(self.markets)
            await self.get("trades", f"/v1/trades?market={market}&limit=30", market)
        elif luck < 0.35 or id is None:
            await self.get("balances", f"/v1/balances?accounts={owner}", owner, owner)
        elif luck < 0.55:
            await self.get("orders", f"/v1/accounts/{owner}/orders?asset={SYMBOLS[int(id[0])]}&limit=1000&details=true", owner, owner)
        elif luck < 0.8:
            await self.get("fate", f"/v1/actions/{id}", id, owner)
        else:
            market = trades[0]["market"] if trades else random.choice(self.markets)
            await (self.get("depth", f"/v1/depth?market={market}&limit=1000", market) if luck < 0.92 else
                   self.get("watermark", f"/v1/watermark?market={market}", market))

    def limit(self, asset: str | None = None, takes: bool = False) -> dict[str, str]:
        while True:
            side, away = random.choice(["buy", "sell"]), random.randint(-4, 0) if takes else random.randint(-1, 4)
            away *= self.options.step
            it = limit(random.choice(self.markets), side, MID - away if side == "buy" else MID + away, random.randint(1, 8 if takes else 12))
            if asset in (None, payer(it)):
                return it

    def extras(self, session: Session, fee: bool = True) -> dict[str, Any]:
        more: dict[str, Any] = {}
        if fee and random.random() < 0.25:
            more["fee"] = {"to": self.payees[0] if session.is_key else random.choice(self.payees), "ppm": random.choice([1, 777, 12_345, 50_000])}
        if random.random() < (0.4 if fee else 0.2):
            more["client_id"] = f"{self.name}-{next(self.names)}"
            if random.random() < 0.3:
                more["first_tried"] = int(now() * 1000)
        return more

    def grant(self, account: Account) -> dict[str, Any]:
        return {"type": "grant_key", "key": account.trading.public,
                "rights": {"name_offers": True, "fee": {"to": self.payees[0], "ppm": 20_000}, "daily_limit": "3000000"}}

    def action(self, session: Session, asset: str) -> dict[str, Any]:
        account, luck, stops = session.account, random.random() * 100, self.options.stops
        mine = [it for it in account.orders if payer(it[1]) == asset and it[1].get("expires_at", 1e18) > now() * 1000 - 200]
        if random.random() < 0.8:  # Mostly those that are too far from the market to have traded at once.
            mine = [it for it in mine if (int(it[1]["price"]) - MID) * (1 if it[1]["side"] == "sell" else -1) > 0]
        expiry = {"expires_at": int(now() * 1000) + random.choice([20, 100, 500, 1500, 3000, 4600, 10_000])} if random.random() < self.options.brief else {}
        quote = {"quote": True} if random.random() < 0.15 else {}
        luck = random.random() * 34 if random.random() < self.options.edits else luck
        if luck < 34 and mine:
            id, old, by_key = it = mine[-1] if random.random() < 0.5 else random.choice(mine)
            lots = int(old["size"]) // LOT
            name = by_key == session.is_key and (old.get("inherits") or old.get("client_id"))
            which = {"order_client_id": name} if name and random.random() < 0.5 else {"order": id}
            if luck < 8:
                return {"type": "reduce", **which, "market": old["market"], "size": str(random.randint(1, lots + 1) * LOT), **self.extras(session, False)}
            if random.random() < 0.7:
                account.orders.remove(it)
            if luck < 16:
                return {"type": "cancel", **which, **self.extras(session, False)}
            tif = random.choice(["gtc", "gtc", "gtc", "gtc", "post_only", "ioc"])
            how = random.choice([{}, {}, {}, {"full_size": True}, {"kept_size": True}])
            new = limit(old["market"], old["side"], max(1, int(old["price"]) + self.options.step * random.randint(-5, 5)), lots if "kept_size" in how else max(1, lots + random.randint(-2, 3)))
            return {"type": "place", **(self.limit(asset) if random.random() < 0.08 and not how else new), "replaces": id, **how, **expiry,
                    "tif": tif, **({} if tif == "ioc" else quote), **({"inherits": name} if name and random.random() < 0.5 else {}), **self.extras(session)}
        if luck < 66:
            return {"type": "place", **self.limit(asset), "tif": random.choice(["gtc", "gtc", "post_only"]), **expiry, **quote, **self.extras(session)}
        if luck < 82:
            return {"type": "place", **self.limit(asset, True), "tif": random.choice(["ioc", "ioc", "fok", "gtc"]), **expiry, **self.extras(session)}
        if luck < 88 and (offers := [(i, it) for i, it in self.offers if payer({**it, "side": OTHER[it["side"]]}) == asset]):
            id, it = random.choice(offers)
            return {"type": "take", **limit(it["market"], OTHER[it["side"]], int(it["price"]), random.randint(1, 8)), "offer": id, **self.extras(session)}
        if 88 <= luck < 88 + stops * 1.2:
            action = {"type": "cancel_all", **random.choice([{}, {"market": self.limit(asset)["market"]}])}
        elif 88 <= luck < 88 + stops * 2.2:
            action = {"type": "cancel_all_after", **random.choice([{}, *({"after_ms": ms} for ms in (0, 100, 2000, 4500, 4500, 5000, 8000))])}
        elif luck > 100 - self.options.keys and not session.is_key:
            action = random.choice([self.grant(account)] * 3 + [{"type": "revoke_key", "key": account.trading.public}])
        else:
            action = {"type": "transfer", "to": random.choice(self.payees), "amount": str(random.choice([1, 1000, 70_000, 400_000])),
                      **({"client_id": f"{self.name}-{next(self.names)}"} if random.random() < 0.6 else {})}
        return {**action, **self.extras(session, False)}

    def legs(self) -> list[Any]:
        legs = []
        for _ in range(random.choice([1, 2, 2, 3, 4])):
            if self.offers and random.random() < 0.3:
                id, it = random.choice(list(self.offers)[-8:])
                legs.append({**limit(it["market"], OTHER[it["side"]], int(it["price"]), random.randint(1, 3)), "offers": [id]})
            else:
                it = self.limit()
                legs.append(limit(it["market"], it["side"], MID + self.options.step * (5 if it["side"] == "buy" else -5), random.randint(1, 4)))
        return legs

    async def one(self) -> None:
        session, luck, asset = random.choice(self.sessions), random.random(), random.choice(self.symbols)
        if self.is_surging and luck < 0.7:
            if sent := await self.sign(session, asset, [{"type": "place", **self.limit(asset, takes), "tif": "ioc" if takes else "gtc", "expires_at": int(now() * 1000) + 9000}
                                                        for takes in [random.random() < 0.5 for _ in range(self.options.surge)]], 15_000):
                await self.post(sent)
        elif luck < 0.08:
            await self.read(session.account)
        elif luck < 0.08 + self.options.sweeps:
            legs = self.legs()
            await self.act(session, payer(random.choice(legs)), [{"type": "sweep", "legs": legs, **self.extras(session)}])
        else:
            await self.act(session, asset, [self.action(session, asset) for _ in range(random.choice([1, 1, 1, 1, 2, 3, 6]))])

    async def spend(self, account: Account) -> None:
        """Trades, and at once moves all that its answers say it has. That must never lack funds (CORE9)."""
        session, held = Session(account, False), dict.fromkeys(SYMBOLS, FUNDS["spender"])
        while now() < self.until:
            await asyncio.sleep(0.1)
            is_sweep = random.random() < self.options.sweeps * 5
            legs = self.legs() if is_sweep else [self.limit(takes=True)]
            action = {"type": "sweep", "legs": legs} if is_sweep else {"type": "place", **legs[0], "tif": random.choice(["ioc", "fok"])}
            if not (sent := await self.sign(session, payer(legs[0]), [action], 15_000)):
                continue
            if not (answers := await self.post(sent)) or answers[0]["status"] == "unknown":
                return
            touched = set(map(payer, legs))
            for trade in (answers[0]["result"] or {}).get("trades", []):
                for money, sign in ((trade["gets"], 1), (trade["pays"], -1)):
                    held[money["asset"]] += sign * int(money["amount"])
                    touched.add(money["asset"])

            async def move(asset: str) -> None:
                if check := await self.sign(session, asset, [{"type": "transfer", "to": account.owner, "amount": str(held[asset])}], 15_000):
                    self.events.append(("spend", check[0][0], sent[0][0]))
                    await self.post(check)

            await asyncio.gather(*map(move, touched))

    async def whale(self, account: Account) -> None:
        """Thousands of small offers, which are then swept, stopped or left to expire, so that commits run out of room."""
        session = next(s for s in self.sessions if s.account is account)

        async def send(by: Session, asset: str, actions: list[Any], after: float = 0) -> None:
            await asyncio.sleep(after)
            if sent := await self.sign(by, asset, actions, 15_000):
                if len(actions) == 1 and actions[0].get("tif") == "gtc" and random.random() < 0.8:
                    big, id = {k: actions[0][k] for k in ("market", "side", "price", "size")}, sent[0][0]
                    self.spawn(send(by, asset, [random.choice([
                        {"type": "cancel", "order": id}, {"type": "cancel_all"}, {"type": "place", **big, "tif": random.choice(["ioc", "gtc"]), "replaces": id},
                        {"type": "reduce", "order": id, "market": big["market"], "size": str(LOT * random.choice([200, 1000, 1500]))}])], random.choice([0.01, 0.05, 0.1, 0.2])))
                await self.post(sent)

        while now() < self.until - 4:
            it = self.limit()
            market, side, sign = it["market"], it["side"], 1 if it["side"] == "sell" else -1
            expiry = {"expires_at": int(now() * 1000) + random.choice([1200, 2500])} if random.random() < 0.3 else {}
            await asyncio.gather(*(send(session, payer(it), [{"type": "place", **limit(market, side, MID + sign * random.randint(1, 4), 1), "tif": "gtc", **expiry}
                                                             for _ in range(256)]) for _ in range(random.choice([3, 6, 10]))))
            await asyncio.sleep(max(0, expiry.get("expires_at", 0) / 1000 - now() - random.choice([0.01, 0.06, 0.3])))
            blows = []
            for _ in range(random.randint(1, 3)):
                big = limit(market, OTHER[side], MID + sign * 5, random.choice([300, 900, 1100, 2500]))
                taker = random.choice([s for s in self.sessions if s.account.kind == "rich" and not s.is_key])
                blows.append(send(taker, payer(big), [{"type": "place", **big, "tif": random.choice(["ioc", "ioc", "gtc", "gtc", "fok"]), "expires_at": int(now() * 1000) + 5000}]))
            ending = random.choice([{"type": "cancel_all"}, {"type": "cancel_all", "market": market}, {"type": "cancel_all_after", "after_ms": 50}])
            await asyncio.gather(*blows, send(session, payer(it), [ending], random.choice([0, 0.02, 0.1, 0.5, 2])))
            await asyncio.sleep(self.options.whale)

    async def stream(self, topic: dict[str, str]) -> None:
        last = None
        while now() < self.until:
            message = {"op": "subscribe", "id": "s", "evidence": False, **topic, **({} if last is None else {"after": last})}
            broker = random.randrange(len(self.urls))
            message |= {"pass": it} if (it := self.options.passes.get((topic.get("account"), broker))) else {}
            leave = min(self.until, now() + random.choice([1, 5, 20]))
            with suppress(*FAILURES, TypeError):
                async with asyncio.timeout(30), self.http.ws_connect(self.urls[broker] + "/v1/stream", max_msg_size=0,
                                                                     timeout=aiohttp.ClientWSTimeout(ws_close=0.2)) as socket:
                    await socket.send_json(message)
                    while now() < leave:
                        got = await socket.receive_json(timeout=7)
                        got.pop("records", None)
                        self.events.append(("stream", now(), topic, last, got))
                        if got["type"] == "error":
                            last = None if got["error"]["code"] == "resume_too_old" else last
                            break
                        last = got["sequence"]
            last = None if random.random() < 0.2 else last
            await asyncio.sleep(random.choice([0.05, 0.5, 3]))

    async def look_about(self) -> None:
        while now() < self.until:
            await asyncio.sleep(0.1)
            self.is_surging = (self.options.out / "surge").exists()
            if ADDED not in self.symbols and (self.options.out / "joined").exists():
                self.markets, self.symbols = self.markets + ADDED_MARKETS, sorted({*self.symbols, *"/".join(ADDED_MARKETS).split("/")})
                for session in self.sessions[::3]:
                    self.spawn(self.act(session, ADDED, [self.grant(session.account)]))

    async def run(self) -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as self.http:
            await asyncio.gather(*[self.post(sent) for s in self.sessions[::3] for asset in SYMBOLS[:4]
                                   if (sent := await self.sign(s, asset, [self.grant(s.account)], 15_000))])
            for account in self.accounts:
                if account.kind == "spender":
                    self.spawn(self.spend(account))
            self.spawn(self.stream({"channel": "account", "account": self.accounts[0].owner, "asset": random.choice(self.symbols)}))
            self.spawn(self.stream({"channel": "book", "market": random.choice(self.markets), "side": random.choice(["buy", "sell"])}))
            for _ in range(self.options.sessions):
                self.spawn(self.guarded())
            if self.options.whale:
                self.spawn(self.whale(self.accounts[1]))
            self.spawn(self.look_about())
            due = now()
            while now() < self.until:
                due = max(due + random.expovariate(self.options.rate), now() - 0.2)
                await asyncio.sleep(max(0, due - now()))
                if len(self.tasks) < 1500:
                    self.spawn(self.one())
            while self.tasks and now() < self.deadline + 10:
                await asyncio.sleep(0.2)


def work(out: Path, *arguments: Any) -> None:
    import gc
    gc.disable()
    random.seed(f"{arguments[-2].seed} {arguments[1]}")
    worker = Worker(*arguments)
    try:
        asyncio.run(worker.run())
    finally:
        out.write_bytes(pickle.dumps(worker.events))
