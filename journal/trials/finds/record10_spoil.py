"""Spoils a sound record in one way at a time, to show that the judge names the promise that is then broken."""

from __future__ import annotations

import gc
from collections.abc import Callable
from pathlib import Path
from typing import Any

from record10_judge import LATE, Judge, read

WAYS: list[tuple[str, Callable[[Any], None]]] = []


def breaks(promise: str) -> Callable[[Callable[[Any], None]], None]:
    return lambda way: WAYS.append((promise, way))


class Copy:
    """`sound` has judged the record. `run` and `events` are a fresh copy of it, which is to be spoilt."""

    def __init__(self, sound: Judge, folder: Path) -> None:
        self.sound, (self.run, self.events) = sound, read(folder)
        self.acts = [it for it in sound.acts.values() if it.session and it.ran and not sound.stalls(it.sent - 5000, it.sent + 8000)]

    def record(self, holds: Callable[[Any], object]) -> tuple[list[Any], Any]:
        return next((commit["records"], it) for commits in self.run["history"] for commit in commits[100:] for it in commit["records"] if holds(it))

    def signed(self, act: Any) -> Any:
        """What the trader asked for, apart from any retry."""
        _, _, _, draft, ids = next(it for it in self.events if it[0] == "signed" and act.id in it[4])
        draft["actions"] = [dict(it) for it in draft["actions"]]
        return draft["actions"][ids.index(act.id)]

    def answer(self, holds: Callable[[Any], object]) -> Any:
        return next(said for it in self.events if it[0] == "post" for said in it[6].get("answers", ()) if said["result"] and holds(said))

    def passed_ask(self, below: int) -> None:
        """Makes an ask that never traded cheaper than one which came and was bought while it was open, by so much."""
        for ask in (it for it in self.acts if it.tif == "gtc" and it.do["side"] == "sell" and it.rested_time < LATE and not it.trades and not it.claims):
            for trade in self.sound.tape(ask.do["market"], ask.heard + 500, ask.heard + 3000):
                taker, maker = (self.sound.acts[trade[party]["order"]] for party in ("taker", "maker"))
                if (taker.tif == "ioc" and trade["taker_side"] == "buy" and taker.owner != ask.owner and ask.heard < maker.sent < LATE and len(taker.trades) == 1
                        and taker.filled == taker.size and ask.least(ask.heard, taker.answer["time"] + 1500) and int(ask.do["price"]) > int(trade["price"])):
                    self.signed(ask)["price"] = str(int(trade["price"]) - below)
                    return
        raise StopIteration


@breaks("PRICE an order gets the best offers")
def a_better_offer_is_passed(it: Copy) -> None:
    it.passed_ask(1)


@breaks("TIME of offers at one price the oldest trades first")
def an_older_offer_is_passed(it: Copy) -> None:
    it.passed_ask(0)


@breaks("PRICE an order gets the best offers")
def an_ioc_leaves_lots_within_its_limit(it: Copy) -> None:
    it.signed(next(a for a in it.acts if a.tif == "ioc" and a.do["side"] == "sell" and a.filled < a.size and not a.answer.get("reason") and a.sent > it.sound.began + 8000
                   and not a.do.get("replaces")))["price"] = "1"


@breaks("TURN an order that has its answer ran before all that are sent later")
def an_answered_order_runs_after_a_later_one(it: Copy) -> None:
    act = next(a for a in it.acts if a.tif == "gtc" and not a.do.get("quote") and a.sent > it.sound.began + 5000 and a.rested_time < LATE)
    it.events[:] = [(e[0], e[1] - 3, e[2] - 3, *e[3:]) if e[0] == "post" and act.id in e[4] else e for e in it.events]


def later_ioc(it: Copy) -> Any:
    """An ioc that bought at one price while an ask of its owner's stood behind that, and the ask."""
    for taker in (a for a in it.acts if a.tif == "ioc" and a.do["side"] == "buy" and a.trades and a.filled == a.size):
        for ask in it.sound.near(taker.do["market"], "sell", taker.sent):
            if ask.session and ask.owner == taker.owner and ask.heard < taker.sent and not ask.trades and ask.least(ask.heard, taker.answer["time"] + 1500):
                return taker, ask
    raise StopIteration


@breaks("D8 an order stops at its owner's first offer")
def an_order_passes_its_owners_offer(it: Copy) -> None:
    it.signed(later_ioc(it)[1])["price"] = "1"


