"""Judges price and time as a trader would: each order against one instant exchange, with hindsight.

The keeper's `Ran` records are used for two things only. They propose the moment at which each order ran, which is
first held against the clients' clocks. And they say who held what at that moment, which only names a flag's cause.
An offer was *passed* if it was in the book and had lots that no earlier order got in the end. Rules are book.md's, of format 8.
"""

from __future__ import annotations

from bisect import bisect_left
from collections import defaultdict
from typing import Any

from record10_load import LOT, OTHER, SYMBOLS

LATE = float("inf")
ENDS = ("end", "reduce", "replace", "stop")
RESTING = ("gtc", "post_only")


def lots(it: Any) -> int:
    return int(it["size"]) // LOT if "size" in it else int(it["size_lots"])


def rank(it: Any) -> int:
    """An offer's price, so that less is better."""
    return int(it["price"]) * (1 if it["side"] == "sell" else -1)


def crosses(one: Any, other: Any) -> bool:
    return one["market"] == other["market"] and one["side"] != other["side"] and rank(one) + rank(other) <= 0


class Entry:
    released = ended = LATE
    new = old = fill = act = None
    held = settled = is_down = is_barred = has_yielded = False

    def __init__(self, ticket: Any, fields: Any, entered: int) -> None:
        self.side, self.entered, self.picks = ticket[0], entered, []
        self.__dict__.update(fields)

    def __repr__(self) -> str:
        return f"[{self.kind} {self.entered}..{self.released} {self.act or self.old or ''}]"


