# Toward ten times the load

## The problem

The goal is 400,000 offers+cancels/s with 18,000 fills/s, within a p99 of 450 ms. On quick machines the released code held
80,000 with a p99 of 184 ms. At 160,000 it gave 955. At 300,000 it collapsed: a quarter of all orders were refused, some waited
26 s, and clients sent a million second copies.

Runs are on 40 two-core machines with 18,000 fills/s, for 8 to 30 s. Figures are the taker's p50 / p99 in ms. The hot group's three
machines differed by up to 1.5 times in speed, and the slowest sets the pace. Runs of one build differ by half, so we trusted
counters and profiles more than any one wait.

## What the collapse was made of

A second copy is dear in the hot group. It is checked and ordered, and answered with a pointer to a commit that had left
memory after a third of a second. The client then asks for history, and the member unpacks and hashes a whole commit to
serve one record. That took a quarter of the machine, which made more answers late. Commits now stay in memory twice as long, and the
causes of the copies were removed.

**Demoting the slowest member.** Near the limit, one member is always last. It lost its slot, its routes moved to the other two,
and its inputs were sent again. The spare that replaced it was further behind still.

| At 220,000 a second | Wait | Clients' copies |
|---|---|---|
| Lateness allowed: one execution, in the released code at 160,000 | 190 / 955 | 27,239 |
| Three executions (`4e2259b`) | 166 / 760 | 6,779 |
| And 36 ms more, set by hand | 179 / 451 | 1,752 |

A fixed allowance would be a gift to a liar who delays. Tying it to the beat would be worse, since the liar's delay lengthens
the beat. So it applies only for 2 s after a member's own queue has overflowed a block (`f29226c`). A liar cannot keep that up at
the peak, where a block holds 0.2 s of traffic.

**A beat that rose too slowly.** When load began, the beat took most of a second to leave 6 ms. Meanwhile hosts stole a quarter
of every machine's time for packets, and the hot group built a backlog that lasted 3 s. In a run of a minute that alone is the
p99. The beat now jumps when it has been far too short three times running. With a jump after two (`f80c1ec`), the first second's p99 at 220,000 was
678, 702 and 540, against 835 and 1,522. But single hitches at the peak then set it off, so it takes three.

**An idle ledger thread.** It got its next commit only when the event loop had finished a turn and noticed the last. It was
busy for 50% of the time and occupied for 80%. One more commit may now wait for it (`17aaf9b`), except behind a handover or a checkpoint.
We expected a large gain and got a small one. At 240,000, on three seeds: 186 / 732, 208 / 583 and 223 / 1,225, against
190 / 778, 227 / 725 and 267 / 1,206 with one commit at a time.

**Buyers queued twice.** A fill's later steps waited behind the burst that their order had already waited in. They now join the
next block (`5646c52`). That works only if the backlog is in the queue and not in blocks, so blocks went from 384 to 128 KiB. At 300,000,
blocks of 96 KiB gave 267 / 1,491 against 340 / 2,429. Takers do not pass quotes or cancels: that would shorten the headline, at the expense of
makers who cancelled first.

## Overload

A burst should queue, since it drains by itself. Lasting overload should not. With one limit of 300 ms, takers in a surge to
480,000 a second waited 730 / 2,896 and cancels 674 / 1,522, with 0.5% of cancels refused. With the limit cut to a third once the queue has stood for 1.5 s
(`3c60bcf`), takers waited 588 / 2,130 and cancels 453 / 2,017, with 7% refused. More fills were made, 85% of an instant exchange's against 81%. That is
twice what the group can hold, and cancels alone nearly fill it. Both recovered within 3 s. Refusals are still not prompt there,
because a client believes only two brokers together.

## What did not help

- **A shorter beat under load.** Holding it to 26 ms gave 201 / 1,073 against 161 / 627. Packets still matter on quick machines.
- **A shorter beat at the peak.** It took the median from 42 to 35 ms, cost 12% more CPU, and left the p99 where it was.

Whole-program optimisation did: 7% less CPU in one pair of runs at 300,000 and 4% at the peak, for two more minutes of build.

## What is left

[113](113-figures-of-the-first-release.md) has the result. A hot member spends about 8 µs on an action: a fifth on signatures, nearly half in the
ledger ([19](19-the-ledgers-cache-misses.md)), and the rest in copying, the kernel and history. No part is large enough to halve the whole.
400,000 needs at least the hot asset spread over several groups ([09](09-the-hot-group.md)).
