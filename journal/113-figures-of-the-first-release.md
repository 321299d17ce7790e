# The figures of the first release

This was the manual's page on performance before version 2. "This version" is that of the commits named below. They are the only runs on
separate machines; [the manual](../docs/performance.md) has today's figures.

A **taker's wait** runs from the time that a marketable order is due to be sent until its client has verified the last
fill certificate. Figures are p50 / p99 in milliseconds, for commit `fc1e320` unless noted. The latest, `d2efed9`, has run only on [slower machines](#on-slower-machines) and on one large one. Signatures, TLS and disk syncs are real. Unless noted,
every run had nothing unanswered or refused for overload, a clean [audit](../docs/audit.md), and as many fills as an instant exchange.

## On 40 small machines

240 peers and their clients share 40 two-core AMD EPYC (Zen 5) virtual machines with 8 GiB each, joined by user-space tunnels.
Each row ran on three separate sets, A to C, with a fresh seed each. Every machine runs:

```sh
harbourline replay gen:seed=S,assets=60,traders=1200000,resting=2000000,rate=40000,fills=9000,seconds=60,OPTIONS \
  --dir run --report report.json --hosts H0,H1,... --host-index I
```

The [load](../docs/testing.md) is skewed and bursty. The figures depend on two things:

- **Placement.** `replay` gives the busiest members quiet neighbours, and keeps market makers' brokers off their machines.
- **The machines.** They differ by up to 1.5 times, and the hot group's slowest sets the pace. On processors about 2.5 times slower,
  version 0.1.0 gave a p99 of 238 to 357 at peak, against 95 on these.

| Run and `OPTIONS` | Wait | A | B | C | p99 must reach; goal |
|---|---|---|---|---|---|
| Peak, `seconds=600` | Taker | 42 / 90 | 40 / 100 | 45 / 102 | 250 met; 100 met on two |
| | Cancel | 27 / 55 | 25 / 57 | 27 / 61 | Both met |
| 2% paused for 30 s, `fault=pause,victims=two-percent` | Taker, in the window | 45 / 102 | 48 / 114 | 53 / 127 | 500 met; before it, 104, 107, 98 |
| One hot member's machine killed, `fault=kill,victims=machine` | Taker, in the window | 43 / 94 | 42 / 104 | 45 / 97 | 500 met; before it, 90, 98, 101 |
| Twice the peak, `rate=80000,fills=18000` | Taker | 70 / 172 | 70 / 217 | 74 / 160 | 450 met |
| Four times, `rate=160000,fills=18000` | Taker | 108 / 230 | 109 / 289 | 117 / 284 | |
| Five times, `rate=200000,fills=18000` | Taker | 122 / 295 | 130 / 324 | 161 / 586, 19 refused | Ten times is **missed** |
| | Cancel | 64 / 151 | 68 / 170 | 80 / 276, 749 refused | |
| Races and sweeps, `races=one+hundred,sweeps=alone+rival+ring` | Taker | 42 / 93 | 42 / 105 | 50 / 129 | Both met |
| | Racer, worse kind | 58 / 138 | 69 / 222 | 98 / 445 | 500 met; 200 met on one |
| | Lone sweep | 67 / 116 | 70 / 92 | 84 / 141 | Both met |
| | Rival sweep, worse kind | 89 / 171 | 87 / 380 | 116 / 305 | 500 met; 200 met on one |
| Three sites 80 ms apart, `--sites 3`; three seeds on set A | Taker | 479 / 579 | 480 / 556 | 479 / 563 | 1,000 and 600 met |
| | Cancel | 166 / 434 | 167 / 441 | 166 / 412 | |
| Load triples for 10 s, `surge` | Taker, in the window | 109 / 274 | 128 / 684 | 132 / 703 | No refusals: met |
| | Cancel, in the window | 57 / 138 | 64 / 393 | 67 / 389 | |
| | Taker, in the next 5 s | 51 / 109 | 52 / 109 | 52 / 123 | Back in bound: met |
| Busiest peer's memory at peak, MB | | 503 | 498 | 501 | 1,500 met; 500 met on one |

In the contests every count was exact: one winner or 100 for each race, every lone sweep filled, and one winner among rival sweeps.
A member that catches up after a pause or a kill peaked at 646 MB.

### On slower machines

Six further sets of the same size were about twice as slow at the median, for every build. There **the 250 ms floor is met in only about half of the runs**.
`ce6e36a`, which differs from `fc1e320` only in handling a liar's false refusal, and `d2efed9` ran alternately at peak for 40 to 60 s, on the same seeds:

| Taker's wait | Pairs | `ce6e36a` | `d2efed9` |
|---|---|---|---|
| p50 with no fault | 21 | 77 to 118 | 71 to 128 |
| p99 with no fault, on the first three sets | 12 | 186 to 434; median 229 | 205 to 367; median 293 |
| The same on the other three | 9 | 174 to 214; median 195 | 156 to 366; median 186 |
| p99 with 2% paused, on the first three | 9 | 229 to 390; median 305 | 227 to 501; median 267 |

On the first three sets, "no fault" is the time before the pause, or a run with races and sweeps, whose counts were exact. `d2efed9` was the slower in 15 of the 21 pairs, so a small loss is not ruled out. One of its runs refused 18 actions for overload.
With the outside checker trading too, [waits were longer still](141-runs-from-outside.md#waits-in-run-b).

### Against load

![The taker's p50 and p99 against load](load.svg)

Set B, one run each. Fills are 22.5% of the rate, and 18,000 at most. Below the peak, runs last 20 s on a book of 200,000 offers. The other points are above.

| Thousand offers+cancels/s | 2.4 | 10 | 20 | 120 | 240 |
|---|---|---|---|---|---|
| Taker | 25 / 40 | 30 / 46 | 34 / 64 | 96 / 228 | 210 / 1,364, 0.9% refused |

The most load held within 450 ms is **160,000 offers+cancels/s with 18,000 fills/s** on every set, and 200,000 on two of three.
Far past that, refusals come late: waits reach 2 to 3 s first.

### What limits it

The hottest group. Its members use 0.4 to 0.5 of a core each at peak, and about one at 200,000 a second, with a flat profile. A 10 ms burst at ten times
the mean holds a tenth of all takers, and a buyer passes through that group twice. Harbourline cannot split an asset. A trace that shares
the hot asset's markets among four (`hot-split=4`) gave 132 / 570 at 300,000 a second on set B, and 210 / 2,499 with 6% refused at 400,000.
The [journal](18-ten-times-the-load.md) has what was tried.

The longest wait in a minute at peak is 0.3 to 1.2 s on the slower machines. Those that were traced came when a busy member was
[short of processor time](57-holes-in-streams.md).

The physical floor is 15 one-way delays and 6 syncs: about **13 ms** at these machines' 1.45 ms round trip and 0.4 ms sync. Most of the
rest is waiting to share a packet. Over three sites, 11 of the delays are long, for a floor of 440 ms.

### Cost

| At peak, for each action, over all peers | |
|---|---|
| CPU | 360 to 380 µs, and 70 µs in clients |
| Sent, to peers and clients | 3.1 KB; 3.3 frames go between peers |
| Disk after 10 minutes | 1.6 KB; 3.8 GB on the fullest machine |

These ran on set B:

- **1,000 peers** with 250 assets at 10,000 actions/s used 0.51 and 0.49 s of CPU each in two 20 s runs, against 0.48 and 0.47 s for 240 peers at
  2,400. With 25 peers a machine, the taker's p99 was 110 and 102, against 42 and 38, and the busiest peer's memory 157 MB against 75.
- **Book gossip.** With every machine following the 10 busiest markets at peak (`--follow 10`), 99% of deltas were under 86 ms old when
  verified, give or take some tens of ms between clocks. None was missed. Peers sent 16% more bytes for 4% more CPU. One pair of 30 s runs.
- **Stale claims.** At 4,000 actions/s, ten claims on dead offers for each live order (`stale-claims=10`) took the taker from 27 / 44 to 29 / 50.
  The target is under 25% more. The stale claims were refused in 1 / 5. One pair of 30 s runs.

## On one large machine

32 peers on a 32-core AMD EPYC virtual machine.

### Against the baseline

The baseline, `0341402`, and this version ran alternately on the same trace files. Other tenants took CPU from the first two pairs of runs.

```sh
harbourline trace --seed 270107 --assets 8 --rate 2000 --fills 450 --seconds 60 -o trace.jsonl
harbourline replay trace.jsonl --batch-ms 2 --dir run --report report.json
```

| Taker's p99 in three runs | Baseline | This version |
|---|---|---|
| 2,000/s for 60 s | 52, 94, 56 | 62, 59, 55 |
| Peers' CPU in those, s | 376, 472, 427 | 264, 269, 254 |
| 20,000/s for 10 s | 1,024, 414, 267 | 172, 141, 91 |
| 40,000/s | 8,118, 6,504, 1,448; two with refusals | 378, 373, 188 |
| 80,000/s | Over 13,000, with orders unanswered | 1,245, 1,079, 388 |
| 160,000/s | | 3,592, 2,896, 1,962, with refusals |

### With a faulty member in every group

`scripts/fault-table SEED --load rate=2000,seconds=20`, on 16 cores beside a second replay. The taker's p99 in the fault's 10 s, which
include the moment of failure. The target is twice the sound p99.

| Fault | Seeds 91517, 92611, 93719 |
|---|---|
| None | 28, 30, 29 |
| Pause | 30, 33, 30 |
| Kill | 28, 30, 30 |
| Wipe | 28, 30, 28 |
| Rollback | 28, 29, 30 |
| Partition | 29, 35, 31 |
| Equivocate | 32, 33, 32 |
| Censor | 30, 32, 31 |
| Delay | 32, 35, 34 |
| Forge | 35, 37, 42 |
| Replay | 29, 32, 33 |
| Stale-book | 28, 30, 33 |
| Flood | 33, 35, 41 |

These are for `d2efed9`. In the 5 s after a fault the p99 was at most 46. At `fc1e320`, with the outside checker sharing the cores instead, 2 of 36 such runs
missed the target: a pause gave 71 against 28, and a delay 55 against 27.

With `--contests`, every run gave exact counts, and a lone sweep's p99 was within twice the taker's. Racers have the same target, and **miss it when a race
starts at the moment of failure**, since a tenth of all racers then meet the failover:

| Racers' p99 over takers' | Runs | |
|---|---|---|
| No fault | 4 | 1.4 to 1.9 |
| A pause or a lie that lasts the whole run (`window-at=0,window=20`) | 24 | 0.6 to 1.7. The fault meets a cold network, so the taker's own p99 is 25 to 90. |
| A race starts as the fault does | 44 | 1.4 to **3.1**, and over 2 in 21 runs |
| The same with a `stale-book` liar | 8 | 0.5 to 1.6, and once **4.3**. In one run the taker's own p99 was 73. |

The `stale-book` runs with contests are for `77489be`.
