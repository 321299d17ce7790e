"""FIX sessions that trade through a gateway which is killed, paused and dropped, and the checks of what they were told."""

from __future__ import annotations

import itertools
import os
import pickle
import random
import re
import signal
import socket
import subprocess
import threading
import time
import traceback
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import harbourline as h

from record10_load import LOT, MARKETS, MID

PORT, LIVE, OVER = 19878, "01", "248C"
SETTINGS = ["", "cancel_on_disconnect = true", "quotes = true"]


def stamp(ahead: float = 0) -> str:
    return datetime.fromtimestamp(time.time() + ahead, UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


class Session:
    """Keeps its sequence numbers over reconnections, and resends as an engine would."""

    def __init__(self, name: str, owner: str, events: list[Any], options: Any) -> None:
        self.name, self.owner, self.events, self.options = name, owner, events, options
        self.sent: list[Any] = []
        self.seen, self.expected, self.link, self.is_on = set[int](), 1, None, False
        self.lock, self.names, self.open = threading.RLock(), itertools.count(), dict[str, Any]()

    def write(self, number: int, kind: str, fields: str, head: str = "") -> None:
        body = f"35={kind}|49={self.name}|56=HARBOURLINE|34={number}|52={stamp()}|{head}{fields}{'|' * bool(fields)}"
        raw = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
        with suppress(OSError):
            self.link.sendall(raw + b"10=%03d\x01" % (sum(raw) % 256))

    def send(self, kind: str, fields: str = "") -> None:
        with self.lock:
            self.sent.append((kind, fields, stamp()))
            self.events.append(("fix", time.time() * 1000, self.owner, self.name, "out", {35: kind, **parse(fields, "|")}))
            self.write(len(self.sent), kind, fields)

    def hear(self, it: dict[int, str]) -> None:
        number, kind = int(it[34]), it[35]
        is_new = number not in self.seen
        self.seen.update(range(number, int(it[36])) if kind == "4" else [number])
        while self.expected in self.seen:
            self.expected += 1
        if is_new:
            self.events.append(("fix", time.time() * 1000, self.owner, self.name, "in", it))
        if kind == "A":
            self.is_on = True
        elif kind == "1":
            self.send("0", f"112={it[112]}")
        if kind == "2" and is_new or kind == "A" and 789 in it:
            with self.lock:
                for n in range(int(it.get(7) or it[789]), len(self.sent) + 1):
                    old, fields, when = self.sent[n - 1]
                    self.write(n, *(("4", f"123=Y|36={n + 1}") if old in "A05" else (old, fields)), f"43=Y|122={when}|")
        elif kind == "8" and is_new and 37 in it:
            if it[39] in LIVE and it.get(59, "1") in "016":
                self.open[it[37]] = it
            elif it[39] in OVER:
                self.open.pop(it[37], None)

    def listen(self, end: float) -> None:
        while time.time() < end:
            with suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 1) as link:
                with self.lock:
                    self.link = link
                    self.send("A", f"98=0|108=30|554=open-sesame|789={self.expected}")
                unread = b""
                while time.time() < end:
                    try:
                        if not (more := link.recv(1 << 16)):
                            break
                    except TimeoutError:
                        continue
                    unread += more
                    while found := re.search(rb"\x0110=\d{3}\x01", unread):
                        self.hear(parse(unread[:found.start()].decode(), "\x01"))
                        unread = unread[found.end():]
            self.is_on = False
            time.sleep(random.choice([0.1, 0.5, 2]))

    def trade(self, until: float) -> None:
        while time.time() < until:
            time.sleep(random.choice([0, 1, 1]) * random.expovariate(7))
            if not self.is_on:
                continue
            luck, name, mine = random.random() * 100, f"{self.name}-{next(self.names)}", list(self.open.values())[-6:]
            if luck < 40 and mine:
                old = random.choice(mine)
                head, size = f"41={old[11]}|11={name}|55={old[55]}|54={old[54]}|60={stamp()}", int(old[38]) // LOT
                if luck < 9:
                    self.send("F", head)
                elif luck < 12:
                    self.send("H", f"11={old[11]}|55={old[55]}|54={old[54]}")
                else:
                    size, price = (random.randint(1, size), old[44]) if luck < 22 else (max(1, size + random.randint(-2, 3)), max(1, int(old[44]) + random.randint(-3, 3)))
                    self.send("G", f"{head}|38={size * LOT}|40=2|44={price}|59=1" + "|18=6" * (old.get(18) == "6"))
                continue
            market, side = random.choice(MARKETS[:self.options.markets]), random.choice([1, 2])
            head, sign = f"11={name}|55={market}|54={side}|60={stamp()}|38={random.randint(1, 10) * LOT}", 1 if side == 2 else -1
            if luck > 99.3:
                self.send("q", f"11={name}|60={stamp()}|" + random.choice(["530=7", f"530=1|55={market}", f"530=1|55={market}|54={side}"]))
            elif luck > 99 and self.options.faults and not self.options.control:
                with suppress(OSError):
                    self.link.shutdown(socket.SHUT_RDWR)
            elif luck > 95:
                self.send("D", f"{head}|40=1")
            elif luck > 75:
                self.send("D", f"{head}|40=2|44={MID - sign * random.randint(0, 3)}|59={random.choice('3341')}")
            else:
                self.send("D", f"{head}|40=2|44={MID + sign * random.randint(-1, 3)}|" + random.choice(["59=1"] * 4 + ["59=1|18=6", f"59=6|126={stamp(random.choice([0.3, 2, 6]))}"]))


