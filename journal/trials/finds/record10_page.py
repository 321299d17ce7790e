"""Runs record10_page.mjs, and checks what the trading page said of each order."""

from __future__ import annotations

import json
import os
import pickle
import random
import re
import shutil
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

import harbourline as h

from record10_load import LOT, SYMBOLS


def work(out: Path, urls: list[str], name: str, crew: list[Any], payees: list[str], options: Any, until: float) -> None:
    random.seed(f"{options.seed} {name}")
    home, seed = Path(options.genesis).parent, crew[0][0]
    (home / "page.json").write_text(json.dumps({
        "helpers": Path("clients/typescript/test/browser.js").absolute().as_uri(), "genesis": Path(options.genesis).read_text(),
        "brokers": random.sample(urls, 4), "seed": seed.hex(), "payee": payees[0], "until": until * 1000, "log": str(home / "page.log")}))
    (home / "page.log").touch()
    done = subprocess.run(["node", Path(__file__).with_suffix(".mjs"), home / "page.json"], capture_output=True, text=True, check=False,
                          env={"CHROMIUM": shutil.which("chromium") or ""} | os.environ)
    events = [("page", h.Key(seed).public, json.loads(line)) for line in (home / "page.log").read_text().splitlines()]
    out.write_bytes(pickle.dumps(events + [("crash", f"page: {done.stderr[-900:]}")] * bool(done.returncode)))


def number(text: str) -> int:
    return int(text.replace(",", ""))


def judge(j: Any) -> None:
    need, entries, seen = j.need, {}, Counter[str]()
    for _, owner, row in (it for it in j.events if it[0] == "page"):
        need("WEB no script fails", "error" not in row, row)
        seen.update(it for it in ("stuck", "notice") if it in row)
        if entry := row.get("entry"):
            entries[entry["key"]] = entry
        elif "open" in row:
            time = row["time"]
            true = Counter((it.do["side"], int(it.do["price"]), it.least(time, time, 2) * LOT) for it in j.acts.values() if it.owner == owner and it.type == "place" and it.least(time, time, 2))
            said = Counter((it[1].lower(), number(it[3]), number(it[4]) - number(it[5])) for it in row["open"])
            need("WEB1 the page lists every open order", said == true, said - true, true - said)
            for symbol, kind, amount in re.findall(r"(\w+) (available|in orders)\s+([\d,]+)", row["holdings"]):
                last = [it for _, it in j.balances[owner, SYMBOLS.index(symbol)] if it["time"] <= time][-1]
                need("WEB the page shows the true balance", number(amount) == int(last["free" if kind == "available" else "escrowed"]), row["holdings"], last)
            need("WEB2 the health shown is current", row["connection"] == "Live", row["connection"])
    told = set[str]()
    for entry in entries.values():
        text, ran = entry["text"], [it for id in entry["ids"] if (it := j.acts.get(id)) and it.ran]
        seen[entry["tone"] + " " + re.sub(r"\d[\d,.]*", "N", text)] += 1
        told.update(it.id for it in ran)
        need("WEB2 one press runs once", len(ran) <= 1, entry)
        need("WEB1 the page follows each order to its end", not entry["ids"] or not entry.get("isOpen") and entry["tone"] != "unknown", entry, ran)
        if entry["tone"] == "failed":
            need("WEB what has failed has not traded, and is not open", not any(it.trades or it.rested_time < 1e15 and not it.closed for it in ran), entry, ran)
        elif entry["tone"] == "done" and need("WEB what is done has run", ran, entry):
            taken = sum(int(t["size"]) for t in ran[0].trades if t["id"] in j.answer_trades(ran[0]))
            need("WEB an order's notice has what it took", taken == number((re.findall(r"^Filled ([\d,]+) at", text) or ["0"])[0]), entry, ran, taken)
            if since := re.search(r"It has since (filled|ended, with ([\d,]+) filled)", text):
                need("WEB an order's notice has its true end", ran[0].filled == ran[0].size if not since[2] else number(since[2]) == (ran[0].filled + ran[0].counted) * LOT, entry, ran)
    need("WEB every order that ran was in the outbox", not (lost := [it for it in j.acts.values() if it.owner == owner and it.type == "place" and it.ran and it.id not in told]), lost)
    if j.shown:
        print("PAGE:", dict(seen.most_common()))