@breaks("D8 an order ends as self_trade only at an offer of its owner's")
def a_self_trade_with_no_own_offer(it: Copy) -> None:
    act = next(a for a in it.acts if a.answer.get("reason") == "self_trade" and a.type == "place" and a.do["side"] == "buy" and not a.trades)
    it.signed(act)["price"] = "1"


@breaks("PRICE an order gets the best offers")
def an_order_stops_before_its_owners_offer(it: Copy) -> None:
    for taker in (a for a in it.acts if a.answer.get("reason") == "self_trade" and a.type == "place" and a.do["side"] == "buy" and not a.trades):
        for ask in it.sound.near(taker.do["market"], "sell", taker.sent):
            if ask.session and ask.owner != taker.owner and ask.heard < taker.sent and not ask.trades and ask.least(ask.heard, taker.answer["time"] + 1500):
                if not any(ask.rested_time <= a.sent <= ask.left_time for a in it.acts if a.do.get("offer") == ask.id):
                    it.signed(ask)["price"] = "1"
                    return
    raise StopIteration


@breaks("B1/D8 an offer ends by self_trade only in a cross with an earlier one of its owner's")
def a_self_trade_ends_the_older_offer(it: Copy) -> None:
    old = {a.id for a in it.acts if a.closing and a.closing is a.closed and a.rested_time + 500 < a.closed["time"] < a.sent + 3000 and not a.do.get("quote")}
    it.record(lambda r: r["type"] == "closed" and r["cause"] == "cancel" and r["order"] in old)[1]["cause"] = "self_trade"


@breaks("D15 an order is contended only behind a sweep's pick of 2.25 s")
def contended_for_no_reason(it: Copy) -> None:
    iocs = {a.id for a in it.acts if a.tif == "ioc" and a.filled < a.size and not a.answer.get("reason") and not a.do.get("replaces")}
    it.record(lambda r: r["type"] == "completed" and r["id"] in iocs)[1]["reason"] = "contended"


@breaks("D10 an end waits for the market's delay")
def an_end_skips_the_delay(it: Copy) -> None:
    for market in it.run["markets"].values():
        market["cancel_delay_ms"] = market.get("cancel_delay_ms", 0) + 100


@breaks("D10/FAIR6 no end passes a bid that was placed first")
def an_end_passes_its_fence(it: Copy) -> None:
    for book in it.sound.books.values():
        for end in (e for e in book.entries.values() if (e.kind, e.side) == ("end", "sell") and (a := it.sound.acts.get(e.old)) in it.acts and a.out == e.released and a.filled < a.size):
            bid = next((e.act for e in book.of.values() if (e.kind, e.side) == ("place", "buy") and e.entered > end.released and e.act and e.act.escrow_time), None)
            if bid and not book.stalls(book.time(end.entered), book.time(end.released), 5000):
                it.run["history"][bid.group][bid.receipt[0] - 1]["time"] = book.time(end.entered) - 50
                return
    raise StopIteration


@breaks("ORD5 no offer is picked from its expiry on")
def an_ioc_takes_after_its_expiry(it: Copy) -> None:
    act = next(a for a in it.acts if a.tif == "ioc" and a.trades)
    it.signed(act)["expires_at"] = act.admitted["time"]


@breaks("FILL9 no fill fails among groups that reach each other")
def another_groups_fault_is_blamed(it: Copy) -> None:
    act = next(a for a in it.acts if a.tif == "ioc" and a.outcome == "completed" and not a.trades and a.at[0] > 100)
    it.record(lambda r: r["type"] == "completed" and r["id"] == act.id)[1]["reason"] = "group_unreachable"
    it.run["faults"].append((act.sent / 1000 - 1, act.sent / 1000 + 1, "pause_group", [min({0, 1, 2, 3} - act.groups)], ""))


@breaks("B3 every leg settles in both its groups")
def half_a_fill(it: Copy) -> None:
    rows, record = it.record(lambda r: r.get("stage") == "settled")
    record["trades"] = []


@breaks("B2/CORE14 trades, fees and transfers give each balance")
def an_extra_atom(it: Copy) -> None:
    record = it.record(lambda r: r["type"] == "account")[1]
    record["free"] = str(int(record["free"]) + 1)


@breaks("CORE2/12 one chain, whose time never falls")
def a_fork(it: Copy) -> None:
    it.run["history"][1][50]["previous"] = "00" * 32