def parse(text: str, between: str) -> dict[int, str]:
    return {int(tag): value for tag, _, value in (it.partition("=") for it in text.split(between) if it)}


def work(out: Path, urls: list[str], name: str, crew: list[Any], payees: list[str], options: Any, until: float) -> None:
    random.seed(f"{options.seed} {name}")
    events, home = list[Any](), Path(options.genesis).parent
    owners = [h.Key(seed).public for seed, _ in crew]
    text = f'genesis = "genesis.json"\ndata_dir = "fix"\nlisten = "127.0.0.1:{PORT}"\n'
    for n, (seed, _) in enumerate(crew):
        (home / f"fix{n}.key").touch(0o600)
        (home / f"fix{n}.key").write_text(seed.hex() + "\n")
        text += f'[sessions.D{n}]\nkey = "fix{n}.key"\npassword = "open-sesame"\n{SETTINGS[n]}\n'
    text += f'[sessions.COPY]\naccount = "{h.Key(crew[0][0]).address}"\nviewing_key = "fix0.key"\npassword = "open-sesame"\n'
    (home / "fix.toml").write_text(text)

    def start() -> Any:
        with (options.out / "fix.log").open("ab") as log:
            return subprocess.Popen([os.environ["HARBOURLINE"], "fix", "--config", home / "fix.toml"], stdout=log, stderr=log, env=os.environ | {"HOME": str(home)})

    def guarded(task: Any, *words: Any) -> None:
        try:
            task(*words)
        except Exception:
            events.append(("crash", traceback.format_exc()))

    gateway, end = start(), until + 24
    sessions = [Session(f"D{n}", owner, events, options) for n, owner in enumerate(owners)]
    threads = [threading.Thread(target=guarded, args=(it.listen, end)) for it in [*sessions, Session("COPY", owners[0], events, options)]]
    threads += [threading.Thread(target=guarded, args=(it.trade, until)) for it in sessions]
    try:
        for thread in threads:
            thread.start()
        while time.sleep(random.uniform(3, 14)) or time.time() < until and not options.control:
            if gateway.poll() is not None:
                events.append(("crash", f"the gateway stopped by itself: {(options.out / 'fix.log').read_text()[-600:]}"))
                gateway = start()
            how, began = random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM]), time.time() * 1000
            gateway.send_signal(how)
            time.sleep(random.choice([0.1, 1, 3, 8]))
            if how == signal.SIGSTOP:
                gateway.send_signal(signal.SIGCONT)
            else:
                gateway.wait()
                gateway = start()
            events.append(("gateway", began, time.time() * 1000, how.name))
        for thread in threads:
            thread.join()
    finally:
        events.append(("gateway", end * 1000, end * 1000, "end"))
        gateway.kill()
        out.write_bytes(pickle.dumps(events))


