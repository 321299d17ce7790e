"""Runs record10_node.mjs, kills it now and then, and checks what it was told: above all, every fill that it was charged for."""

from __future__ import annotations

import json
import pickle
import random
import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import harbourline as h

from record10_load import LOT, MARKETS, SYMBOLS, OTHER, payer

ACTIONS = ("createOrder", "createOrders", "sweep", "editOrder", "resolve")


def work(out: Path, urls: list[str], name: str, crew: list[Any], payees: list[str], options: Any, until: float) -> None:
    random.seed(f"{options.seed} {name}")
    home, events = Path(options.genesis).parent, list[Any]()
    (home / "node.json").write_text(json.dumps({
        "package": Path("clients/typescript/src/node.js").absolute().as_uri(), "genesis": Path(options.genesis).read_text(), "brokers": urls,
        "seeds": [seed.hex() for seed, _ in crew], "markets": MARKETS[:options.markets], "payee": h.Key(crew[0][0]).address, "until": until * 1000,
        "log": str(home / "node.log"), "store": str(home / "store")}))
    while True:
        program = subprocess.Popen(["node", Path(__file__).with_suffix(".mjs"), home / "node.json"], stderr=subprocess.PIPE, text=True)
        life = random.uniform(10, 50)
        try:
            if (said := program.communicate(timeout=life if time.time() + life < until - 5 and not options.control else until + 45 - time.time())[1]) or program.returncode:
                events.append(("crash", f"node: {said[-900:]}"))
            if time.time() > until:
                break
        except subprocess.TimeoutExpired:
            program.kill()
            program.wait()
            events.append(("node killed", time.time() * 1000))
            if time.time() > until:
                break
    for line in (home / "node.log").read_text().splitlines():
        with suppress(ValueError):
            events.append(("js", json.loads(line)))
    out.write_bytes(pickle.dumps(events))