@breaks("CORE3 every answer is history's")
def a_confirmed_answer_is_lost(it: Copy) -> None:
    it.answer(lambda said: said["record"]["type"] == "transferred")["record"]["at"] = "0-1-1"


@breaks("CORE4 never_ran is true")
def a_false_never_ran(it: Copy) -> None:
    it.answer(lambda said: said["record"]["type"] == "transferred")["status"] = "never_ran"


@breaks("CORE5/6/19 one action runs under a client id")
def a_client_id_pays_twice(it: Copy) -> None:
    first = next(a for a in it.acts if a.type == "transfer" and a.name)
    it.signed(next(a for a in it.acts if a.type == "transfer" and (a.owner, a.group) == (first.owner, first.group) and a is not first))["client_id"] = first.name


@breaks("B4 a trade keeps to both limits")
def a_trade_past_its_limit(it: Copy) -> None:
    it.signed(next(a for a in it.acts if a.tif == "ioc" and a.do["side"] == "sell" and a.trades))["price"] = "200"


@breaks("ORD1/3 the escrow is the open size at its limit, and the fee")
def an_edit_ignores_what_has_filled(it: Copy) -> None:
    it.signed(next(a for a in it.acts if a.counted and a.placed))["full_size"] = True


@breaks("ORD5 no offer is picked from its expiry on")
def an_expired_offer_trades(it: Copy) -> None:
    act = next(a for a in it.acts if a.tif == "gtc" and a.trades and a.trades[-1]["time"] > a.rested_time + 500)
    it.signed(act)["expires_at"] = act.rested_time + 100


@breaks("ORD12 a cancel-all is answered once every earlier order has closed")
def an_order_outlives_a_cancel_all(it: Copy) -> None:
    old = {a.id for a in it.acts if a.stop and a.stop["by"] and a.rested_time < a.stop["time"] - 100}
    rows, record = it.record(lambda r: r["type"] == "closed" and r["cause"] == "cancel_all" and r["order"] in old)
    rows.remove(record)


@breaks("ORD14 a switch fires on time")
def a_switch_does_not_fire(it: Copy) -> None:
    rows, record = it.record(lambda r: r["type"] == "stopped" and not r["by"])
    rows.remove(record)


@breaks("ORD10/11 a key acts only while granted")
def a_key_acts_with_no_grant(it: Copy) -> None:
    it.signed(next(a for a in it.acts if a.type == "grant_key"))["type"] = "grant_viewing_key"


@breaks("B5 a lock ends in 10 s where a quorum is in reach")
def a_lock_lasts_11_s(it: Copy) -> None:
    it.record(lambda r: r["type"] == "aborted" and not it.sound.stalls(r["time"] - 11_000, r["time"]))[1]["held_ms"] = 11_000


@breaks("CORE8 a result has its trades")
def an_answer_hides_a_trade(it: Copy) -> None:
    it.answer(lambda said: said["result"]["trades"])["result"]["trades"].pop()


@breaks("CORE9 a read is newer than its question")
def a_stale_read(it: Copy) -> None:
    part = [e for e in it.events if e[0] == "read" and e[4] == "balances" and e[6] == 200][-1][7]["balances"][0]
    part["at"] = part["at"][:2] + "5-0"


@breaks("API a stream has no gap or repeat")
def a_gap_in_a_stream(it: Copy) -> None:
    next(e for e in it.events if e[0] == "stream" and e[4]["type"] == "update")[4]["sequence"] += 1


@breaks("PY a result has its trades")
def python_hides_a_trade(it: Copy) -> None:
    next(e for e in it.events if e[0] == "py" and e[4] == "create_order" and e[7] and e[7]["trades"])[7]["trades"].pop()


def missed(folder: Path) -> list[str]:
    """The ways that the judge did not name, or that could not be tried."""
    sound, misses = Judge(*read(folder), 0), []
    sound.all()
    for promise, way in WAYS:
        try:
            way(copy := Copy(sound, folder))
        except StopIteration:
            print(f"  {way.__name__}: this record has nothing to spoil so")
            misses.append(way.__name__)
            continue
        judge = Judge(copy.run, copy.events, 0)
        try:
            judge.all()
        except Exception as error:
            print(f"  the judge stopped at {error!r}")
        is_named = judge.broken[promise] > sound.broken[promise]
        print(f"  {way.__name__}: {'flagged as' if is_named else 'NOT flagged as'} '{promise}'", flush=True)
        misses += [way.__name__] * (not is_named)
        del judge, copy
        gc.collect()
    return misses
