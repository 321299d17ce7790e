#!/usr/bin/env python3
"""Runs every kind of request against 16 real peers under faults, and checks the record against the promises.

Traders use the HTTP API and the public Python client. Run it as root from a checkout: it makes its own network namespace,
so that nftables can cut peers apart. `--faults` names methods of `Faults` in lib/record7_faults.py and its bases: kill,
kill_group, long_outage, pause, pause30, pause_group, pause_group30, cut_member, cut_group, cut_pair, short_cut, flicker_pair,
split, loss, power, blackout, flap, wipe, restore, restore_old, wipe_and_flap, restart_then_cut, handover, halt, overload and
starve; and, without `--private`, brief_outage, mute_pair, mute_group, deaf_group, lie, lie_and_kill, lie_and_handover, slow_disk
and clock.

`--seed` draws the keys, the load and the faults. `--keep DIR` saves the record, and `--judge DIR` checks a saved one.
`--control` leaves the faults out. `--spoil` spoils the record in 21 ways, and fails unless each is flagged.
It exits 1 if a promise was broken. Price and time are judged in lib/record7_books.py. Flags that start with "K" are named
after a known bug's file in journal/bugs, and count only with `--strict`. `--expect TEXT` likewise spares those that start so.
On release 0.7.0 every run fails for new bugs; `--expect 'TIME an offer keeps' --expect NAME6` spares the common ones.
Signatures are left to `harbourline audit` and `verify`, which it also runs.
"""

from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import pickle
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

sys.dont_write_bytecode = True
DIRECT = build_opener(ProxyHandler({}))


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default, help in [
        ("seconds", 60, ""), ("rate", 80, "requests a second from each of the load's processes"), ("workers", 2, ""),
        ("rich", 4, "well-funded accounts of each process"), ("markets", 5, "how many of the five markets are used"),
        ("faults", "kill,kill_group,pause,pause_group,cut_member,cut_group,cut_pair,short_cut,wipe,restore,power,lie,restart_then_cut", ""),
        ("at-once", 2, "how many faults may overlap, each in its own group"), ("gap", 3.0, "seconds between faults"),
        ("stops", 1.0, "weight of cancel-alls and switches"), ("sweeps", 0.08, "share of sweeps"),
        ("edits", 0.0, "further share of edits, cancels and reductions"), ("brief", 0.2, "share of orders that expire within 10 s"),
        ("show", 3, "flags to print of each kind"), ("keys", 1.5, "weight of grants and revocations"), ("surge", 24, "orders in each request of a surge"),
        ("seed", int(os.environ.get("SEED", random.randrange(10**6))), "draws the keys, the load and the faults; timing still varies"),
        ("link-ms", 0, "delay of frames between groups"), ("checkpoint-bytes", 1 << 20, ""),
        ("step", 1, "percent between the usual prices"),
        ("whale", 0.0, "seconds between ladders of thousands of offers; 0 for none"),
        ("sites", 0, "spread each group over so many sites, --link-ms apart"),
        ("retention-mb", 0, "every peer prunes past this; the history is then read as it is made"),
        ("sessions", 1, "programs in each process that guard their orders with a session's switch, and let it lapse"),
        ("clients", 1, "processes that use the Python client"),
    ]:
        parser.add_argument("--" + name, type=type(default), default=default, help=help)
    for flag in ("private", "no-delays", "strict", "control", "add-asset", "spoil", "record-only"):
        parser.add_argument("--" + flag, action="store_true")
    parser.add_argument("--delays", help="each market's cancel_delay_ms, or fence, with commas between")
    parser.add_argument("--expect", action="append", default=[])
    parser.add_argument("--keep", type=Path)
    parser.add_argument("--judge", type=Path)
    return parser.parse_args()


def make_pass(net: Any, trader: Any, broker: int) -> str:
    return trader.cli("pass", f"{list(net.groups)[broker // 4]}/{broker % 4}", "--genesis", net.genesis).stdout.strip()