def judge(j: Any) -> None:
    need, said, seen = j.need, defaultdict(list), Counter[Any]()
    end = max(it[1] for it in j.events if it[0] == "gateway") - 1500
    for event in (it for it in j.events if it[0] == "fix"):
        said[event[2], event[3]].append((event[1], event[4], event[5]))
    for (owner, name), rows in said.items():
        true = {t["id"]: t for trades in j.fills.values() for t in trades.values() if owner in (t["taker"]["owner"], t["maker"]["owner"])}
        due = {id for id in true if max(it["time"] for it in j.settled[id].values()) < end - 2000}
        told, orders, asked = Counter[str](), defaultdict(list), {}
        for when, way, it in rows:
            if way == "out" and it[35] in "DFGq":
                asked[it[11]] = when, it
            elif way == "in":
                seen[it[35], it.get(150), re.sub(r"[\w-]*\d[\w-]*", "N", it.get(58, ""))[:110]] += 1
                need("FIX no sound message is rejected by the session", it[35] != "3", name, it)
                if it[35] == "AE" or it.get(150) == "F":
                    id = it.get(17) or it[571]
                    need("FIX11 no fill comes twice unmarked", not told[id] or "Y" in (it.get(43), it.get(97)), name, it)
                    told[id] += 1
                    need("FIX6 a fill is history's", id in true and (it[32], it[31]) == (true[id]["size"], true[id]["price"]), name, it)
                    if told[id] > 1:
                        continue
                if it[35] in "89r" and it.get(150) not in ("A", "6", "E", "I"):
                    asked.pop(it.get(11), None)
                if it[35] == "8" and it[37] != "NONE" and it.get(97) != "Y":
                    orders[it[37]].append((when, it))
                elif it[35] == "9" and (reports := orders.get(it[37])):  # It ends a pending state.
                    reports.append((when, {**reports[-1][1], 150: "9", **{tag: it.get(tag) for tag in (11, 39, 58)}}))
        first = min(when for when, way, _ in rows if way == "in")
        lost = [true[id] for id in due - set(told) if name != "COPY" or true[id]["time"] > first]
        need("FIX11 every fill is reported", not lost, name, len(lost), [(t, j.acts[t["taker" if t["taker"]["owner"] == owner else "maker"]["order"]]) for t in lost[:2]])
        need("FIX7 every request is answered", not asked, name, len(asked), list(asked.values())[:3])
        live = {}
        for reports in orders.values():
            story = [(round(when % 1e6), *(it.get(tag) for tag in (11, 150, 39, 38, 14, 151, 58, 198))) for when, it in reports]
            filled, is_over = 0, False
            for when, it in reports:
                need("FIX an order that is over neither fills nor comes back", not is_over or it[150] != "F" and it[39] in OVER, name, story)
                filled += int(it[32]) if it[150] == "F" else 0
                need("FIX CumQty is the sum of the fills", int(it[14]) == filled, name, story)
                need("FIX5 no order fills past its OrderQty", filled <= int(it.get(38, 0)), name, story)
                is_over |= it[39] in OVER
                if it[39] in OVER and (act := j.acts.get(it.get(198))):
                    need("FIX an order that is reported over is so", not act.least(when + 30, when + 30, 2), name, story, act)
            if not is_over:
                need("FIX7 no order stays pending", it[39] in LIVE, name, story)
                live[it.get(198)] = int(it[151]), story
        for act in (it for it in j.acts.values() if it.owner == owner and it.type == "place" and name != "COPY"):
            left = {act.least(end + n, end + n, 2) * LOT for n in (-2000, 0, 1500)}
            need("FIX what is live for the client is open, and no more", live.get(act.id, [0])[0] in left, name, act, left, act.closed, live.get(act.id))
        sent = {it[11]: when for when, way, it in rows if way == "out" and it[35] in "Dq"}
        for reports in orders.values():
            placed, chain = sent.get(reports[0][1][11], end), [j.acts[id] for id in {it.get(198) for _, it in reports} if id in j.acts]

            def is_open_after(time: float) -> bool:
                return any(it.least(time, time, 2) or time < it.rested_time < end for it in chain)

            for _, began, ended, how in (it for it in j.events if it[0] == "gateway" and name == "D1" and placed < it[1] - 50 and it[1] + 9000 < end):
                if (how != "SIGSTOP" or ended - began > 7500) and reports[0][0] < began and not j.stalls(began - 2000, began + 9000, 3000, chain[0].groups if chain else None):
                    need("FIX12 a session's orders end with its gateway", not is_open_after(began + 9000), how, began, chain)
            for when, way, it in rows:
                if way == "in" and it[35] == "r" and it.get(531) != "0" and 58 not in it and placed < sent[it[11]] and all(it.get(tag) in (None, reports[0][1][tag]) for tag in (54, 55)):
                    need("FIX8 no earlier order outlives a mass cancel's report", not is_open_after(when + 30), name, when, it, chain)
        need("FIX what is live for the client has run", all(id in j.acts for id in live), name, [it for id, it in live.items() if id not in j.acts][:2])
    if j.shown:
        print("FIX:", dict(seen.most_common()), [(round(it[1] % 1e6), round(it[2] % 1e6), it[3]) for it in j.events if it[0] == "gateway"])
