#!/usr/bin/env python3
"""A model of the appeal by marks. It is no test of the product.

Round r favours commit if r is odd, and abort if it is even. A participant sends (r, value) to every group. Each group
notes it, and replies with the values that it has seen for r. Part 1 checks one round for safety, exhaustively. Rounds
are independent, so that covers any number. Part 2 times whole appeals on random links.
"""

import heapq
import itertools
import random

FAVOURED, OTHER = True, False


def is_quorum(groups, me, parties, q):
    return me in groups and (len(groups) >= q or groups >= set(range(parties)))


def is_safe(n, q, f, parties, liars):
    """Party 0 holds the favoured value and party 1 the other. Can 0 decide while 1 leaves with its own?"""
    everyone = range(n)
    quorums = [[set(s) for k in range(1, n + 1) for s in itertools.combinations(everyone, k) if is_quorum(set(s), me, parties, q)]
               for me in (0, 1)]
    for lying in map(set, itertools.combinations(range(parties, n), liars)):
        for zero_first in itertools.product((True, False), repeat=n):
            clean = {g for g in everyone if zero_first[g]} | lying
            shown = {g for g in everyone if zero_first[g]} - lying
            decides = any(s <= clean for s in quorums[0])
            misses = any(len(s & shown) <= f and not s & shown & set(range(parties)) for s in quorums[1])
            if decides and misses:
                return False
    return True


def appeal(rng, n, q, f, parties, out, stances, hop, starts, parted):
    """Gives each reachable party's (value, time, trips). `parted` parties do not reach each other."""
    link = {(a, b): hop * rng.uniform(0.7, 1.0) for a in range(n) for b in range(n)}
    last, seen, events, done = {}, {}, [], {}
    state = {p: {"round": 0, "values": {}, "replies": {}} for p in stances}
    count = itertools.count()

    def send(now, a, b, *message):
        if b in out or (parted and a != b and a < parties and b < parties):
            return
        at = now if a == b else max(last.get((a, b), 0), now + link[a, b] + hop * rng.uniform(0, 0.3))
        last[a, b] = at
        heapq.heappush(events, (at, next(count), a, b, message))

    def enter(now, p, value):
        state[p]["round"] += 1
        r = state[p]["round"]
        state[p]["values"][r], state[p]["replies"][r] = value, {}
        for g in range(n):
            send(now, p, g, "mark", r, value)

    for p in stances:
        heapq.heappush(events, (starts[p], next(count), p, p, ("start", 0, stances[p])))
    while events:
        now, _, a, b, (kind, r, body) = heapq.heappop(events)
        if kind == "mark":
            seen.setdefault((b, r), set()).add(body)
            send(now, b, a, "reply", r, frozenset(seen[b, r]))
        elif b in done:
            continue
        elif kind == "start":
            enter(now, b, body)
        elif kind == "decided":
            done[b] = (body, now, state[b]["round"])
        else:
            own, favoured = state[b], r % 2 == 1
            replies = own["replies"][r]
            replies[a] = body
            if is_quorum({g for g, values in replies.items() if values == {favoured}}, b, parties, q):
                done[b] = (favoured, now, own["round"])
                for p in stances:
                    send(now, b, p, "decided", r, favoured)
            elif r == own["round"] and is_quorum(set(replies), b, parties, q):
                shown = [g for g, values in replies.items() if favoured in values]
                is_shown = len(shown) > f or any(g < parties for g in shown)
                enter(now, b, favoured if is_shown else own["values"][r])
    assert len(done) == len(stances) and len({value for value, _, _ in done.values()}) == 1
    assert next(iter(done.values()))[0] in stances.values()
    return done


def main():
    for n, q, f in ((3, 2, 0), (4, 3, 0), (4, 3, 1), (5, 4, 1), (6, 4, 1), (7, 5, 1), (9, 7, 2)):
        verdicts = {parties: is_safe(n, q, f, parties, min(f, n - parties)) for parties in (2, 3)}
        print(f"n={n} q={q} liars={f}: 2q-n>2f is {2 * q - n > 2 * f}, safe by parties {verdicts}")
    rng = random.Random(1)
    for name, n, q, f, parties, out, parted, runs in (
        ("sweep of 4 in 7, home out", 7, 5, 1, 4, {0}, False, 20_000),
        ("sweep of 4 in 7, two out", 7, 5, 1, 4, {0, 1}, False, 20_000),
        ("trade in 7, its groups parted", 7, 5, 1, 2, set(), True, 20_000),
        ("sweep of 3 in 7, only they", 7, 5, 1, 3, {3, 4, 5, 6}, False, 20_000),
        ("sweep of 8 in 60, 24 out", 60, 36, 5, 8, {0, *range(37, 60)}, False, 1_000),
    ):
        for hop, is_mixed in itertools.product((300, 600), (False, True)):
            ends, trips = [], []
            for _ in range(runs):
                common = rng.random() < 0.5
                stances = {p: rng.random() < 0.5 if is_mixed else common for p in range(parties) if p not in out}
                done = appeal(rng, n, q, f, parties, out, stances, hop, {p: rng.uniform(0, 500 + hop) for p in stances}, parted)
                # A sweep's pair with a group that is out then appeals alone: one trip to commit, or two to abort (F7).
                pair = lambda value: (1 if value else 2) * 2.6 * hop if parties > 2 and min(out, default=n) < parties else 0
                ends.append(max(2_500 + at + pair(value) for value, at, _ in done.values()))
                trips.append(max(it[2] for it in done.values()))
            print(f"{name}, hop {hop} ms, {'mixed' if is_mixed else 'equal'} stances: at most {max(trips)} trips, locks end by {max(ends) / 1000:.1f} s, "
                  f"median {sorted(ends)[runs // 2] / 1000:.1f} s, over 10 s in {sum(it > 10_000 for it in ends)} of {runs}", flush=True)


main()