def trimmed(page: Any, owners: Any) -> list[Any]:
    """Decodes what the books did, and drops what is not judged, such as the requests with which a liar pads its blocks."""
    from lib.record7_wire import ran, records_of
    keeps = {commit["height"] for commit in page["commits"] if any(it["type"] == "ran" for it in commit["records"])}
    raw = dict(map(records_of, page["evidence"])) if keeps else {}
    for commit in page["commits"]:
        commit["records"] = [it for it in commit["records"] if it["type"] not in ("round", "passing", "reading", "salt", "gone", "tape", "share", "shared_step")
                             and (it["type"] != "sent" or it["fill"]) and (it["type"] not in ("admitted", "refused", "skipped", "nothing_to_cancel") or it.get("owner") in owners)]
        for it in (it for it in commit["records"] if it["type"] == "ran"):
            it["market"], it["moves"] = ran(raw[commit["height"]][int(it["at"].split("-")[2])])
    return list(page["commits"])


def follow(net: Any, symbol: str, auditor: Any, weak: int, is_over: threading.Event) -> list[Any]:
    """Reads a group's history from its sound members before they prune it."""
    members = [it for n, it in enumerate(net.groups[symbol]) if n != weak]
    passes, commits, top, end = {it: make_pass(net, auditor, net.peers.index(it)) for it in members}, [], None, float("inf")
    while top is None or len(commits) < top:
        if top is None and is_over.is_set():
            top, end = members[0].get(f"/v1/groups?assets={symbol}")["groups"][0]["height"], time.time() + 20
        assert time.time() < end, f"{symbol} serves nothing at height {len(commits) + 1} of {top}"
        peer, page = random.choice(members), []
        url = f"{peer.url}/v1/commits?asset={symbol}&height={len(commits) + 1}&limit=1000"
        with suppress(OSError, ValueError, HTTPException):
            with DIRECT.open(Request(url, headers={"Authorization": "Harbourline " + passes[peer]}), timeout=1.5) as reply:
                page = trimmed(json.load(reply), net.owners)
        commits += page
        time.sleep(0.3 * (len(page) < 40))
    return commits


def history(net: Any, symbol: str, auditor: Any) -> list[Any]:
    members, commits, failures = net.groups[symbol], [], 0
    seat = random.randrange(4)
    headers = {"Authorization": "Harbourline " + make_pass(net, auditor, net.peers.index(members[seat]))}
    top = members[0].get(f"/v1/groups?assets={symbol}")["groups"][0]["height"]
    while len(commits) < top and failures < 50:
        url = f"{members[seat].url}/v1/commits?asset={symbol}&height={len(commits) + 1}&limit=1000"
        with DIRECT.open(Request(url, headers=headers), timeout=40) as reply:
            page = trimmed(json.load(reply), net.owners)
        failures += not page
        commits += page
    return commits


