# Runs of the checks

Each section names the code that it ran on. [141](141-runs-from-outside.md) and [195](195-the-outside-check-of-format-3.md) have earlier runs.

## The outside check of format 4

These are 23 runs of `harbourline-check run` on format 4, with 471,731 actions and 105,094 fills, built with `--profile quick`. The programs last changed at `1993558`, which differs from `300ef26` by one line of the ledger.
**Five runs failed.** None showed a loss, a fork, a split fill or a wrong balance. The first 14 ran three at a time on 12 cores of an overloaded machine, and those that failed were run again with more cores.

- **Four broke a 10 s limit**, with no outage to excuse it. A starved network can hold a lock, a doubt or a cross for longer than that.
- **Seed 9406** showed a ring of two sweeps. In the record, one of the two waits began and ended within one commit, so the check blamed the wrong holder.
- **Seed 9412** had a repeat answered as `private`. It came after the action was forgotten, and showed no pass, [as the API allows](../docs/api.md). Both checks now allow for these cases.

**Formats 3 and 4 have not been checked from outside on separate machines, with power cuts or packet loss, or at peak load.** [An earlier one was](141-runs-from-outside.md#the-last-release).

| Commit | Seed | Options | Cores | Peers | Actions | Fills | Checks broken, and how often |
|---|---|---|---|---|---|---|---|
| 300ef26 | 9401 | `--operators --one-liar --seconds 100 --rate 30` | 4 | 20 | 21,906 | 3,785 | None |
| 300ef26 | 9402 | `--operators --seconds 100 --rate 20 --delay-ms 30 --spread --checkpoint-kib 256` | 4 | 20 | 15,865 | 2,626 | None |
| 300ef26 | 9403 | `--private --operators --seconds 130 --rate 20 --checkpoint-kib 256` | 4 | 20 | 22,536 | 4,013 | None |
| 300ef26 | 9404 | `--operators --seconds 100 --rate 15 --assets 10` | 4 | 40 | 15,802 | 2,517 | pending at most 10 s (4) |
| 300ef26 | 9405 | `--calm --seconds 80 --rate 40 --delay-ms 40` | 4 | 20 | 19,311 | 3,455 | pending at most 10 s (1) |
| 300ef26 | 9406 | `--one-liar --seconds 160 --rate 30 --checkpoint-kib 64` | 4 | 20 | 32,943 | 6,036 | no deadlock (1) |
| 300ef26 | 9407 | `--seconds 80 --rate 6 --group-fault group-clocks-back --spread` | 4 | 20 | 19,499 | 7,949 | None |
| 300ef26 | 9408 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-back` | 4 | 16 | 17,099 | 6,695 | None |
| 300ef26 | 9409 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead` | 4 | 16 | 16,595 | 6,244 | None |
| 300ef26 | 9410 | `--one-liar --seconds 60 --rate 150 --nibblers 40 --assets 4 --checkpoint-kib 512` | 4 | 16 | 19,940 | 4,254 | None |
| 300ef26 | 9411 | `--operators --one-liar --seconds 80 --rate 20 --delay-ms 10 --group-fault group-cut` | 4 | 20 | 12,984 | 1,702 | pending at most 10 s (19), no lasting doubt (3), crossed books clear (140) |
| 300ef26 | 9412 | `--private --seconds 80 --rate 40 --spread` | 4 | 20 | 17,809 | 3,063 | accounts are private (1), pending at most 10 s (23), crossed books clear (41) |
| 300ef26 | 9413 | `--seconds 80 --rate 6 --assets 4 --group-fault group-clocks-ahead` | 4 | 16 | 13,372 | 4,168 | None |
| 300ef26 | 9414 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead-for-good` | 4 | 16 | 20,100 | 8,331 | None |
| 300ef26 | 9405 | `--calm --seconds 80 --rate 40 --delay-ms 40` | 12 | 20 | 18,910 | 3,641 | None |
| 300ef26 | 9412 | `--private --seconds 80 --rate 40 --spread` | 12 | 20 | 22,081 | 4,204 | None |
| 1993558 | 9401 | `--operators --one-liar --seconds 100 --rate 30` | 10 | 20 | 22,599 | 4,055 | None |
| 1993558 | 9402 | `--operators --seconds 100 --rate 20 --delay-ms 30 --spread --checkpoint-kib 256` | 7 | 20 | 16,094 | 2,725 | None |
| 1993558 | 9403 | `--private --operators --seconds 130 --rate 20 --checkpoint-kib 256` | 7 | 20 | 23,742 | 4,239 | None |
| 1993558 | 9404 | `--operators --seconds 100 --rate 15 --assets 10` | 10 | 40 | 17,480 | 2,943 | None |
| 1993558 | 9406 | `--one-liar --seconds 160 --rate 30 --checkpoint-kib 64` | 10 | 20 | 37,077 | 7,185 | None |
| 1993558 | 9410 | `--one-liar --seconds 60 --rate 150 --nibblers 40 --assets 4 --checkpoint-kib 512` | 7 | 16 | 33,711 | 8,959 | None |
| 1993558 | 9411 | `--operators --one-liar --seconds 80 --rate 20 --delay-ms 10 --group-fault group-cut` | 7 | 20 | 14,276 | 2,305 | None |

| Check | Operations checked |
|---|---|
| answers are proven | 1,911,606 |
| one history | 2,881,474 |
| once, as signed | 2,694,305 |
| answers outlive restarts | 1,536 |
| a retry runs once | 27,990 |
| refusals change nothing | 161,183 |
| answers tell all | 10,955 |
| nobody pays nobody | 13,890 |
| true at once | 43,631 |
| whole means whole | 7,835 |
| no receipt lost | 402,656 |
| offers stay fillable | 31,818 |
| gone means gone | 77,255 |
| markets are sheltered | 56 |
| assets conserved | 891,361 |
| no double spend | 884,816 |
| no overfill | 433,630 |
| all legs or none | 464,889 |
| no fill undone | 478,724 |
| nothing after a cancel | 65,811 |
| cancel-all closes all | 129,591 |
| stop means stop | 459,507 |
| offers expire | 1,837 |
| revoked means revoked | 548 |
| the switch fires | 548 |
| claims in order | 357,338 |
| queues end | 42,718 |
| best offer first | 19,205 |
| one rival wins | 6,972 |
| dead heats are even | 603 |
| sweeps are retried | 108 |
| groups are in reach | 68,905 |
| no deadlock | 4,664 |
| limits kept | 431,471 |
| no barred trade | 253,086 |
| no stale read | 126,212 |
| accounts are private | 157,324 |
| pending at most 10 s | 547,686 |
| no lasting doubt | 24,745 |
| crossed books clear | 106,306 |
| time is not ahead | 880,091 |
| history is whole | 2,300,513 |
| disputes can be proved | 437 |
| handovers as approved | 58 |
| retired keys mislead none | 40 |
| groups keep working | 200,836 |
| the network recovers | 7,795 |

## Races against a member that trades

`harbourline sim --fairness --seeds 920000..921000` races one trader for an offer against each liar, with other traffic, as an ioc, fok, take or sweep.
It exits 1 if the trader loses any race, or if a seat's share of dead heats is outside 45 to 55%. Links take 0.1 to 2 ms, or 40 ms between sites.
The first table is of format 3, at `421c4e9` or before, in one room. Parts now go [under masks](../docs/protocol/sealing.md).

| The liar | Its name in a [replay](../docs/testing.md) | Fills of 4,000 |
|---|---|---|
| None | | 4,000 |
| Buys first, on the order's route or off it | `jump` | 4,000 |
| The same, signing late, adding rounds, or showing its block to one member | `jump-late`, `jump-padding`, `jump-baiting` | 4,000 |
| The same, with its seat's allowance used up | `jump-burying` | 1,000 of 1,000 |
| The same, and then signs the round again; or orders the seal in a void block | `jump-twice`, `jump-voiding` | 240 of 240 in format 5, and 40 of 40 between sites |
| Gives false parts or none, orders bad seals, or deals bad locks | `false-parts`, `no-parts`, `bad-seals`, `bad-deals` | 4,000 |
| Drops seals | `drop-seals` | 4,000 |
| Cancels on seeing the claim, on its usual route and off it | `last-look` | 4,000 |
| Also holds the claim for 8 ms | `hold-claims` | 4,000 |
| Either of those, or cancels on seeing the order open, with a delay of 50 ms | `tip-off`, for the last | 4,000 |

With no delay the trader filled only **3,345** against `tip-off`. That is a known issue, so its race is a test that is expected to fail, and no part of this command.

These tricks are raced with the delay that founding sets, in one room and between sites. The trader filled all 40 races of each kind in both (`--seeds 0..40`).

| The liar, on seeing the order open | The trader's order |
|---|---|
| Cancels all, sets its switch for no time, or funds one of the replacements that it keeps sending | Any |
| Cancels all, or trades past its own offer | A sweep whose home is a third group |
| Cancels all | One that waits for a cross behind a late stream, or meets 1,100 of its owner's offers |
| Cancels all, or sells first | A replacement that crosses |

In 8,000 dead heats each, seat 0 won 50.4% against seat 1 and 49.7% against seat 2, and seat 1 won 50.5% against seat 2. Seat 3 is on no route. The [outside checker](../docs/promises.md) also runs dead heats, on real peers.
The mean wait was 33 ms with no liar, 59 against `no-parts` and 116 against `drop-seals`.

On 12 real peers on one machine the trader filled all 4 races against each of the first nine liars. `bad-deals` and the three that cancel were not run on real peers.

## The simulator

At `a8a0dfc`, 20,000 fresh seeds ran with every kind of fault. One failed, and showed [a bug that is fixed](bugs/sim-post-only-closed-as-self-trade.md).
Five at a time on a busy machine, a thousand took 66 to 138 s.

At `337e18d` all 48 planted bugs were found, the rarest at seed 522, and seeds 0 to 1,999 passed with none.

At `d391ebd`, in the simulated hour with a member or group away, the largest log with its checkpoints stayed under 190 KB, and the heap of all 16 peers under 31 MB.

## What an audit costs

At `e6dfbf3`, on two threads of a busy 32-core machine, one copy of a history of 1.6 million actions, 265,000 fills and
6.1 million records took 9.6 s and 650 MB. That is 11 µs of CPU an action. The history came from
`harbourline replay gen:assets=2,traders=1200000,rate=20000,fills=4500,resting=400000,seconds=60`.

A summary takes about 26 bytes for each fill, 33 for each commit and 40 for each account that changed.