def judge(j: Any) -> None:
    need, acts, seen = j.need, j.acts, Counter[Any]()
    told, owners, polls, last = set[str](), set[str](), defaultdict(list), {}
    kills = [it[1] for it in j.events if it[0] == "node killed"]
    true = {t["id"]: t for trades in j.fills.values() for t in trades.values()}

    def settled(act: Any, time: float) -> set[str]:
        return {t["id"] for t in act.trades if j.settled[t["id"]][act.group]["time"] <= time}

    def is_unrested_proof(name: str, params: Any, error: Any) -> bool:
        act = acts.get(params.get("order")) if name == "prove" and params["kind"] == "claims" else None
        return bool(act) and "never rested" in error["message"] and (act.tif not in ("gtc", "post_only") or act.receipt[0] >= 1 << 60)

    def check_trades(rows: list[Any], what: Any) -> None:
        for it in rows:
            t = true.get(it["id"])
            if need("JS a trade is history's", t and (it["amount"], it["price"], it["cost"], it["order"]) == (t["size"], t["price"], t["cost"], t[it["role"]]["order"]), what, it, t):
                fee = int(t["cost" if it["side"] == "buy" else "size"]) * (acts[it["order"]].do.get("fee") or {"ppm": 0})["ppm"] // 10**6
                need("JS a trade's fee is the one charged", not it["fee"] or int(it["fee"]["amount"]) == fee, what, it, fee)

    for row in (it[1] for it in j.events if it[0] == "js"):
        name, owner, began, ended = row["name"], row["owner"], row["began"], row["ended"]
        owners.add(owner)
        if name == "polled":
            polls[owner, row["chain"]].append(row)
            continue
        parts = zip(row["params"]["orders"], row["answer"]) if name == "createOrders" and "answer" in row else [(row["params"], row)]
        for params, outcome in parts:
            said, error = outcome.get("answer"), outcome.get("error")
            call = (name, params, round(began % 1e6), round(ended % 1e6), error)
            seen[name, error["code"] if error else "ok"] += 1
            if error:
                act = acts.get(error.get("id"))
                last[error.get("id")] = call
                need("JS a call fails only in the documented ways", error["code"] not in ("bug", "conflict", "forged", "client_id_used", "not_kept", "incompatible", "duplicate", "pruned", "cannot_tell") or is_unrested_proof(name, params, error), call, act)
                if name in ACTIONS and not error["mightRun"] and act:
                    need("JS what is said not to have run has not", not act.ran or error["code"] == "unavailable" and name == "resolve", call, act)
                if name in ACTIONS and error["code"] in ("never_ran", "forgotten", "refused", "not_open") and (id := params.get("clientId")):
                    need("JS no repeat of what ran is told that nothing did", not any(it.ran and it.admitted["time"] < began for it in j.tries[owner, id]), call, j.tries[owner, id])
                if name in ("fetchOrder", "prove", "fetchOrderTrades"):
                    need("JS an order that ran is found", error["code"] != "not_found", call, acts.get(params.get("id") or params["order"]))
            elif name in ACTIONS and "trades" in said:
                act = acts[said["id"]]
                told.add(act.id)
                check_trades(said["trades"], call)
                need("JS an answer has its trades", act.ran and {t["id"] for t in said["trades"]} == j.answer_trades(act) and said["tradeCount"] == len(said["trades"]), call, said, act)
                if act.type == "place" and said["filled"] is not None:
                    need("JS an answer's sums are its trades'", int(said["filled"]) == sum(int(t["amount"]) for t in said["trades"]) and int(said["cost"] or 0) == sum(int(t["cost"]) for t in said["trades"]), call, said)
                    if act.rested_time > 1e15 and act.receipt[0] < 1 << 60:
                        need("JS an answer's status is true", said["status"] == ("unfilled" if not act.filled else "filled" if act.filled >= act.size else "cancelled"), call, said, act, act.size, act.filled)
                if act.type == "place":
                    book = j.books[act.do["market"]]
                    taken = {t["id"] for t in act.trades if (by := book.pick(t)[1]) and by.act is act}
                    need("JS an answer has all that the order took on arrival", taken <= j.answer_trades(act) or act.do.get("quote") or j.stalls(act.admitted["time"], act.answer["time"], 0, act.groups), call, act)
            elif name in ("cancelOrder", "reduceOrder") and (act := acts.get(said["order"])) and said["amount"] is None:
                need("JS a cancel says what filled", (said["filledLots"] == act.filled or not said["wasOpen"] and said["filledLots"] is None) and not act.least(ended + 30, ended + 30, 2), call, said, act, act.filled)
            elif name == "fetchOrder" and (act := acts[said["id"]]).type == "place":
                check_trades(said["trades"], call)
                own = (int(said["filled"]) - int(said["counted"]))
                low, high = (sum(int(true[id]["size"]) for id in settled(act, time)) for time in (began - 20, ended + 20))
                need("JS an order shows what had filled", low <= own <= high, call, said, act)
                need("JS an order that is over shows all its fills", said["status"] in ("resting", "pending") or own == act.filled * LOT or said["inDoubt"], call, said, act)
                need("JS an open order is called so", said["status"] in ("resting", "pending") or not act.least(ended + 30, ended + 30, 2), call, said, act)
            elif name == "fetchOrderTrades" and (act := acts[params["id"]]).type == "place":
                check_trades(said, call)
                need("JS an order's trades are all listed", settled(act, began - 20) <= {t["id"] for t in said} <= {t["id"] for t in act.trades}, call, said, act)
            elif name == "prove":
                need("PROOF4 a proof of a sound network holds", said["holds"], call, acts[params["order"]])
                if params["kind"] == "limit" and (act := acts[params["order"]]).type == "place":
                    need("PROOF4 a proof of a limit leaves no trade out", settled(act, began - 20) <= {t["id"] for t in said["ownTrades"]}, call, said, act)
            elif name == "fetchStatement":
                text = json.dumps(said["rows"])
                lost = [t for t in true.values() if owner in (t["taker"]["owner"], t["maker"]["owner"]) and t["time"] < began - 3000 and f'"{t["id"]}"' not in text]
                need("PROOF3 a statement has every trade", not lost, len(lost), lost[:2])
    for act in (it for it in acts.values() if it.owner in owners and it.ran and it.trades):
        # A program that is killed may die between an answer and its note of that. One from before a restart with no answer is resolved.
        is_cut_short = any(abs(kill - act.answer["time"]) < 300 for kill in kills)
        need("JS each taker learns of every order that traded", act.id in told or is_cut_short, act, last.get(act.id), [round(it % 1e6) for it in kills], act.admitted["time"], act.answer["time"])
    for (owner, _), pages in polls.items():
        ids = [t["id"] for page in pages for t in page["answer"]["trades"]]
        check_trades([t for page in pages for t in page["answer"]["trades"]], "polled")
        need("JS pages by cursor repeat no trade", len(set(ids)) == len(ids), owner)
        whole = max((it["ended"] for it in pages if not it["answer"]["hasMore"] and not it["answer"]["inDoubt"]), default=0)
        lost = [t for t in true.values() if owner in (t["taker"]["owner"], t["maker"]["owner"]) and t["id"] not in ids
                and pages[0]["ended"] < t["time"] and max(it["time"] for it in j.settled[t["id"]].values()) < whole - 10_000]
        need("JS pages by cursor skip no trade", not lost, owner, len(lost), lost[:2])
    if j.shown:
        print("JS:", {" ".join(key): count for key, count in sorted(seen.items())})
