"""Checks what clients sent and got back against a model of its own, which follows each group's readable history."""

from __future__ import annotations

import gc
import pickle
import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from functools import cache
from itertools import accumulate, groupby
from pathlib import Path
from typing import Any

import record10_books
from record10_books import crosses, lots, rank
from record10_load import ADDED, FUNDS, LOT, OTHER, SUPPLY, SYMBOLS, payer

NEVER, LATE = (1 << 60, 0), float("inf")
BAR = 2**64 - 1  # A reduction to this size only stops an order that has yet to arrive (O17).
SURGES = ("overload", "starve", "choke")
ORDERS, ENDS = ("place", "take", "sweep"), ("cancel", "reduce", "cancel_all", "cancel_all_after", "cancel_session_at", "revoke_key")


def brief(it: object) -> str:
    text = re.sub(r"([0-9a-f]{6})[0-9a-f]{26,58}", r"\1", str(it))
    return re.sub(r"\b\d{7}(\d{6})\b", r"\1", re.sub(r"-\d{13}-", "-", text)).replace("'", "")


@cache
def place(text: str) -> tuple[int, int]:
    _, height, index = text.split("-")
    return int(height), int(index)


class Act:
    """One signed action, and what history says of it. Times are in ms; a place is (height, index)."""

    admitted = answer = effects = closed = closing = stop = session = setting = waits_behind = None
    at = answered = receipt = rested = left = NEVER
    out, last_out, is_ruled_out = -1.0, -1.0, False
    rested_time = left_time = sent = heard = LATE
    size = placed = counted = filled = claims = escrow_time = drafted = 0

    def __init__(self, id: str, owner: str, signer: str | None, action: Any) -> None:
        self.id, self.owner, self.signer, self.do, self.group, self.type = id, owner, signer, action, int(id[0]), action["type"]
        self.signed, self.tif, self.name = LATE, action.get("tif"), action.get("client_id")
        self.limits = action.get("legs") or [action] * (self.type in ORDERS)
        self.held: dict[str, int] = {}
        self.shrunk: list[tuple[int, int]] = []  # When it was reduced, and to what.
        self.trades: list[Any] = []
        self.free: list[tuple[int, ...]] = []  # Time, and the lots that are unreserved, and unfilled.

    @property
    def outcome(self) -> str:
        return "none" if not self.answer else self.answer["reason"] if self.answer["type"] == "refused" else self.answer["type"]

    @property
    def groups(self) -> set[int]:
        return {self.group, *(SYMBOLS.index(it) for leg in self.limits for it in leg["market"].split("/"))}

    @property
    def ran(self) -> bool:
        return bool(self.answer) and self.answer["type"] not in ("refused", "duplicate")

    def least(self, start: float, end: float, column: int = 1) -> int:
        """The least that it had on offer at any time of the span."""
        if self.rested_time >= start or self.left_time <= end or (self.do.get("expires_at") or LATE) <= end:
            return 0
        return min(it[column] for it in self.free[bisect_left(self.free, (start,)) - 1:bisect_right(self.free, (end, LATE))])

    def __repr__(self) -> str:
        do = " ".join(f"{k}={v}" if k not in ("type", "market", "side", "price", "size", "tif") else str(v)
                      for k, v in self.do.items() if v and k not in ("fee", "first_tried", "id"))
        return f"<{self.id} of {self.owner[:4]} {do} sent {self.sent % 1e6:.0f} in {self.at[0]} {self.outcome} {self.answer and self.answer['at']}>"


class Guard:
    """A session's switch, from its first setting until it is due."""

    def __init__(self) -> None:
        self.through = self.due = self.set = 0
        self.signer: str | None = None