class Book:
    def __init__(self, judge: Any, market: Any, moves: list[Any]) -> None:
        self.j, self.name, self.delay = judge, market["name"], market.get("cancel_delay_ms", 0)
        self.delay *= self.delay != 1001  # That means the fence alone (formats.md).
        self.groups = [SYMBOLS.index(it) for it in self.name.split("/")]
        self.times, self.places = [it[0] for it in moves], [it[1] for it in moves]
        self.entries: dict[Any, Entry] = {}
        self.picked: dict[Any, Any] = {}  # Fill and side: the position of its picks, and the entry that made them.
        self.failed: list[Any] = []  # From, until, and the entry or None, of picks that did not all settle.
        self.crossings: list[Any] = []
        self.of: dict[str, Entry] = {}
        self.ends: dict[str, list[Entry]] = defaultdict(list)
        self.stops: dict[Any, list[Entry]] = defaultdict(list)
        self.downs: list[list[float]] = []
        last, open, unbound, self.uncrosses = None, {}, [], set[float]()
        for pos, (_, _, (kind, *it)) in enumerate(moves):
            if kind == "entered":
                entry = self.entries[it[0]] = Entry(it[0], it[1], pos)
                entry.act, entry.came_down = judge.acts.get(entry.new), bool(self.downs) and self.downs[-1][1] == LATE
                judge.need("D8 no entry is of format 7", entry.kind in ("place", "sweep", "veto", "warning", *ENDS), entry)
                self.ends[entry.old].append(entry)
                if entry.kind == "stop":
                    self.stops[entry.owner.lower(), entry.side].append(entry)
            elif kind == "released":
                last = self.entries[it[0]]
                last.released, last.is_down = pos, bool(self.downs) and self.downs[-1][1] == LATE
                if last.kind in ("place", "replace"):
                    self.of[last.new] = last
            elif kind == "waits":
                self.entries[it[0]].held |= bool(it[1])
                self.entries[it[0]].has_yielded |= not it[1]
            elif kind == "barred":
                self.entries[it[0]].is_barred = True
            elif kind == "swept":
                last.picks = it[0]
                judge.need("D8 no order lists own offers", not it[1], last)
                self.picked[last.fill, last.side] = pos, last
            elif kind == "sweep_ended" and it[0] in self.entries:
                self.entries[it[0]].ended, self.entries[it[0]].settled = pos, it[1]
            elif kind == "uncrosses":
                last = None
                self.uncrosses.add(self.time(pos))
            elif kind == "bound":
                trades = list(judge.fills.get(it[1], {}).values())
                if len(trades) < it[0] or it[1] in judge.short:
                    self.failed.append(span := [pos, LATE, last])
                    open.__setitem__(it[1], span) if it[1] else unbound.append(span)
                if trades:
                    self.picked[it[1], trades[0]["taker_side"]] = pos, last
                    self.crossings += [(pos, trades)] * (last is None)
            elif kind == "fill_ended" and it[0] in open:
                open.pop(it[0])[1] = pos
            elif kind == "unbound" and unbound:
                unbound.pop(0)[1] = pos
            elif kind == "down" and not (self.downs and self.downs[-1][1] == LATE):
                self.downs.append([pos, LATE])
            elif kind == "up" and self.downs:
                self.downs[-1][1] = min(pos, self.downs[-1][1])

    def has_expired_in_line(self, entry: Entry) -> bool:
        act = entry.act
        return (entry.kind == "place" and "expired" in (act.outcome, act.answer.get("reason")) and not act.trades
                and self.time(entry.entered) < (act.do.get("expires_at") or LATE) <= self.time(entry.released))

    def pick(self, trade: Any) -> tuple[float, Any]:
        return self.picked.get((trade["id"].rsplit("-", 2)[0], trade["taker_side"]), (-1, None))

    def time(self, pos: float) -> float:
        return self.times[min(int(pos), len(self.times) - 1)] if pos < LATE else LATE

    def stalls(self, start: float, end: float, after: float = 0) -> list[Any]:
        return list(self.j.stalls(start, end, after, self.groups))

    def is_saved(self, offer: Any) -> bool:
        ran = self.time(self.of[offer.id].released) if offer.id in self.of else None
        return bool(ran and offer.do["side"] == "buy" and offer.rested_time < LATE and not ran <= offer.rested_time <= ran + 300 and self.stalls(offer.escrow_time, offer.rested_time))

    def is_ruled_out(self, offer: Any) -> bool:
        """Whether the book may have ended a saved bid. Its group must then close it, once it can hear of that (B1)."""
        if not self.is_saved(offer) or (entry := self.of[offer.id]).is_down:
            return False
        asks = self.own_in_way(offer, offer.do, entry.released) if offer.tif == "gtc" else [
            it for it in self.j.halves[self.name, "sell"] if crosses(it.do, offer.do) and it.escrow_time <= self.time(entry.released) <= it.left_time + 30]
        heard = offer.rested_time
        while (later := max((it[1] * 1000 + 5000 for it in self.stalls(heard, heard, 5000)), default=heard)) > heard:
            heard = later
        return bool(asks) and (offer.left_time <= heard or heard > self.j.run["history"][offer.group][-1]["time"])

    def out(self, offer: Any, surely: bool = True) -> float:
        """The first position from which its owner had taken it back."""
        entry, cause = self.of.get(offer.id), offer.closing and offer.closing["cause"]
        by = offer.closing and self.j.acts.get(offer.closing["cancel"])
        ends = [it.released for it in self.ends[offer.id] if (it.kind != "reduce" or by and by.type == "reduce" and it.lots == lots(by.do))
                and not (it.act and it.act.outcome == "would_take")]  # That leaves the old offer as it was (D12).
        if offer.stop or cause in ("cancel_all", "dead_mans_switch"):
            def covers(stop: Entry) -> bool:
                is_through, session, place = stop.scope
                is_own = offer.session and offer.session[0] == session
                return not offer.session or (is_own and offer.session[1] + 1 <= place if is_through else not (is_own and offer.session[1] + 1 >= place))

            ends += [it.released for it in self.stops[offer.owner.lower(), offer.do["side"]] if entry and it.entered > entry.entered and covers(it)]
        # A bid that its group answered alone (D18) may have been ended by its book, at an ask that it would take or at its owner's.
        is_unsure = surely and offer.is_ruled_out
        if is_unsure or cause in ("would_take", "self_trade") or not ends and cause == "contended":
            return max([-1, *(self.pick(t)[0] for t in offer.trades)])  # It ended on arrival, or in a cross.
        return min(ends, default=LATE)

    def left(self, offer: Any, pos: float, behind: float = -1) -> int:
        """Its lots that no order from before that moment got. A sweep is also `behind` the entries that wait (D15)."""
        size = min([offer.placed, *(it.lots - offer.counted for it in self.ends[offer.id] if it.kind == "reduce" and it.released < pos),
                    *(it for when, it in offer.shrunk if when <= self.time(pos))])
        for trade in offer.trades:
            at, entry = self.pick(trade)
            size -= lots(trade) * (at < pos or bool(entry) and entry.entered < behind)
        return size

    def is_live(self, offer: Any, pos: float, surely: bool = True) -> bool:
        time = self.time(pos)
        if offer.id not in self.of and any(it.admitted and it.admitted["time"] <= time for it in self.j.enders[offer.id] + self.j.heirs[offer.id]):
            return False  # A bid that was taken back in an outage is never sent (D19).
        if not surely:  # It may have closed in the same commit.
            return pos < offer.last_out and time < (offer.do.get("expires_at") or LATE) and not (offer.closing and offer.closing["time"] < time)
        return pos < offer.out and not (offer.id not in self.of and self.j.is_ending(offer, time)) and time < (offer.do.get("expires_at") or LATE) and not (offer.closing and offer.closing["time"] <= time)

    def place(self, offer: Any) -> tuple[int, float]:
        entry = self.of.get(offer.id)  # An edit that arrives while its book is down has the rank of its arrival (D16).
        return rank(offer.do), LATE if not entry else entry.entered if entry.kind == "replace" and entry.came_down and entry.is_down else entry.released

    def cause(self, taker: Any, entry: Any, offer: Any, pos: float, is_better: bool) -> tuple[str, Any]:
        """Who had the offer's lots at that moment, and did not keep them. Only a known issue's own case is spared."""
        side = OTHER[offer.do["side"]]
        if failed := [it for it in self.failed if (it[0] < pos < it[1] or it[2] is entry is not None or it[0] == pos) and (not it[2] or it[2].side == side or it[2].new == offer.id)]:
            is_fault = any(self.stalls(self.time(it[0]), self.time(pos) + 3500, 5000) for it in failed)
            return "K order-passes-size-that-comes-back" if is_fault else "PRICE no fill fails with no fault, and so costs another order its price", failed
        may_pass = taker.type == "sweep" and not entry.alone and not is_better
        if taker.type == "sweep" and entry.alone and not is_better and self.time(pos) >= self.time(entry.entered) + 1000:
            return "C5 a sweep of one book waits as an order does", entry
        if sweeps := [it for it in self.tied.get(offer.id, ()) if it.released < pos < it.ended]:
            if not entry and any(self.stalls(self.time(it.released), self.time(pos), 3000) for it in sweeps):
                return "K order-passes-size-that-comes-back", sweeps  # In a cross, after an outage (D16).
            return "ORD2 a sweep of several books passes no older offer at its price" if may_pass else "D15 no order goes past lots that a sweep has picked", sweeps
        may_have_gone_back = may_pass and entry.entered + 1 < entry.released  # D15: it is then behind later entries too.
        if taker.type == "sweep" and (waiters := [it for it in self.holders if it.entered < (pos if may_have_gone_back else entry.entered) and pos < it.released and (
                it.old == offer.id or it.kind == "stop" and (it.owner, it.side) == (offer.owner.lower(), offer.do["side"])
                or it.act and it.side == side and any(crosses(leg, offer.do) for leg in it.act.limits))]):
            return "ORD2 a sweep of several books passes no older offer at its price" if may_pass else "D15 a sweep does not go past lots that a waiting entry leaves", waiters
        return "PRICE an order gets the best offers" if is_better else "TIME of offers at one price the oldest trades first", None

    def own_in_way(self, taker: Any, wanted: Any, pos: float) -> list[Any]:
        """The offers of its owner's that it could have met, best first. Some end or fill before their answers."""
        named = wanted.get("offers") or wanted.get("offer") and [wanted["offer"]]
        return sorted((it for it in self.owned[taker.owner, OTHER[wanted["side"]]] if self.of[it.id].released < pos and crosses(it.do, wanted)
                       and (not named or it.id in named) and self.is_live(it, pos, False) and self.left(it, pos) > 0), key=self.place)

    def judge_taker(self, taker: Any, entry: Any, pos: float, trades: list[Any], wanted: Any, is_short: bool, offers: Any, stop: Any = None) -> None:
        """An order that `is_short` wanted more, up to its limit or to the own offer at which it had to `stop`."""
        j, named = self.j, wanted.get("offers") or wanted.get("offer") and [wanted["offer"]]
        worst = max((self.place(j.acts[t["maker"]["order"]]) for t in trades), default=(-LATE, 0))
        flags: dict[str, Any] = {}
        for offer in offers:
            since = self.of[offer.id].released if offer.id in self.of else LATE
            if not crosses(offer.do, wanted) or named and offer.id not in named or stop and self.place(offer) >= self.place(stop):
                continue
            is_promised = offer.heard < taker.sent < LATE and (not offer.do.get("quote") or offer.do["side"] == "sell")
            if not (entry and since < pos) and not is_promised:
                continue
            rests = is_short and taker.rested_time < LATE
            is_better = rank(offer.do) < worst[0] or is_short and not (rests and rank(offer.do) + rank(wanted) == 0)
            if not (is_better or is_short and since < pos or self.place(offer) < worst) or not self.is_live(offer, pos):
                continue
            if (left := self.left(offer, pos + 0.5, entry.entered if taker.type == "sweep" else -1)
                    - sum(lots(t) for t in trades if t["maker"]["order"] == offer.id and self.pick(t)[0] > pos)) > 0:
                name, why = ("TURN an answered offer is in the book for all later orders", None) if since > pos else self.cause(taker, entry, offer, pos, is_better)
                is_lapsed = any((it.due or LATE) <= taker.escrow_time for it in self.stops[offer.owner.lower(), "buy"] if it.entered > pos)  # D13
                if name == "K order-passes-size-that-comes-back" and wanted["side"] == "sell" and self.place(offer) < worst and not is_lapsed:
                    name = "F9 no sale goes past lots that come back"
                if why and name[0] == "K" and isinstance(why[0], Entry) and trades and abs(worst[0] - rank(offer.do)) > int(offer.do["price"]) // 20:
                    name = "FILL13 no order trades over 5% past lots that a sweep has"
                if since > pos and rests and not trades and offer.do["side"] == "buy" and self.stalls(offer.escrow_time, offer.heard):
                    name = "D17 a book is down while it lacks saved bids"
                elif offer.owner == taker.owner and not why:
                    name = "D8 an order stops at its owner's first offer"
                if not (name == "K order-passes-size-that-comes-back" and taker.tif == "post_only"):  # That ends as would_take if the lots come back (O6).
                    flags.setdefault(name, []).append((offer, left, why))
        if taker.tif == "fok" and not trades and sum(it[1] for rows in flags.values() for it in rows if it[0].owner != taker.owner) < lots(wanted):
            flags = {}
        for name in {"PRICE an order gets the best offers", "TIME of offers at one price the oldest trades first", "D8 an order stops at its owner's first offer", *flags}:
            j.need(name, name not in flags, self.name, self.places[int(pos)], "pos", pos, entry, "" if entry else taker, taker.answer.get("reason"), "got", [(lots(t), t["price"], t["maker"]["order"]) for t in trades], "passed", flags.get(name))

    def judge_own(self, offer: Any) -> None:
        """An offer that has rested ends as self_trade only as the later of two that cross (D16), or as a quote that met one on arrival."""
        entry, end = self.of.get(offer.id), offer.closing["time"]
        if entry and not entry.is_down and self.own_in_way(offer, offer.do, entry.released) and (offer.do.get("quote") or self.stalls(offer.escrow_time, offer.rested_time, 3000)):
            return
        earlier = [it for it in self.owned[offer.owner, OTHER[offer.do["side"]]] if crosses(it.do, offer.do) and self.time(self.of[it.id].released) <= end
                   and not (it.rested_time < LATE and offer.heard < it.sent < LATE and not offer.do.get("quote"))]
        self.j.need("B1/D8 an offer ends by self_trade only in a cross with an earlier one of its owner's",
                    entry and earlier and any(self.time(entry.released) <= it <= end + 30 for it in self.uncrosses), offer, offer.closing, entry, earlier[-3:])

    def judge_line(self, entries: list[Entry]) -> None:
        """D10: an end waits for its fence and delay, and nothing runs before an entry ahead of it that wants the same offers."""
        j, need = self.j, self.j.need
        bids = sorted((it for it in self.of.values() if it.side == "buy" and it.kind == "place" and it.act and it.act.escrow_time), key=lambda it: it.act.escrow_time)
        for end in (it for it in entries if it.kind in ENDS):
            came, ran = self.time(end.entered), self.time(end.released)
            offer, is_calm = j.acts.get(end.old), not self.stalls(came, ran, 5000)
            if offer and offer.id in self.of and offer.out == end.released and self.is_live(offer, end.released - 1, False) and self.left(offer, end.released) > 0 and is_calm:
                need("D10 an end waits for the market's delay", ran >= came + self.delay or self.delay == 1, self.name, end, came, ran)  # 1 ms is no delay.
                if end.side == "sell":
                    n = bisect_left(bids, came - 20, key=lambda it: it.act.escrow_time)
                    behind = [it for it in bids[max(0, n - 50):n] if it.entered > end.released]
                    need("D10/FAIR6 no end passes a bid that was placed first", not behind, self.name, end, behind)
            if offer and end.kind == "end":
                ripe = came + max(self.delay, 2000 * (end.side == "sell"))
                late = [it for t in offer.trades if t["maker"]["order"] == offer.id and (it := self.pick(t)[1]) and it.entered > end.entered and self.time(it.entered) > ripe]
                need("D10 nothing that joins after an end takes its offer", not late, self.name, end, late)
        for first in (it for it in self.of.values() if it.held and it.act and it.act.answer and it.act.tif != "post_only" and not it.has_yielded and not it.is_down):
            act = first.act
            got = [self.place(j.acts[t["maker"]["order"]]) for t in act.trades if self.pick(t)[1] is first]
            is_full = sum(lots(t) for t in act.trades if self.pick(t)[1] is first) >= act.placed
            if not act.ran or not act.placed or act.answer.get("reason") or act.type == "take" or any(it[2] is first for it in self.failed):
                continue
            between = entries[bisect_left(entries, first.entered, key=lambda it: it.released):bisect_left(entries, first.released, key=lambda it: it.released)]
            jumpers = [(it, maker) for it in between if it.entered > first.entered and it.side == first.side and it.act for t in it.act.trades if self.pick(t)[1] is it
                       and crosses((maker := j.acts[t["maker"]["order"]]).do, act.do) and maker.owner != act.owner and self.is_live(maker, first.released)
                       and (not is_full or rank(maker.do) < max(got)[0]) and self.place(maker)[1] < first.entered]
            # If an offer that it counted on expires, it reaches further than it would have.
            jumpers = [(it, maker) for it, maker in jumpers if not any(
                self.time(it.released) < (o.do.get("expires_at") or LATE) <= self.time(first.released) and self.place(o) < self.place(maker)
                and self.is_live(o, it.released) and self.left(o, it.released) > 0 for o in j.halves[self.name, maker.do["side"]])]
            need("D10/B6 no later order takes what one that waits would have got", not jumpers, self.name, first, jumpers[:2])

    def judge(self) -> None:
        j, need = self.j, self.j.need
        entries = sorted((it for it in self.entries.values() if it.released < LATE), key=lambda it: it.released)
        self.tied, self.owned = defaultdict(list), defaultdict(list)
        for entry in entries:
            for _, id, *_ in entry.picks * (not entry.settled):
                self.tied[id].append(entry)
        offers = [it for side in OTHER for it in j.halves[self.name, side]]
        for act in (it.act for it in self.of.values() if it.act and it.act.tif in RESTING):
            act.out, act.last_out = (self.out(act, it) if act.ran else -1 for it in (True, False))
            self.owned[act.owner, act.do["side"]].append(act)
        for offer in offers:
            offer.is_ruled_out = self.is_ruled_out(offer)
            offer.out = self.out(offer)
            entry = self.of.get(offer.id)
            offer.known = min(self.time(entry.released) if entry else LATE, offer.heard)
        for offer in offers:
            for trade in offer.trades:
                need("TURN each trade is a pick of its book", self.pick(trade)[0] >= 0, trade)
            if offer.closing and offer.closing["cause"] == "self_trade":
                self.judge_own(offer)
        self.judge_line(entries)
        offers.sort(key=lambda it: -it.known)

        # The proposed moments must fit the clients' clocks.
        answered = sorted((it.act.heard, it.released, it) for it in entries if it.act and self.of.get(it.new) is it and it.act.ran and it.act.heard < LATE
                          and not (it.act.do.get("quote") and it.side == "buy")
                          and not self.has_expired_in_line(it))  # It did nothing, so it has no place to keep.
        latest: list[Any] = []
        for row in answered:
            latest.append(max([row[1:], *latest[-1:]], key=lambda it: it[0]))
        for entry in (it for it in entries if it.act and it.act.sent < LATE and it.kind != "sweep"):
            need("TURN an order runs after it was sent", self.time(entry.released) > entry.act.sent - 500, entry)
            n = bisect_left(answered, (entry.act.sent,))
            if n and latest[n - 1][0] > entry.released:
                first = latest[n - 1][1]
                # An order that was answered while its book was out of reach is judged by its trades.
                need("TURN an order that has its answer ran before all that are sent later", self.stalls(first.act.admitted["time"], first.act.heard, 6000), first, entry)

        moments = [(it.released, it, None) for it in entries if it.act and it.act.answer] + [(pos, None, trades) for pos, trades in self.crossings]
        holders = sorted((it for it in self.entries.values() if it.entered + 1 < it.released < LATE), key=lambda it: -it.entered)
        book: dict[str, list[Any]] = {side: [] for side in OTHER}
        self.holders: list[Entry] = []
        for n, (pos, entry, trades) in enumerate(sorted(moments, key=lambda it: it[0])):
            while offers and offers[-1].known <= self.time(pos):
                book[offers[-1].do["side"]].append(offers.pop())
            while holders and holders[-1].entered < pos:
                self.holders.append(holders.pop())
            if n % 16 == 0:
                self.holders = [it for it in self.holders if it.released >= pos]
                for side, half in book.items():
                    book[side] = [it for it in half if self.is_live(it, pos - 1) and (it.filled < it.size or any(self.pick(t)[0] >= pos for t in it.trades))]
            taker = entry.act if entry else j.acts[trades[0]["taker"]["order"]]
            if entry and entry.kind == "sweep":
                trades = [t for t in j.fills.get(entry.fill, {}).values() if (t["market"], t["taker_side"]) == (self.name, entry.side)]
                legs = [taker.limits[leg[0]] for leg in entry.legs]
                if trades and (len(legs) == 1 or len({it["price"] for it in legs}) == 1 and not any(it.get("offers") for it in legs)):
                    self.judge_taker(taker, entry, pos, trades, legs[0], False, book[OTHER[entry.side]])
                continue
            if entry and self.of.get(entry.new) is not entry:
                continue
            if entry and taker.do.get("expires_at"):
                need("ORD22 no order expires while it waits in the line", not self.has_expired_in_line(entry) or self.stalls(self.time(entry.entered), self.time(pos)), self.name, "pos", pos, entry)
            is_short, side, stop = False, taker.do["side"], None
            if entry:
                trades = [t for t in taker.trades if self.pick(t)[1] is entry]
                if taker.rested_time < LATE:
                    is_short = not entry.is_down and self.is_live(taker, pos + 1) and self.left(taker, pos) - sum(map(lots, trades)) > 0
                elif taker.ran:
                    is_short = taker.tif in (None, "ioc") and not taker.answer.get("reason") and taker.filled < taker.size
                else:
                    is_short = taker.outcome in ("not_enough_offered", "offer_gone")
                reason, is_calm = taker.answer.get("reason"), not self.stalls(self.time(entry.entered), taker.answer["time"], 5000)
                if reason == "self_trade" and not any(self.time(pos) <= it <= taker.answer["time"] for it in self.uncrosses):
                    own = self.own_in_way(taker, taker.do, pos)
                    is_stale = any(it.closed and it.closed["time"] < self.time(pos) and pos < it.last_out and self.left(it, pos) > 0 and crosses(it.do, taker.do)
                                   for it in self.owned[taker.owner, "buy"] if self.of[it.id].released < pos)
                    if need("D8 no order ends as self_trade at a bid that has closed" if is_stale else "D8 an order ends as self_trade only at an offer of its owner's", own, self.name, "pos", pos, entry):
                        is_short, stop = not is_stale, own[0]
                if reason == "contended" and taker.type == "place" and is_calm:
                    ties = [it for it in entries if it.picks and it.side == side and it.released < pos < it.ended and self.time(it.released) + 2250 <= self.time(pos)]
                    need("K edit-is-kept-from-taking" if entry.is_barred and entry.kind == "replace" else "D15 an order is contended only behind a sweep's pick of 2.25 s",
                         ties and not entry.is_barred, self.name, "pos", pos, entry)
            self.judge_taker(taker, entry, pos, trades, taker.do, is_short, book[OTHER[side]], stop)
            for trade in trades:
                maker = j.acts[trade["maker"]["order"]]
                # An older order of the same side that rests across the offer has the first right to it.
                older = [it for it in book[side] if it is not taker and it.heard < taker.sent < LATE and not it.do.get("quote") and it.tif == "gtc" and it.owner != maker.owner
                         and crosses(it.do, maker.do) and (rank(it.do) <= rank(taker.do) or maker.heard < taker.sent) and self.is_live(it, pos) and self.left(it, pos) > 0]
                is_tied = older and any(a < pos < b and self.stalls(self.time(a), self.time(pos) + 3500, 5000) for a, b, _ in self.failed)
                need("K order-passes-size-that-comes-back" if is_tied else "TURN no order goes ahead of an older one that rests across the same offer", not older,
                     self.name, "pos", pos, entry, taker, "got", maker, "passed", older)


def judge(j: Any) -> None:
    moves: dict[int, list[Any]] = defaultdict(list)
    for it in j.records.values():
        if it["type"] == "ran":
            moves[it["market"]] += [(it["time"], it["at"], move) for move in it["moves"]]
    j.books = {j.run["markets"][id]["name"]: Book(j, j.run["markets"][id], rows) for id, rows in moves.items()}
    for book in j.books.values():
        book.judge()