def record(given: argparse.Namespace, out: Path) -> None:
    from lib import network, record7_faults, record_net
    SEED, luck = given.seed, random.Random(given.seed)
    package = network.python_client()
    from lib import record7_load

    kinds = [] if given.control else [kind for kind in given.faults.split(",") if kind]
    if given.delays:
        record_net.MARKETS[:] = [(b, q, int(ms) if ms.isdigit() else f'"{ms}"')
                                 for (b, q, _), ms in zip(record_net.MARKETS, given.delays.split(",") * 5)]
    crews = [[(luck.randbytes(32), kind) for kind in ["rich"] * given.rich + ["poor", "spender", "spender"]] for _ in range(given.workers)]
    payees = [package.Key(seed).public for crew in crews for seed, kind in crew if kind != "spender"]
    crews += [[(luck.randbytes(32), "python") for _ in range(4)] for _ in range(given.clients)]
    opening = {package.Key(seed).public: record7_load.FUNDS[kind] for crew in crews for seed, kind in crew}
    auditor, issuer, given.out = network.Trader(), network.Trader(), out
    for stale in ("joined", "surge"):
        (out / stale).unlink(missing_ok=True)
    net = record_net.Net(opening, auditor.account, private=given.private, delays=not given.no_delays,
                         power=any(kind in ("power", "blackout") or "flap" in kind for kind in kinds),
                         settings={"checkpoint_bytes": given.checkpoint_bytes} | ({"far_us": 0} if given.sites else {})
                         | ({"history_retention_mb": given.retention_mb} if given.retention_mb else {}))
    net.owners = {*opening, issuer.account}
    readers = [(trader, n) for crew in crews * given.private for trader in [network.Trader(seed) for seed, _ in crew] for n in range(16)]
    with ThreadPoolExecutor(6) as pool:
        given.passes = dict(pool.map(lambda it: ((it[0].account, it[1]), make_pass(net, *it)), readers))
    is_over = threading.Event()

    def site(peer: int) -> int:
        return (peer // 4 + peer % 4) % given.sites if given.sites else peer // 4

    def slow_links() -> None:
        slowed: dict[int, int] = {}
        while given.link_ms and not is_over.wait(0.3):
            for n, peer in enumerate(net.peers):
                try:
                    if slowed.get(n) != (pid := peer.process.pid):
                        peer.inject(delay={"to": [m for m in range(16) if site(m) != site(n)], "ms": given.link_ms})
                        slowed[n] = pid
                except (OSError, SystemExit):
                    pass

    kept: list[tuple[float, list[int]]] = []

    def note_kept() -> None:
        """The first height that each peer has on disk, by its files' names."""
        while given.retention_mb and not is_over.wait(0.5):
            with suppress(OSError):
                kept.append((time.time(), [min((int(it.name[:20]) for it in (p.home / "data/history").glob("*.history")), default=1 << 60) for p in net.peers]))

    for chore in (slow_links, note_kept):
        threading.Thread(target=chore, daemon=True).start()
    urls = [p.url for p in net.peers]
    if os.environ.get("SEATLESS"):
        urls = []
        for n in range(3):
            (home := net.folder / f"broker{n}").mkdir()
            subprocess.run(["cp", net.genesis, home])
            b = network.Peer(home, 0, next(net._ports), [])
            b.process = subprocess.Popen([os.environ["HARBOURLINE"], "broker", "--genesis", home / "genesis.json", "--http", f"{network.HOST}:{b.http_port}"], stdout=(out / f"broker{n}.log").open("w"), stderr=subprocess.STDOUT)
            import atexit; atexit.register(b.process.kill)
            assert network.wait_for(b.is_ready, 15)
            urls += [b.url] * 2
    looks = []
    def look(n):
        import csv
        csv.field_size_limit(1 << 30)
        traders = [net.newcomer(seed) for crew in crews[:given.workers] for seed, kind in crew if kind != "spender"]
        aud = net.newcomer(auditor.seed)
        subprocess.run(["cp", net.folder / "opening.bin", aud.folder])
        time.sleep(4)
        while time.time() < until:
            time.sleep(0.25)
            t, sym, began = random.choice(traders), random.choice(record_net.SYMBOLS), time.time()
            kind = os.environ.get("KIND") or ["export", "prove", "statement"][n % 3]
            t = traders[n] if os.environ.get("KIND") else t
            try:
                if kind == "export":
                    (f := aud.folder / "e.csv").unlink(missing_ok=True)
                    d = aud.cli("export", f, "--asset", sym, "--timeout", "3s")
                    rows = [r for r in csv.DictReader(f.open(encoding="utf-8-sig")) if r["account"]] if not d.returncode else None
                    looks.append((kind, began, sym, d.returncode, d.stderr, rows, rows and aud.cli("verify", f, "--offline").returncode))
                elif kind == "prove":
                    os_ = random.choice(net.peers).get(f"/v1/accounts/{t.account}/orders?asset={sym}")["orders"]
                    os_.sort(key=lambda o: abs(int(o["price"]) - 100))
                    for o in os_[:3]:
                        what = random.choice([["limit"], ["claims"], ["cancel"], ["claims", "--public"], ["limit", "--public"]])
                        (f := t.folder / "p.json").unlink(missing_ok=True)
                        d = t.cli("prove", what[0], o["id"], *what[1:], "--save", f, "--timeout", "3s", "--json")
                        looks.append((kind, began, o["id"], what, d.returncode, d.stderr, d.stdout, not d.returncode and t.cli("verify", f, "--offline").returncode))
                else:
                    (f := t.folder / "s.csv").unlink(missing_ok=True)
                    d = t.cli("statement", f, "--asset", sym, "--since", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(began - random.choice([1, 2, 5]))), "--timeout", "3s")
                    v = not d.returncode and t.cli("verify", f, "--offline")
                    if v and v.returncode:
                        subprocess.run(["cp", f, out / f"bad-{began}.csv"])
                    rows = [{k: x for k, x in r.items() if k != "certificate"} for r in csv.DictReader(f.open(encoding="utf-8-sig")) if r["entry"]] if v else None
                    looks.append((kind, began, t.account, sym, d.returncode, d.stderr, v and (v.returncode, v.stderr), rows))
            except Exception as error:
                looks.append(("error", began, repr(error)[:100]))
    lookers = [threading.Thread(target=look, args=(n,), daemon=True) for n in range(int(os.environ.get("LOOK", 0)))]
    spawn, until = multiprocessing.get_context("spawn"), time.time() + given.seconds
    given.genesis, works = net.genesis, [record7_load.work] * given.workers
    if given.clients:
        from lib import record7_clients
        works += [record7_clients.work] * given.clients
    workers = [spawn.Process(target=work, daemon=True, args=(out / f"events-{n}", urls, f"w{n}", crew, payees, given, until))
               for n, (work, crew) in enumerate(zip(works, crews))]
    for worker in workers + lookers:
        worker.start()
    print(f"SEED={SEED}", flush=True)
    time.sleep(4)
    class Faults(record7_faults.Faults):
        offsets = [0] * 5
        def shift(self):
            for members, ms in zip(self.groups, self.offsets):
                for peer in members:
                    with suppress(OSError, SystemExit):
                        peer.inject(clock_offset={"ms": ms})
        def leap(self, group):
            self.offsets[:] = [it + 660_000 for it in self.offsets]
            self.shift()
            return [0, 1, 2, 3], ""
        def relist(self, group):
            symbol = record_net.SYMBOLS[group % 4]
            base, quote, _ = self.rng.choice([it for it in record_net.MARKETS if symbol in it[:2]])
            note = ""
            if self.rng.random() < 0.5:
                self.motion(symbol, "delist", f"{base}/{quote}")
                note = f"delisted {self.nap(0.1, 1, 3)}"
            ms = self.rng.randrange(1, 400)
            for it in (base, quote):
                self.motion(it, "open", f"{base}/{quote}", "--size-step", self.rng.choice([1000]), "--price-step", 1, "--cancel-delay-ms", ms)
            return [0, 1, 2, 3], f"{base}/{quote} {note} {ms}"
        def skew(self, group):
            ms = self.rng.choice([-20000, -3000, -800, 0, 800, 1900, 5000, 20000])
            for peer in self.groups[group]:
                peer.inject(clock_offset={"ms": ms})
            return [], str(ms)
    faults = Faults(net, random.Random(SEED), lambda: None, None, [0] * 16)
    faults.out, tails = out, ThreadPoolExecutor()
    followed = [tails.submit(follow, net, symbol, auditor, weak, is_over) for symbol, weak in zip(net.groups, faults.weak) if given.retention_mb]
    for members, ms in zip(faults.groups, os.environ.get("SKEW", "").split()):
        for peer in members:
            peer.inject(clock_offset={"ms": int(ms)})
    threads = [threading.Thread(target=faults.run, args=(kinds, time.monotonic() + given.seconds - 10, given.gap))
               for _ in range(given.at_once * bool(kinds))]
    if given.add_asset:
        threads.append(threading.Timer(given.seconds / 8, faults.add_asset, (issuer, auditor.account, opening)))
    for thread in threads:
        thread.start()
    for ending in [*threads, *workers]:
        ending.join()
    time.sleep(3)
    is_over.set()
    problems, clock = faults.problems, time.time() - time.monotonic()
    (out / "logs").mkdir(exist_ok=True)
    for peer in net.peers:
        (out / "logs" / peer.home.name).write_text(peer.log)
        problems += [] if peer.is_running else [f"{peer.home.name} stopped by itself: {peer.log[-800:]}"]
        problems += [f"{peer.home.name}: {line[:400]}" for line in peer.log.splitlines() if "panick" in line]
    commits, markets = [], {}
    try:
        markets = {int(it["id"]): it for it in net.peers[0].get("/v1/markets")["markets"]}
        with ThreadPoolExecutor() as pool:
            audit = pool.submit(auditor.cli, "audit", "--from", net.peers[0].url, "--genesis", net.genesis, "--key", "trader.key")
            commits = [it.result() for it in followed] or list(pool.map(lambda symbol: history(net, symbol, auditor), net.groups))
        certified = [it["at"] for commit in commits[0] for it in commit["records"] if it["type"] == "filled" and it["stage"] != "pair_settled"]
        for at in random.sample(certified, min(8, len(certified))) * (not given.retention_mb):
            headers = {"Authorization": "Harbourline " + make_pass(net, auditor, 0)}
            with DIRECT.open(Request(f"{net.peers[0].url}/v1/fills/{at}/certificate", headers=headers), timeout=20) as reply:
                (auditor.folder / "fill.json").write_bytes(reply.read())
            if (done := auditor.cli("verify", "fill.json", "--genesis", net.genesis)).returncode:
                problems.append(f"the certificate of {at} does not verify: {done.stderr[-300:]}")
        if given.retention_mb:
            print("first heights:", kept[-1][1], "of", [len(it) for it in commits])
            print("the audit of pruned history says:", audit.result().returncode, audit.result().stdout[-300:], audit.result().stderr[-300:])
        elif audit.result().returncode:
            problems.append(f"audit: {audit.result().stdout[-600:]} {audit.result().stderr[-900:]}")
    except Exception as error:
        problems.append(f"the history could not be read: {error!r}")
    (out / "run").write_bytes(pickle.dumps({"history": commits, "faults": [(a + clock, b + clock, *rest) for a, b, *rest in faults.log],
                                            "opening": opening, "issuer": issuer.account, "markets": markets, "kept": kept, "problems": problems, "options": vars(given)}))
    if problems and given.keep and os.environ.get("KEEP_DISKS"):
        subprocess.run(["cp", "-a", net.folder, out / "net"], check=False)
    (out / "looks").write_bytes(pickle.dumps(looks))
    (out / "live").write_bytes(pickle.dumps({"urls": [p.url for p in net.peers], "genesis": str(net.genesis), "folder": str(net.folder), "auditor": auditor.seed,
        "seeds": {package.Key(seed).public: seed for crew in crews for seed, _ in crew}, "pid": os.getpid(), "homes": [str(p.home) for p in net.peers], "pids": [p.process.pid for p in net.peers]}))
    print("LIVE", flush=True)
    while (out / "live").exists():
        time.sleep(0.3)
    for peer in net.peers:
        peer.process.kill()


def main() -> None:
    given = options()
    if not given.judge and not os.environ.get("RECORD_HAS_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"RECORD_HAS_NAMESPACE": "1"})
    os.environ["SEED"] = str(given.seed)
    from lib.harness import SCRATCH
    from lib.network import python_client, verdict
    python_client()
    out = given.judge or given.keep or SCRATCH / "record"
    if not given.judge:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        out.mkdir(parents=True, exist_ok=True)
        record(given, out.resolve())
    if given.record_only or True:
        return
    if given.spoil:
        from lib.record7_spoil import WAYS, missed
        misses = missed(out)
        return verdict(not misses, f"the judge missed {len(misses)} of {len(WAYS)} ways to spoil a record: {misses}")
    from lib.record7_judge import judge
    broken = {promise: count for promise, count in judge(out, given.show).items() if not promise.startswith(("K ",) * (not given.strict) + tuple(given.expect))}
    verdict(not broken, f"expected every check to hold, but these broke: {broken}" if broken else "no check broke but those that are known or expected")


if __name__ == "__main__":
    main()