class Judge:
    def __init__(self, run: Any, events: list[Any], shown: int = 3) -> None:
        self.run, self.events, self.shown = run, events, shown
        self.short: set[str] = set()  # Fills of which a group refused a pick.
        self.traded = Counter[str]()
        self.first_trade: dict[str, Any] = {}
        self.checked, self.broken = Counter[str](), Counter[str]()
        self.acts: dict[str, Act] = {}
        self.settled: dict[str, dict[int, Any]] = defaultdict(dict)  # Trade, group: place and terms.
        self.balances: dict[Any, list[Any]] = defaultdict(list)
        self.depths: dict[Any, dict[int, Any]] = defaultdict(dict)
        self.halves: dict[Any, list[Act]] = defaultdict(list)
        self.stops: dict[Any, list[Any]] = defaultdict(list)
        self.reads: dict[Any, list[Any]] = defaultdict(list)
        self.fills: dict[str, dict[str, Any]] = defaultdict(dict)
        self.records: dict[str, Any] = {}
        self.closes: dict[str, Any] = {}
        self.first_seen: dict[Any, Any] = {}
        self.late: dict[Any, list[Any]] = defaultdict(list)  # When each switch was due, and when it fired.
        self.guards: dict[Any, list[Guard]] = defaultdict(list)  # By owner, group and session.

    def need(self, promise: str, holds: object, *what: object) -> bool:
        self.checked[promise] += 1
        if not holds:
            self.broken[promise] += 1
            if self.broken[promise] <= (min(1, self.shown) if promise.startswith("K ") and self.shown < 4 else self.shown):
                print(f"BROKEN {promise}:", brief(" ".join(map(str, what)))[:1500])
        return bool(holds)

    def stalls(self, start: float, end: float, after: float = 0, groups: Any = None) -> list[Any]:
        """The faults that may have stalled a group, or one of these, in that span."""
        return [it for it in self.run["faults"] if it[3] and (groups is None or set(groups) & set(it[3])) and it[0] * 1000 - 300 <= end and start <= it[1] * 1000 + after]

    def is_pruned(self, it: Any, time: float) -> bool:
        """Whether, just after that time, at most one member had on disk the answer, its receipt, or one of its fills or their proofs."""
        if not it or not (kept := self.run.get("kept")):
            return False
        firsts, fills = kept[min(len(kept) - 1, bisect_left(kept, (time,)))][1], it.get("fills", [])
        parts = [it["at"], it.get("receipt", it["at"]), *fills, *(at for fill in fills for at in self.records.get(fill, {}).get("proof", ()))]
        return any(place(at)[0] < sorted(firsts[4 * int(at[0]):][:4])[1] for at in parts)

    def guards_of(self, act: Act) -> list[Guard]:
        return self.guards.get((act.owner, act.group, act.session[0]), []) if act.session else []

    def lapse(self, act: Act, surely: bool = True) -> Guard | None:
        """The first switch that covers the order, as far as history has been followed.

        A draft that took long to prepare has an early number, and yet may cite the firing (O8).
        """
        return next((it for it in self.guards_of(act) if it.through >= act.session[1] and (not surely or act.signed < it.due)), None)

    def load(self) -> None:
        for event in self.events:
            if event[0] == "signed":
                _, began, ended, draft, ids = event
                for n, (id, action) in enumerate(zip(ids, draft["actions"])):
                    self.need("CORE18 ids differ", id not in self.acts, id)
                    act = self.acts[id] = Act(id, draft["owner"], draft.get("signer"), action)
                    act.setting = ids[0] if draft["actions"][0]["type"] == "cancel_session_at" else None
                    act.waits_behind = any(it.get("tif") == "post_only" or "replaces" in it for it in draft["actions"][:n])
                    act.drafted, act.signed, act.session = began * 1000, ended * 1000, (draft["session"]["id"], draft["session"]["sequence"], n)
            elif event[0] == "post":
                for id in event[4]:
                    self.acts[id].sent = min(self.acts[id].sent, event[1] * 1000)
            elif event[0] == "read" and event[6] == 200 and event[4] in ("orders", "fate", "depth"):
                for part in [event[7]] if event[4] != "depth" else [event[7]["bids"], event[7]["asks"]]:
                    self.reads[int(part["at"][0]), place(part["at"])[0]].append((event, part))
            elif event[0] == "bad draft":
                self.need("API a sound draft is prepared", False, event)
        owners = {*self.run["opening"], self.run["issuer"], None}
        for commit in (commit for commits in self.run["history"] for commit in commits):
            commit["records"] = [it for it in commit["records"] if it.get("owner") in owners]  # A liar sends requests of its own.
        http = {act.owner for act in self.acts.values()}
        for it in (it for commits in self.run["history"] for commit in commits for it in commit["records"]):
            self.records[it["at"]] = it
            if it["type"] == "filled":
                for trade in it["trades"]:
                    if trade["id"] not in self.fills[it["fill"]]:
                        self.traded.update({trade[party]["order"]: lots(trade) for party in ("taker", "maker")})
                    self.need("CORE15/24 a trade has one id, time and terms", self.fills[it["fill"]].setdefault(trade["id"], trade) == trade, it)
            elif it["type"] == "admitted" and it["owner"] not in http:
                for action in it["actions"]:
                    self.acts.setdefault(action["id"], Act(action["id"], it["owner"], it["signer"], action))
            elif it["type"] in ("closing", "closed"):
                self.closes.setdefault(it["order"], it)
            elif it["type"] == "claimed" and it["result"] == "refused":
                self.short.add(it["fill"])
        self.began, self.ended = (pick(it[1] * 1000 for it in self.events if it[0] == "signed") for pick in (min, max))
        named = defaultdict(list)
        for act in self.acts.values():
            named[act.owner, act.name].append(act)
        for _, began, ended, owner, _, _, more, _, error in (it for it in self.events if it[0] == "py" and "client_id" in it[6]):
            for act in named[owner, more["client_id"]]:
                act.sent, act.heard = min(act.sent, began), min(act.heard, LATE if error else ended)

    def follow(self, group: int) -> None:
        need, acts, symbol = self.need, self.acts, SYMBOLS[group]
        opening = {self.run["issuer"]: SUPPLY} if symbol == ADDED else self.run["opening"]
        total, escrow = Counter(opening), Counter[str]()
        shown = Counter(total)
        book: dict[str, dict[str, Act]] = defaultdict(dict)
        holders: dict[str, list[Act]] = defaultdict(list)
        keys: dict[Any, Any] = {}
        moved, switches, names, unended, barred = Counter[Any](), dict[str, Any](), dict[Any, Act](), dict[str, Any](), dict[Any, Any]()
        levels: dict[Any, dict[int, int]] = defaultdict(dict)
        before, holds = None, dict[Any, Act]()

        def note(act: Act) -> None:
            free = act.size - act.filled - sum(act.held.values())
            act.free.append((time, free, act.size - act.filled))

        def leave(act: Act) -> None:
            if book[act.do["market"]].pop(act.id, None):
                act.left, act.left_time = at, time

        def is_live(act: Act) -> bool:
            return (act.do.get("expires_at") or LATE) > time

        def rest(act: Act) -> None:
            act.rested, act.rested_time, book[act.do["market"]][act.id] = at, time, act
            self.halves[act.do["market"], act.do["side"]].append(act)
            note(act)

        def answer(id: str, it: Any) -> Act:
            act = acts[id]
            need("CORE3 one answer, after admission", not act.answer and act.admitted, act, it)
            act.answer, act.answered = it, at
            name = act.name and (act.owner, None if act.type == "transfer" else act.signer, act.name)
            if act.ran and name:
                first = names.get(name)
                need("CORE5/6/19 one action runs under a client id", not first or act.type not in (*ORDERS, "transfer")
                     and time - first.answer["time"] >= 60_000, act, first)
                names[name] = act
                if (bar := barred.get(name)) and act.type not in ENDS:
                    need("CORE20 no try from before a refusal runs", act.signed > bar.answer["time"] - 5, act, bar)
            elif name and it["type"] == "refused" and (it["reason"] != "not_authorised" or act.type != "transfer") and it["reason"] != "retry_too_old":
                barred[name] = act
                need("CORE5 a try is not refused after another ran", name not in names or act.type not in (*ORDERS, "transfer"), act, names.get(name))
            if (wanted := act.do.get("order_client_id")) and it["type"] != "duplicate":
                key = act.owner, act.signer, wanted
                named = [a for a in self.named[key] if a.ran and a.rested < act.at and a.left == NEVER and a.filled + sum(a.held.values()) < a.size and is_live(a) and not a.stop
                         and act.do.get("market") in (None, a.do["market"])]  # It asks only about the market that it names.
                if it.get("reason") == "unknown_client_id":
                    is_moved = any(e.do["market"] != a.do["market"] for a in named for e in self.heirs[a.id] if e.admitted and not e.answer and e.do.get("inherits"))
                    need("NAME4 unknown_client_id is not said of an open order whose edit into another market still waits" if is_moved else
                         "CORE5 unknown_client_id is not said of an open order", not named, act, named)
                    barred[key] = act
                elif it["type"] != "refused":
                    need("CORE5 an end by client id finds the order that has it", acts[it["order"]] in self.named[key], act, it)
                    act.do = {**act.do, "order": it["order"]}
                    if it["type"] != "reduced":
                        self.taken_back.append((act, key))
            if act.ran and act.signer:
                spans = keys.get((act.owner, act.signer), [])
                need("ORD10/11 a key acts only while granted", any(a <= at and act.at <= b for a, b in spans), act, spans)
                need("KEY3 a key's fee keeps to its cap", (act.do.get("fee") or {"ppm": 0})["ppm"] <= 20_000, act)
                for a, b in spans:
                    if b < act.at:
                        when = self.records[f"{group}-{b[0]}-{b[1]}"]["time"]
                        need("ORD11 a revocation bars the key's earlier requests", act.signed > when - 5, act, b, when)
            return act

        for commit in self.run["history"][group]:
            time, height = commit["time"], commit["height"]
            need("CORE2/12 one chain, whose time never falls", not before or (commit["previous"], height) == (before["digest"], before["height"] + 1)
                 and time >= before["time"], height)
            if before and time - before["time"] > 10_000 and before["time"] > self.began and time < self.ended:
                is_known = any(it[2] == "restart_then_cut" and it[0] * 1000 < time and before["time"] < it[1] * 1000 for it in self.run["faults"])
                need("K cut-after-a-restart-stops-the-hub" if is_known else "CORE11 a working group is never silent for 10 s", self.stalls(before["time"], time, 0, [group]) or symbol == ADDED, symbol, height, time - before["time"])
            before = commit
            for it in commit["records"]:
                kind, at = it["type"], place(it["at"])
                if kind == "filled":
                    self.first_seen.setdefault((it["fill"], group, kind), it)
                if it.get("fill"):
                    self.first_seen.setdefault((it["fill"], group), it)
                if kind == "admitted" and int(it["actions"][0]["id"][0]) == group:
                    for n, action in enumerate(it["actions"]):
                        if n not in it.get("skipped", ()) and need("CORE3 only what was signed", action["id"] in acts, it):
                            act = acts[action["id"]]
                            need("CORE3 admitted once, in time", not act.admitted and time <= it["admit_by"], act, it)
                            need("CORE12 a commit is not dated before a request in it was sent", act.sent == LATE or time > act.sent - 500, act, it["at"], time)
                            act.admitted, act.at = it, at
                elif kind == "escrowed" and (act := acts[it["id"]]).group == group:
                    if it["amount"] == "0":
                        continue  # A replacement that places nothing.
                    if act.receipt == NEVER:
                        if guard := self.lapse(act):
                            is_under_way = act.do.get("replaces") and act.admitted["time"] < guard.due
                            need("SES2 no order is escrowed once its session's switch is due", time < guard.due or is_under_way, act, it, vars(guard))
                        if act.setting:
                            is_set = any(it.through >= act.session[1] and (act.admitted["time"] if act.do.get("replaces") else time) < it.due for it in self.guards_of(act))
                            need("SES3 an order behind a setting runs only under that switch", is_set, act, acts[act.setting])
                        act.receipt, act.escrow_time = at, time
                    if act.type != "sweep":
                        def cost(size: int) -> int:
                            atoms = size * LOT * (int(act.do["price"]) if act.do["side"] == "buy" else 1)
                            return atoms + atoms * (act.do.get("fee") or {"ppm": 0})["ppm"] // 10**6

                        if old := acts.get(act.do.get("replaces")):
                            need("EDIT5 a replacement is placed once its old offer has left the book", old.closing and old.closing["cause"] == "replaced", act, old, old.closing)
                            need("EDIT5 an offer has one successor", old.__dict__.setdefault("heir", act) is act, act, old.heir)
                            if not act.do.get("full_size") and old.do["market"] == act.do["market"]:
                                act.counted = old.counted + self.traded[old.id]
                                if int(it["amount"]) < cost(lots(act.do) - act.counted):
                                    self.undersized.append(act)
                                    act.counted = next((n for n in range(lots(act.do)) if cost(lots(act.do) - n) == int(it["amount"])), act.counted)
                            if act.do.get("kept_size"):
                                need("EDIT4 an edit of the price undoes no reduction", lots(act.do) <= max(old.size + old.counted, 0), act, old, old.size, old.counted)
                        act.size = act.placed = lots(act.do) - act.counted
                        need("ORD1/3 the escrow is the open size at its limit, and the fee", int(it["amount"]) == cost(act.size), act, it, act.counted)
                    if not it["claiming"]:
                        rest(answer(it["id"], it))
                elif kind == "completed":
                    act = answer(it["id"], it)
                    if int(it["resting_lots"]):
                        need("CORE8 an answer's sizes add up", int(it["resting_lots"]) + int(it["filled_lots"]) == act.size, act, it)
                        rest(act)
                elif kind in ("refused", "duplicate", "nothing_to_cancel"):
                    answer(it["id"], it)
                elif kind == "effects":
                    acts[it["id"]].effects = it
                elif kind == "reduced":
                    act, old = answer(it["id"], it), acts[it["order"]]
                    size = min(old.size, lots(act.do) - old.counted)
                    need("EDIT2 a reduction's sizes", (int(it["size_lots"]), int(it["released_lots"]), int(it["filled_lots"]), int(it["counted_lots"]))
                         == (size + old.counted, old.size - size, old.filled, old.counted) and not old.closed, act, old, it, old.size, old.filled, old.counted)
                    is_taking = old.receipt != NEVER and not old.answer and old.tif in ("gtc", "post_only")
                    need("EDIT1 a reduced order rests, or is escrowed and still taking", (old.id in book[old.do["market"]] or size == old.size or is_taking) and is_live(old), act, old, it, old.stop)
                    old.shrunk.append((time, size))
                    old.size = size
                    note(old)
                elif kind in ("closing", "closed"):
                    act = acts[it["order"]]
                    if act.type == "place":
                        leave(act)
                    if kind == "closed":
                        need("ORD4 a close says what filled", int(it["filled_lots"]) == act.filled or act.type == "sweep", act, it, act.filled)
                        act.closed = it
                        if it["cancel"] and acts[it["cancel"]].type in ("cancel", "reduce"):
                            answer(it["cancel"], it)
                    if not act.closing:
                        act.closing = it
                        by = acts.get(it["cancel"])
                        if it["cause"] == "expired":
                            need("ORD5 no offer expires early", not is_live(act), act, it)
                        elif it["cause"] == "dead_mans_switch" and (guard := self.lapse(act, False)) and guard.due <= time:
                            need("SES0 (a count) orders that a session's switch ended", True)
                        elif it["cause"] in ("cancel_all", "dead_mans_switch") and act.session:
                            need("ORD13 a stop ends only orders that it covers", any(stop["market"] in (None, act.do["market"]) and not self.is_later(act, by, stop)
                                 and (it["cause"] == "cancel_all") == bool(by) for when, stop, by in self.stops[act.owner, group]), act, it)
                        elif it["cause"] == "cancel":
                            need("B1 an offer is cancelled only by its owner's request for that", by and by.owner == act.owner and by in self.enders[act.id], act, it, by)
                            self.cancelled_by_reduction += [(act, by)] * (by.type == "reduce")
                        elif it["cause"] in ("contended", "delisted"):
                            need("B1 an offer closes as contended only if it is an edit, or never rested", it["cause"] == "contended" and (act.do.get("replaces") or act.rested == NEVER or act.do.get("quote")), act, it)
                elif kind == "claimed" and (act := acts.get(it["offer"])):
                    act.claims += 1
                    need("FILL1 claims have a gapless chain, and none queues", it["place"] == act.claims and it["result"] != "queued", it)
                    holders[it["fill"]].append(act)
                    if it["result"] == "reserved":
                        need("ORD4/5/12 only an offer that has not closed is claimed", act.receipt != NEVER and not act.closed, act, it)
                        act.held[it["fill"]] = act.held.get(it["fill"], 0) + int(it["reserved_lots"])
                        note(act)
                        need("B2 an offer is not over-reserved", act.free[-1][1] >= 0, act, it)
                elif kind == "sent" and it["step"] in ("open", "funded", "granted"):
                    unended.setdefault(it["fill"], it)
                elif kind in ("filled", "aborted", "pair_aborted"):
                    unended[it["fill"]] = None
                    if "held_ms" in it:
                        stalled = {g for fault in self.stalls(time - it["held_ms"], time) for g in fault[3] if not fault[2].endswith("_pair")}
                        pairs = [fault for fault in self.stalls(time - it["held_ms"], time) if fault[2].endswith("_pair") and group in fault[3]]
                        stalled |= {g for fault in pairs for g in fault[3] if g != group}
                        faults = self.stalls(time - it["held_ms"], time)
                        if faults and all(fault[2] in SURGES for fault in faults):
                            need("K core-healed-split-holds-escrow-on-few-cores", it["held_ms"] <= 10_000, it["fill"], it["held_ms"])
                        elif group not in stalled and len(stalled) < 2:
                            need("B5 a lock ends in 10 s where a quorum is in reach", it["held_ms"] <= 10_000, it, self.stalls(time - it["held_ms"], time))
                        else:
                            need("K record-kb16-cut-off-keeps-locks", it["held_ms"] <= 10_000, it["fill"])
                            need("FILL8 a lock ends within 10 s of healing", it["held_ms"] <= 10_000 or self.stalls(time, time, 10_000), it)
                    if kind == "aborted":
                        need("B3 no fill both aborts and settles", it["fill"] not in self.fills, it)
                    if it.get("stage") == "certified":
                        continue
                    partners = {it["with"]} if "with" in it else {s for t in it.get("trades", ()) for s in t["market"].split("/")} - {symbol} if it.get("stage") == "pair_settled" else set(SYMBOLS)
                    touched = [act for act in holders[it["fill"]] if partners & set(act.do["market"].split("/"))]
                    for act in touched:
                        act.held.pop(it["fill"], None)
                    for trade in it.get("trades", ()):
                        need("B3 a trade settles once in a group", group not in self.settled[trade["id"]], it)
                        self.settled[trade["id"]][group] = it
                        is_base = trade["market"].startswith(symbol)
                        gives, gets = ("taker", "maker") if (trade["taker_side"] == "sell") == is_base else ("maker", "taker")
                        total[trade[gives]["owner"]] -= int(trade["size" if is_base else "cost"])
                        total[trade[gets]["owner"]] += int(trade["size" if is_base else "cost"])
                        act = acts[trade[gives]["order"]]
                        need("ORD4 nothing fills after a close", not act.closed, act, it)
                        act.filled += lots(trade)
                        act.trades.append(trade)
                        touched.append(act)
                    for act in touched:
                        note(act)
                elif kind in ("transferred", "fee_paid"):
                    total[it["from"]] -= int(it["amount"])
                    total[it["to"]] += int(it["amount"])
                    if kind == "fee_paid":
                        acts[it["order"]].__dict__.setdefault("fees", []).append(it)
                        continue
                    act = answer(it["id"], it)
                    need("CORE3 a transfer is as signed", (it["from"], it["to"], it["amount"]) == (act.owner, act.do["to"], act.do["amount"]), act, it)
                    if act.signer:
                        moved[act.signer, time // 86_400_000] += int(it["amount"])
                        need("KEY5 a key keeps to its daily limit", moved[act.signer, time // 86_400_000] <= 3_000_000, act)
                elif kind == "stopped":
                    by = acts.get(it["by"])
                    self.stops[it["owner"], group].append((at, it, by))
                    if not by:
                        due = switches.pop(it["owner"], None)
                        if need("ORD14 a switch fires once, and not early", due and due[0] <= time and not it["market"], it, due):
                            self.late[it["owner"], group].append((due[0], time))
                            it["due"], it["span"] = min(time, due[1]), due[0] - due[2].answer["time"]
                    for act in [a for m, half in book.items() if it["market"] in (None, m) for a in half.values() if a.owner == it["owner"]]:
                        if not self.is_later(act, by, it):
                            act.stop = act.stop or it
                elif kind == "acknowledged":
                    act = answer(it["id"], it)
                    if act.type == "cancel_session_at" and act.session:
                        guards = self.guards[act.owner, group, act.session[0]]
                        need("SES4 no setting is for a time that has passed", time < act.do["at"], act, it)
                        if not guards or guards[-1].due <= time:
                            guards.append(Guard())
                        guard = guards[-1]
                        guard.signer = act.signer
                        if act.session[1] > guard.through or act.do["at"] > guard.due:
                            guard.through, guard.due = max(guard.through, act.session[1]), max(guard.due, act.do["at"])
                            guard.set = time
                    elif act.type == "cancel_all_after":
                        old = switches.pop(act.owner, None)
                        need("ORD14 no setting calls off a switch that is due", not old or time < old[1] or old[2].answer["time"] == time, act, old)
                        if (span := act.do.get("after_ms")) is not None:
                            # A renewal counts from its call, or else it would gain time by being held up.
                            earliest = min(time, act.drafted - 50) + span if old else time + span
                            latest = min(time + span, max(old[1], act.signed + 1500 + span)) if old and not self.stalls(act.drafted - 5000, time) else time + span
                            switches[act.owner] = earliest, latest, act
                    elif act.type in ("grant_key", "revoke_key"):
                        for guard in (g for (owner, g_, _), gs in self.guards.items() if (owner, g_) == (act.owner, group) for g in gs):
                            if act.type == "revoke_key" and guard.signer == act.do["key"]:
                                guard.due, guard.set = (min(guard.due, time), time if time < guard.due else guard.set)  # O18
                        spans = keys.setdefault((act.owner, act.do["key"]), [])
                        if spans and spans[-1][1] == NEVER:
                            spans[-1] = spans[-1][0], at if act.type == "revoke_key" else NEVER
                        elif act.type == "grant_key":
                            spans.append((at, NEVER))
                elif kind == "account":
                    who = it["account"]
                    shown[who], escrow[who] = int(it["free"]) + int(it["escrowed"]), int(it["escrowed"])
                    need("B2/CORE14 trades, fees and transfers give each balance", shown[who] == total[who], it, total[who])
                    self.balances[who, group].append((height, it))
                elif kind == "depth":
                    half = levels[it["market"]]
                    half.update({int(x["price"]): lots(x) for x in it["levels"]})
                    self.depths[it["market"], it["side"]][it["sequence"]] = it, {p: n for p, n in half.items() if n}
            for owner, (_, latest, act) in list(switches.items()):
                if not need("ORD14 a switch fires on time", time < latest or act.answer["time"] == time, act, height, time, latest):
                    del switches[owner]
            for event, part in self.reads.get((group, height), ()):
                if event[4] == "orders" and part["next"]:
                    continue
                elif event[4] == "orders":
                    model = {a.id: (a.size, a.filled, a.counted) for half in book.values() for a in half.values() if a.owner == event[5] and is_live(a) and a.size > a.filled}
                    said = {o["id"]: (lots(o), int(o["filled"]) // LOT, int(o["counted"]) // LOT) for o in part["orders"] if acts[o["id"]].answer and not acts[o["id"]].closing}
                    odd = [(acts[k], v, k in said, self.closes.get(k)) for k, v in model.items() ^ said.items() if k in said or not self.is_ending(acts[k], time)]
                    need("B1/ORD5 a list of open orders is the model's", not odd, part["at"], time, odd)
                elif event[4] == "depth":
                    firm, most = Counter[int](), Counter[int]()
                    for act in filter(is_live, book[event[5]].values()):
                        firm[int(act.do["price"])] += act.free[-1][1] * (not self.is_ending(act, time)) - sum(
                            lots(t) for t in self.all_trades[act.id] if t["taker"]["order"] == act.id and t not in act.trades)
                        most[int(act.do["price"])] += act.free[-1][2]
                    said = Counter({int(x["price"]): lots(x) for x in part["levels"]})
                    need("B1/ORD5 a book is the model's", +firm <= said <= most, part, firm, most)
                else:
                    act, status = acts[event[5]], part["fate"]["status"]
                    need("CORE7 a fate is the model's", status == "forgotten" and time > 20_000 + (act.answer["time"] if act.answer else int(act.id.split("-")[1]))
                         and not (act.id in book[act.do.get("market")] and act.filled < act.size and is_live(act))
                         or status == ("answered" if act.answer else "pending" if act.admitted else "never" if time > int(act.id.split("-")[1]) else "not_yet"), act, part)
            if height % 50 == 0:
                for act in [a for half in book.values() for a in half.values() if a.filled >= a.size]:
                    del book[act.do["market"]][act.id]
                    act.left_time = act.free[-1][0]
        need("B5 no fill is left open", not any(unended.values()), [it for it in unended.values() if it][:3])
        need("B2 the supply is conserved", sum(total.values()) == sum(opening.values()))
        owed, count = Counter[str](), Counter[str]()
        for act in (a for half in book.values() for a in half.values()):
            cost = (act.size - act.filled) * LOT * (int(act.do["price"]) if act.do["side"] == "buy" else 1)
            owed[act.owner] += cost + cost * (act.do.get("fee") or {"ppm": 0})["ppm"] // 10**6
        for who in self.run["opening"]:
            need("ORD1/CORE4 in the end only open orders have escrow", escrow[who] == owed[who], who, symbol, escrow[who], owed[who])

    def is_ending(self, act: Act, time: float) -> bool:
        return bool(act.stop or (guard := self.lapse(act, False)) and guard.due <= time
                    or self.closes.get(act.id, {}).get("cause") in ("cancel_all", "dead_mans_switch") and any(time - 5000 < it["time"] <= time for _, it, _ in self.stops[act.owner, act.group]))

    def is_later(self, act: Act, by: Act | None, stop: Any) -> bool:
        """Whether a stop must spare the order: it is later in the stop's session, or was drafted once the stop could be heard of."""
        if by and by.session and act.session and by.session[0] == act.session[0]:
            return act.session > by.session and not 0 < act.escrow_time <= by.signed + 5  # A slow draft may cite it, and so be later.
        return act.drafted > stop["time"] + 1000 and not self.stalls(act.drafted - 3000, act.drafted)

    def is_earlier(self, act: Act, by: Act | None, stop: Any) -> bool:
        if by and by.session and act.session and by.session[0] == act.session[0]:
            return act.session < by.session and act.signed < stop["time"] - 5
        return min(act.signed, act.admitted["time"] if act.session or by and by.session else LATE) < (by.admitted["time"] if by else stop["time"]) - 5

    def answer_trades(self, act: Act) -> set[str]:
        if not hasattr(act, "told"):
            it = self.completions.get(act.id)
            act.told = {t["id"] for at in (it["fills"] if it else ()) for t in self.records.get(at, {}).get("trades", ())}
        return act.told

    def offers_before(self, edit: Act) -> list[str]:
        """What an edit that did not run would have replaced, back to the first order that ran."""
        old = self.acts.get(edit.do.get("replaces"))
        return [] if not old else [old.id] if old.ran else [old.id, *self.offers_before(old)]

    def unlisted(self, act: Act) -> int:
        """What others took of an edit that was placed too small. Its answer counts that, and lists none of it (D12)."""
        return sum(lots(t) for t in act.trades if t["maker"]["order"] == act.id) if act in self.undersized else 0

    def actions(self) -> None:
        need, acts = self.need, self.acts
        for id, groups in self.settled.items():
            trade = self.fills[id.rsplit("-", 2)[0]][id]
            taker, maker = acts[trade["taker"]["order"]], acts[trade["maker"]["order"]]
            wanted = taker.limits[trade["leg"] if taker.type == "sweep" else 0]
            at_price = {**maker.do, "price": trade["price"]}
            need("B4 a trade keeps to both limits", crosses(wanted, at_price) and rank(maker.do) <= rank(at_price)
                 and int(trade["cost"]) == int(trade["price"]) * int(trade["size"]), trade)
            need("ORD6 nobody trades with themselves", taker.owner != maker.owner, trade)
            need("FILL2 only named offers are taken", maker.id in (wanted.get("offers") or [wanted.get("offer", maker.id)]), trade, taker)
            if id in self.answer_trades(taker):
                need("ORD2 a claim trades at the offer's price", trade["price"] == maker.do["price"], trade, taker, maker)
            first, last = sorted((taker, maker), key=lambda it: it.sent)
            if first.heard < last.sent < LATE and not first.do.get("quote"):
                need("PRICE a trade has the price of an order that was answered before the other was sent", trade["price"] == first.do["price"], trade, first, last)
            book = self.books[trade["market"]]
            pos, entry = book.pick(trade)
            picked = book.time(pos)
            for act in (taker, maker):
                need("ORD5 no offer is picked from its expiry on", picked < (act.do.get("expires_at") or LATE), trade, act, picked)
                # The switch's cancels wait as any do: for the market's delay and the fence.
                group = SYMBOLS.index(payer({**trade, "side": trade["taker_side"] if act is taker else OTHER[trade["taker_side"]]}))
                dues = [(stop.get("due", stop["time"]), stop.get("span", 0)) for _, stop, by in self.stops[act.owner, group] if not by and self.is_earlier(act, by, stop)]
                dues += [(it.due, it.due - it.set) for it in [self.lapse(act)] if it]
                other = maker if act is taker else taker
                came = other.admitted["time"] if other.do.get("replaces") else other.escrow_time
                for due, span in dues:
                    if span > book.delay + 600 + 4 * self.run["options"]["link_ms"]:
                        has_waited = act is taker and entry and entry.entered + 1 < entry.released
                        kind = "offer" if act.rested_time < picked else ("waiting " if has_waited else "travelling ") + ("gtc" if act.tif == "gtc" else "taker")
                        need(f"D13 no order that is escrowed after a switch was due trades with its {kind}", came <= due, act, other, trade, came - due, span, picked - due)
                if dues and (due := min(dues)[0]) < picked:
                    is_known = min(other.sent, other.admitted["time"]) < due + book.delay + 500 + 8 * self.run["options"]["link_ms"] or book.stalls(due, picked, 3000)
                    need("K offer-trades-after-its-switch" if is_known else "ORD14 no offer trades with an order that was sent well after its switch", False, act, other, trade, picked - due)
        for fill, trades in self.fills.items():
            for id, trade in trades.items():
                need("B3 every leg settles in both its groups", set(self.settled.get(id, ())) == set(map(SYMBOLS.index, trade["market"].split("/"))), trade)
        for act in acts.values():
            if not act.admitted:
                continue
            if not need("CORE25 every admitted action is answered", act.answer, act):
                continue
            outcome, old = act.outcome, acts.get(act.do.get("replaces") or act.do.get("order"))
            start, end = min(act.sent, act.admitted["time"]) - 30, act.answer["time"] + 30
            if not act.ran:
                need("CORE4 a refused action has done nothing", not act.trades and not act.effects and not (old and old.closing and old.closing["cancel"] == act.id), act, old and old.closing)
            elif act.type in ORDERS:
                ppm = (act.do.get("fee") or {"ppm": 0})["ppm"]
                paid = [int(t["cost" if (t["taker_side"] == "buy") == (t["taker"]["order"] == act.id) else "size"]) for t in act.trades]
                need("CORE14 fees are rounded down in each trade", sum(n * ppm // 10**6 for n in paid) == sum(int(it["amount"]) for it in getattr(act, "fees", ())), act)
                if act.type == "sweep" or act.tif == "fok":
                    need("FILL2 a fok or sweep fills whole", all(lots(leg) == sum(lots(t) for t in act.trades if t["leg"] == n or act.tif) for n, leg in enumerate(act.limits)), act)
                else:
                    need("B2 fills never exceed the size", act.filled <= act.size, act)
                if act.rested == NEVER:
                    need("CORE8 an answer lists all its trades", self.answer_trades(act) == {t["id"] for t in act.trades if not (self.unlisted(act) and t["maker"]["order"] == act.id)}, act)
                if old and act.receipt == NEVER and not act.answer.get("reason"):
                    need("EDIT6/7 a replacement that places nothing says why", not act.do.get("full_size") and old.counted + old.filled >= lots(act.do), act, old, old.filled)
                if old and act.effects and (said := act.effects["replaced"]):
                    need("EDIT7 a replacement shows no more as filled than traded", int(said["counted_lots"]) <= old.counted + old.filled, act, said, old.filled)
            if act.closing and act.closing["cause"] == "replaced":
                need("CORE4/EDIT6 an offer is replaced only by an order that completes", any(it.ran for it in self.heirs[act.id]), act, self.heirs[act.id])
            if act.closing and act.closing["cause"] == "would_take":
                rivals = [o for o in self.halves[act.do["market"], OTHER[act.do["side"]]] if o.escrow_time <= act.closing["time"] + 30 and o.left_time >= act.escrow_time - 30 and crosses(o.do, act.do)]
                need("B1/ORD7 an offer ends as would_take only if an offer crossed it", rivals or self.met(act, act.escrow_time, act.closing["time"]), act, act.closing)
            if act.type == "sweep" and outcome in ("not_enough_offered", "offer_gone", "self_trade") and len({(it["market"], it["side"]) for it in act.limits}) == len(act.limits):
                def own(leg: Any) -> list[Act]:
                    book = self.books[leg["market"]]
                    return [o for o in book.owned[act.owner, OTHER[leg["side"]]] if crosses(o.do, leg) and o.id in (leg.get("offers") or [o.id]) and book.time(book.of[o.id].released) <= end
                            and book.time(max(o.last_out, 0)) >= start and not (o.closed and o.closed["time"] < start - 100)]

                if outcome == "self_trade":
                    need("D8 a sweep is refused as self_trade only beside an offer of its owner's", any(map(own, act.limits)), act)
                need("FILL3 a sweep is not refused what was on offer throughout", self.stalls(start, end, 5000, act.groups) or any(lots(leg) > sum(
                    o.least(start, end) for o in self.near(leg["market"], OTHER[leg["side"]], start) if crosses(o.do, leg) and o.owner != act.owner
                    and all(self.books[leg["market"]].place(o) < self.books[leg["market"]].place(it) for it in own(leg))
                    and o.id in (leg.get("offers") or [o.id]) and not self.is_matched(o, start, end)) for leg in act.limits), act)
            if not self.stalls(start, end):
                need("B5/CORE11 an action ends within 10 s among working groups", end - act.admitted["time"] <= 10_030, act, end - start)
            elif act.type in ORDERS and not old and not self.stalls(start, end, 0, act.groups):
                need("B5/CORE11 an order ends within 10 s while its own groups work", end - act.admitted["time"] <= 10_030, act, end - start)
            if outcome == "would_take":
                there = [o for o in self.halves[act.do["market"], OTHER[act.do["side"]]] if o.escrow_time <= end and o.left_time >= start and crosses(o.do, act.do)]
                need("ORD7 a post-only order is refused only if it crosses", there or self.met(act, start, end), act)
            if act.tif == "post_only" and act.ran:
                need("ORD7 post-only never takes", all(t["price"] == act.do["price"] for t in act.trades) and not self.answer_trades(act), act, act.trades)
            if outcome == "insufficient_funds":
                need("ORD1 a funded action is not refused for funds", self.run["opening"].get(act.owner) != FUNDS["rich"], act)
            if "expired" in (outcome, act.answer.get("reason")):
                need("ORD5 only an order past its time is refused as expired", (act.do.get("expires_at") or act.do.get("at") or LATE) <= end, act)
            if old and outcome == "nothing_to_cancel" and not (act.type == "reduce" and lots(act.do) == BAR):
                need("ORD4 after nothing_to_cancel the order neither rests nor fills", not any(place(self.settled[t["id"]][act.group]["at"]) > act.answered for t in old.trades)
                     and not old.least(end, end, 2) and not NEVER > old.rested > act.answered, act, old)
            if old and outcome == "nothing_to_replace":
                need("EDIT5 nothing_to_replace is said only of an offer that is over or ending", old.rested > act.at or not old.least(end + 4600, end + 4600, 2) or self.stalls(start, end + 4600, 0, act.groups | old.groups), act, old, old.closing)
            if old and outcome == "already_filled":
                placed = old  # An edit of an edit that still waits counts what the offer before that has traded.
                while placed.receipt == NEVER and placed.answered > act.answered and not placed.do.get("full_size") and placed.do.get("replaces") in acts:
                    placed = acts[placed.do["replaces"]]
                need("ORD3 already_filled is true", placed.do["market"] == act.do["market"] and placed.counted + placed.filled >= lots(act.do), act, placed, placed.filled, placed.counted)
            if old and outcome == "superseded":
                need("EDIT4 superseded is said only of an edit that would undo a reduction", act.do.get("kept_size")
                     and (old.size + old.counted < lots(act.do) or any(it.at < act.answered for it in self.enders[old.id] if it.type == "reduce")), act, old)
            if old and act.type == "reduce" and not act.ran and outcome != "duplicate":
                heir = getattr(old, "heir", None)
                if old.rested < act.at and heir and heir.at > act.at and outcome == "nothing_to_replace":
                    ends = self.books[old.do["market"]].ends[old.id]
                    edit = min((it.released for it in ends if it.new == heir.id), default=LATE)
                    has_run = any(it.kind == "reduce" and it.lots == lots(act.do) and it.released < edit for it in ends)
                    # The order may expire between the reduction's turn and its answer.
                    if need("FAIR6/EDIT4 no later edit passes a reduction", has_run and (old.do.get("expires_at") or LATE) <= act.answer["time"], act, old, old.closing, heir, ends):
                        need("CORE4 a refused reduction has held no trade back", old.counted + old.filled < lots(act.do), act, old, old.filled)
            if outcome == "cancelled_first":
                def is_cancel(it: Act) -> bool:
                    is_waiting = act.at < it.at and (act.tif == "post_only" or self.run["opening"][act.owner] != FUNDS["rich"] or act.waits_behind
                                                     or any(due <= act.answer["time"] <= firing for due, firing in self.late[act.owner, act.group]))
                    return it.type == "cancel" or lots(it.do) == BAR and it.at < act.at or lots(it.do) < lots(act.do) and (is_waiting or act.tif in ("ioc", "fok"))

                need("ORD4 cancelled_first needs a cancel", any(it.at < act.answered and is_cancel(it) for it in self.enders[act.id]), act, self.enders[act.id])
            is_lapsed = (guard := self.lapse(act, False)) and guard.due <= act.answer["time"] or act.setting and acts[act.setting].outcome != "acknowledged"
            if "stopped" in (outcome, act.answer.get("reason")) and act.session and not is_lapsed:
                need("ORD13 a stop spares an order that was signed after it", any(not self.is_later(act, by, stop) and stop["time"] <= end and stop["market"] in (None, *(it["market"] for it in act.limits))
                     for g in {SYMBOLS.index(payer(it)) for it in act.limits} for _, stop, by in self.stops[act.owner, g]), act)
            if act.answer.get("reason") in ("group_unreachable", "fill_aborted"):
                faults = self.stalls(start, end, 0, act.groups)
                name = ("K overload-is-called-unreachable" if faults and all(it[2] in SURGES for it in faults) else
                        "K takers-are-refused-after-a-healing" if not faults and self.stalls(start, end, 2500, act.groups) else "FILL9 no fill fails among groups that reach each other")
                need(name, faults and name[0] != "K", act, act.answer, [it[2:] for it in self.run["faults"] if it[0] * 1000 <= end and start <= it[1] * 1000 + 15_000])
            if act.type in ORDERS and "overloaded" in (outcome, act.answer.get("reason")):
                need("K takers-are-refused-around-a-surge" if self.run["options"]["whale"] else "OPS10 no order is refused as overloaded with no fault or surge", self.stalls(start, end, 10_000), act)
            if outcome == "offer_gone":
                # Some offer that it named must have had no lots that were open from then on.
                named = [acts[id] for leg in act.limits for id in leg.get("offers") or [leg.get("offer")] if id]
                def is_back(it: Act) -> bool:
                    later = sum(lots(t) for t in it.trades if self.books[it.do["market"]].time(self.books[it.do["market"]].pick(t)[0]) > end + 100)
                    return it.heard < act.sent and bool(later or it.least(end + 6000, end + 6000, 2)) and not self.is_ending(it, end) and end + 6000 < self.ended
                need("BOOK4 offer_gone is said only of an offer that stays gone", not all(map(is_back, named)), act, named)
            if act.type in ("place", "take") and act.ran and not old and act.escrow_time > act.admitted["time"] and (act.filled < act.size or act.trades):
                got = max((rank({**t, "side": OTHER[act.do["side"]]}) for t in act.trades), default=LATE) if act.filled >= act.size else LATE
                lost = [t for t in self.tape(act.do["market"], act.admitted["time"], act.escrow_time) if t["taker_side"] == act.do["side"] and t["maker"]["owner"] != act.owner
                        and acts[t["taker"]["order"]].sent > act.admitted["time"] and crosses(act.do, it := acts[t["maker"]["order"]].do) and rank(it) < got]
                need("K waiting-order-has-no-place", not lost, act, lost[:1])
        for (market, side), offers in list(self.halves.items()):
            for o in offers:
                start, end = o.rested_time + 1, o.rested_time + 10_000
                if o.least(start, end, 2) and not self.stalls(start, end, 0, o.groups) and end < self.run["history"][o.group][-1]["time"]:
                    crossed = [it for it in self.near(market, OTHER[side], start) if crosses(o.do, it.do) and it.least(start, end, 2)]
                    need("ORD8 no book stays crossed for 10 s", not crossed, o, crossed)
        for act in self.undersized:
            need("CORE8 an edit that has closed as contended is not answered as resting", act.rested == NEVER or not act.closing or act.closing["cause"] != "contended", act, act.closing)
            need("EDIT7 an edit that counted lots which never traded does not stay", act.closing and act.closing["cause"] == "contended" or act.rested == NEVER and act.answer.get("reason"),
                 act, act.counted, act.filled, act.size, act.closing, acts[act.do["replaces"]], self.traded[act.do["replaces"]])
        for act, by in self.cancelled_by_reduction:
            need("EDIT3 a reduction cancels an order only if that has traded the new size", lots(by.do) <= act.counted + act.filled, by, act, act.closing, act.filled, act.counted)
        for act, key in self.taken_back:
            left = [a for a in self.named[key] if a.signed < act.drafted and a.least(act.answer["time"] + 6000, act.answer["time"] + 6000, 2)]
            need("CORE5 after a cancel by client id no earlier order is open under that id", not left, act, left)
        by_owner = defaultdict(list)
        for act in (it for it in acts.values() if it.type in ORDERS and it.ran):
            by_owner[act.owner].append(act)
        for (owner, group), stops in self.stops.items():
            for when, stop, by in stops:
                over = by.answered if by else NEVER
                for act in (it for it in by_owner[owner] if stop["market"] in (None, *(leg["market"] for leg in it.limits)) and self.is_earlier(it, by, stop)):
                    if act.group == group and act.rested != NEVER and act.left > when and (not act.free or act.free[-1][2] or act.free[-1][0] > stop["time"]):
                        if by:
                            need("ORD12 a cancel-all is answered once every earlier order has closed", act.rested < over and (act.closed and place(act.closed["at"]) < over
                                 or act.filled >= act.size and all(place(self.settled[t["id"]][group]["at"]) < over for t in act.trades)), by, by.answer, act, act.closed)
                        else:
                            need("ORD14 a switch ends every earlier order in 10 s", not act.least(stop["time"] + 10_000, stop["time"] + 10_000, 2)
                                 or stop["time"] + 10_000 > self.run["history"][group][-1]["time"], stop, act, act.closing)
                    for t in act.trades if act.trades and act.trades[-1]["time"] > stop["time"] - 60_000 else ():
                        side = t["taker_side"] if t["taker"]["order"] == act.id else OTHER[t["taker_side"]]
                        if payer({**t, "side": side}) == SYMBOLS[group] and stop["market"] in (None, t["market"]) and place((it := self.first_seen[t["id"].rsplit("-", 2)[0], group, "filled"])["at"]) > when:
                            if not by:
                                done = self.switch_dones.get(stop["at"], {}).get("finished", ())
                                need("ORD21 a fired switch lists the trades that followed it", any((f["fill"], f["order"]) == (it["fill"], act.id) for f in done), stop, act, it["at"], it["fill"], done)
                                continue
                            need("ORD12 nothing trades after a cancel-all's answer, which lists what finished", place(it["at"]) < over
                                 and any((f["fill"], f["order"]) == (it["fill"], act.id) for f in by.answer.get("finished", ())), by, by.answer, act, it["at"], it["fill"])
        for act in (it for it in acts.values() if it.rested != NEVER):
            if (guard := self.lapse(act)) and (time := guard.due + 10_000) < self.run["history"][act.group][-1]["time"] and not self.stalls(guard.due, time, 0, act.groups):
                need("SES5 a session's switch ends its orders in 10 s", not act.least(time, time, 2), act, vars(guard))
            if (expiry := act.do.get("expires_at")) and act.filled < act.size and expiry + 10_000 < self.run["history"][act.group][-1]["time"]:
                need("ORD5 an offer expires on time", act.closing and (act.closing["time"] < max(expiry, act.rested_time) + 1000 or self.stalls(expiry, expiry + 1000, 5000, act.groups)), act, act.closing)
        for act in (it for it in acts.values() if it.effects):
            need("D8 no order lists own offers", not act.effects["own_offers"], act)

    def tape(self, market: str, start: float, end: float) -> list[Any]:
        rows = self.by_market[market]
        return list(rows[bisect_left(rows, start, key=lambda it: it["time"]):bisect_left(rows, end, key=lambda it: it["time"])])

    def met(self, act: Act, start: float, end: float) -> bool:
        """Whether an order that crosses it was in the book, and ended before it had its answer."""
        return any(it.act and crosses(it.act.do, act.do) and it.act.tif in ("gtc", "post_only") and it.act.admitted["time"] <= end and it.act.answer["time"] >= start - 30
                   for it in self.books[act.do["market"]].of.values())

    def is_matched(self, offer: Act, start: float, end: float) -> bool:
        return any(t["taker"]["order"] == offer.id and t["time"] <= end and self.settled[t["id"]][offer.group]["time"] >= start for t in offer.trades)

    def near(self, market: str, side: str, time: float) -> list[Act]:
        """The offers that may have been open at that time."""
        key = market, side, time // 1000
        if key not in self.nearby:
            self.nearby[key] = [o for o in self.halves[market, side] if o.rested_time < (key[2] + 1) * 1000 and o.left_time >= key[2] * 1000]
        return self.nearby[key]

    def replies(self) -> None:
        need, acts = self.need, self.acts
        seen: list[list[tuple[float, int]]] = [[] for _ in SYMBOLS]
        told: dict[str, float] = {}
        for _, began, ended, broker, ids, status, reply in (it for it in self.events if it[0] == "post"):
            need("API a sound request gets no 4xx or 500", status in (0, 200, 503, 504), status, reply)
            for id, said in zip(ids, reply.get("answers", ())):
                act, first, code = acts[id], acts[said["id"]], said.get("error", {}).get("code")
                if said["status"] == "answered":
                    act.heard = min(act.heard, ended * 1000)
                    need("CORE3 every answer is history's", said["record"] == first.answer and (first is act or (act.answer or {}).get("first") == first.id), act, said["record"], first.answer)
                    named = acts.get(first.do.get("order"))
                    names_retry = said["record"].get("names_retry") and named and (named.outcome == "duplicate" and named.answer["first"] == said["record"]["first"]
                                                                                  or not named.ran and said["record"]["first"] in self.offers_before(named))  # O9: a refused edit's id.
                    heir = acts.get(said["record"].get("first"))
                    need("NAME6 a retry of an order that has an heir gets its own answer" if heir and heir.do.get("inherits") == act.name else
                         "CORE5 a retry gets the first answer", said["record"]["type"] != "duplicate" or names_retry
                         or heir.type not in (*ORDERS, "transfer") and ended * 1000 > heir.answer["time"] + 20_000
                         or self.is_pruned(acts[said["record"]["first"]].answer, ended), act, said)
                    seen[act.group].append((ended, place(said["record"]["at"])[0]))
                    if not need("CORE8 an answer has a result", result := said["result"], act, said):
                        continue
                    need("CORE8 a result has its trades", result["paged"] or {t["id"] for t in result["trades"]} == self.answer_trades(first), act, result)
                    for trade in result["trades"]:
                        told[trade["id"]] = min(told.get(trade["id"], LATE), ended)
                    need("D8 no order lists own offers", not result.get("own_offers_cancelled") and not result.get("own_offers_ending"), act, result)
                    if first.type in ("place", "take") and first.ran:
                        filled, resting, released = (int(result[k]) // LOT for k in ("filled", "resting", "released"))
                        need("CORE8 a result's status fits its sizes", filled == sum(map(lots, result["trades"])) + self.unlisted(first) and (first.receipt == NEVER or filled + resting + released == lots(first.do) - (int(result["replaced"]["counted"]) // LOT if first in self.undersized else first.counted)
                             and result["status"] == ("resting" if resting else "unfilled" if not filled else "cancelled" if released else "filled")), first, result)
                elif said["status"] == "never_ran":
                    need("CORE4 never_ran is true", not first.admitted, first, said)
                elif said["status"] == "offer_gone":
                    need("FILL6 after an early offer_gone nothing has filled", not first.trades, first)
                    tries = [it for it in self.tries[first.owner, first.name] if it.trades and it.signed < began * 1000] if first.name else []
                    need("FILL6/CORE5 no early offer_gone for a retry of a claim that filled", not tries, first, tries)
                else:
                    need("CORE1 no answer conflicts", code != "conflict", act, said)
                    if not said["might_run"]:
                        need("CORE4 what is said to have done nothing did nothing", not first.ran or first.type not in (*ORDERS, "transfer") and first.outcome not in ("closed", "reduced"), first, said)
        for rows in seen:
            rows.sort()
            rows[:] = zip([it[0] for it in rows], accumulate((it[1] for it in rows), max))
        by_owner, by_market = defaultdict(list), self.by_market
        for trade in sorted((t for trades in self.fills.values() for t in trades.values()), key=lambda it: it["time"]):
            for rows in (by_owner[trade["taker"]["owner"]], by_owner[trade["maker"]["owner"]], by_market[trade["market"]]):
                rows.append(trade)

        def recent(trades: list[Any], time: float) -> list[Any]:
            span = 30_000 if self.stalls(time * 1000 - 30_000, time * 1000) and len(trades) < 2000 else 3000
            return trades[bisect_left(trades, time * 1000 - span, key=lambda it: it["time"]):bisect_left(trades, time * 1000 + span // 3, key=lambda it: it["time"])]

        def shows(part: Any, trade: Any) -> bool | None:
            it = self.settled[trade["id"]].get(int(part["at"][0]))
            return it and place(it["at"])[0] <= place(part["at"])[0]

        for _, began, ended, broker, kind, about, status, reply in (it for it in self.events if it[0] == "read" and it[4] != "stranger"):
            if not need("API a sound read gets no 4xx or 500", status in (0, 200, 503, 504), kind, about, reply) or status != 200:
                continue
            if kind in ("fills", "trades"):
                group = SYMBOLS.index(about[1] if kind == "fills" else about[:3])
                true = [t for t in (by_owner[about[0]] if kind == "fills" else by_market[about]) if group in self.settled[t["id"]]]
                ids = [it["id"] for it in reply[kind]]
                height = {t["id"]: place(self.settled[t["id"]][group]["at"])[0] for t in true}
                if need("CORE15 a list has true trades, once each", len(set(ids)) == len(ids) and set(ids) <= set(height), kind, about, ids):
                    low, high = (min(map(height.get, ids)), max(map(height.get, ids))) if ids else (NEVER[0], 0)
                    due = {id for id, at in height.items() if (at > low or not reply["next"]) and (at < high or told.get(id, LATE) < began and id.rsplit("-", 2)[0] not in reply["in_doubt"])}
                    need("CORE9 a list of trades leaves none out", due <= set(ids), kind, about, broker, began, due - set(ids))
                continue
            parts = reply["balances"] if kind == "balances" else [reply["bids"], reply["asks"]] if kind == "depth" else [reply]
            trades = recent(by_owner[about], began) if kind in ("balances", "orders") else acts[about].trades if kind == "fate" else []
            for part in parts:
                group, height = int(part["at"][0]), place(part["at"])[0]
                n = bisect_left(seen[group], (began,))
                need("CORE9 a read is newer than its question", not n or seen[group][n - 1][1] <= height, kind, part["at"], broker)
                for t in trades:
                    side = t["taker_side"] if about in t["taker"].values() else OTHER[t["taker_side"]]
                    if told.get(t["id"], LATE) < began and (kind == "balances" or payer({**t, "side": side}) == SYMBOLS[group] and about in t["maker"].values()):
                        need("CORE9 a read shows a fill that was answered, or names it", shows(part, t) is not False or t["id"].rsplit("-", 2)[0] in part["in_doubt"], kind, part["at"], t)
                if kind == "balances" and (rows := self.balances[about, group]) and (n := bisect_right(rows, height, key=lambda it: it[0])):
                    need("CORE9 a balance is history's", all(rows[n - 1][1][k] == part[k] for k in ("escrowed", "sequence")) and int(rows[n - 1][1]["free"]) <= int(part["free"]), part, rows[n - 1])
            if kind == "balances" and reply["whole"]:
                need("CORE10 whole balances show no trade by halves", not (halves := [t for t in trades if {True, False} <= {shows(part, t) for part in parts}]), reply, halves)
                for fill, legs in groupby(sorted((t for t in trades if t["taker"]["owner"] == about), key=lambda t: t["id"]), lambda t: t["id"].rsplit("-", 2)[0]):
                    need("CORE10 whole balances show no sweep by halves", not {True, False} <= {shows(part, t) for t in legs for part in parts}, reply, fill)
            if kind == "watermark":
                need("CORE24 no trade settles behind the watermark", not (late := [t for t in recent(by_market[about], began) if t["time"] < reply["before"] and not shows(reply, t)]), reply, late)
        for event in self.events:
            if event[0] == "read" and event[4] == "stranger":
                need("PRIV a stranger is not served a private account", event[6] != 200, event)
            elif event[0] == "spend":
                need("CORE9 proceeds can be spent at once", acts[event[1]].outcome != "insufficient_funds", acts[event[1]], acts[event[2]])
            elif event[0] == "stream" and (got := event[4])["type"] in ("update", "snapshot", "heartbeat"):
                topic, last = event[2], event[3]
                need("API a stream has no gap or repeat", got["type"] == "snapshot" or got["sequence"] == last + (got["type"] == "update"), event)
                if topic["channel"] == "account" and got["type"] != "heartbeat" and got["sequence"]:
                    rows = self.balances[topic["account"], SYMBOLS.index(topic["asset"])]
                    need("API an account's stream is history's", all(rows[got["sequence"] - 1][1][k] == got[k] for k in ("sequence", "free", "escrowed")), event)
                if topic["channel"] == "book" and got["type"] != "heartbeat" and (known := self.depths[topic["market"], topic["side"]].get(got["sequence"])):
                    need("API a book's stream is history's", got["levels"] == known[0]["levels"] if got["type"] == "update" else {int(x["price"]): lots(x) for x in got["levels"]} == known[1], event, known)

    def all(self) -> Counter[str]:
        for problem in self.run["problems"]:
            self.need("R1 peers live, catch up and pass the audit", False, problem)
        for it in self.run.get("probes", ()):
            self.need("B1 in the end one order takes every offer", it[2:] == (None, []), it)
        self.load()
        self.completions = {it["id"]: it for it in self.records.values() if it["type"] == "completed"}
        self.nearby, self.heirs, self.enders, self.tries = {}, defaultdict(list), defaultdict(list), defaultdict(list)
        self.named, self.all_trades, self.undersized, self.cancelled_by_reduction, self.taken_back = defaultdict(list), defaultdict(list), [], [], []
        self.switch_dones = {it["stopped"]: it for it in self.records.values() if it["type"] == "switch_done"}
        self.by_market = defaultdict(list)
        for trade in (t for trades in self.fills.values() for t in trades.values()):
            for party in ("taker", "maker"):
                self.all_trades[trade[party]["order"]].append(trade)
        for act in self.acts.values():
            self.heirs[act.do.get("replaces")].append(act)
            self.enders[act.do.get("order")].append(act)
            self.tries[act.owner, act.name].append(act)
            for name in (act.name, act.do.get("inherits")) * (act.type in ORDERS):
                self.named[act.owner, act.signer, name].append(act)
        for act in (it for it in self.acts.values() if it.do.get("order_client_id")):
            for order in self.named[act.owner, act.signer, act.do["order_client_id"]]:
                self.enders[order.id].append(act)
        if self.run["history"]:
            for group in range(len(self.run["history"])):
                self.follow(group)
            self.replies()
            record10_books.judge(self)
            self.actions()
            if self.run["options"].get("clients"):
                import record10_clients
                record10_clients.judge(self)
            for name in ("fix", "node", "page"):
                if self.run["options"].get(name):
                    __import__(f"record10_{name}").judge(self)
        # A run that tried little, or whose faults did not happen, shows nothing.
        self.need("RUN the load traded, and each process left its record", len(self.settled) >= 100 and all(it in {e[0] for e in self.events} for it in (
            "signed", "post", "read", "stream", *["py", "watch"] * bool(self.run["options"]["clients"]))), len(self.settled))
        for it in self.events:
            if it[0] == "crash":
                self.need("RUN no task of the load fails", False, it[1])
        for fault in self.run["faults"]:
            self.need("RUN each fault was made as planned", "FAILED" not in fault[4], fault)
        if self.shown:
            print(dict(Counter(act.outcome for act in self.acts.values()).most_common()))
            print(f"{len(self.acts)} actions, {len(self.settled)} trades, {len(self.run['faults'])} faults, {sum(self.checked.values())} checks of {len(self.checked)} kinds")
            for promise, count in sorted(self.broken.items()):
                print(f"  {count:6} of {self.checked[promise]:7}  {promise}")
        return self.broken


def read(folder: Path) -> tuple[Any, list[Any]]:
    gc.disable()
    return pickle.loads((folder / "run").read_bytes()), [it for file in sorted(folder.glob("events-*")) for it in pickle.loads(file.read_bytes())]


def judge(folder: Path, shown: int = 3) -> Counter[str]:
    return Judge(*read(folder), shown).all()
