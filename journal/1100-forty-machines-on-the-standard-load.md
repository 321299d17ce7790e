# Forty machines on the standard load

**Questions.** One machine with 32 cores fills a third of the peak, so these need the brief's 40 two-core machines.

1. What does a taker wait at the peak between sites, on the standard load, with the baseline and with the one book?
2. Why does a commit take about 150 ms at half the peak, where its hops are 80? The suspects are waits for a core, TCP's windows and the beat.
3. What do the machines spend their time on, and which are last?
4. What does each later change gain there by itself?

## Method

240 peers on 40 virtual machines of two AMD EPYC cores with AVX-512, at three sites 80 ms apart, with packets of up to 60,000 bytes and no loss. Programs are in the profile `timing`.

    harbourline replay gen:assets=60,traders=1200000,resting=200000,rate=40000,seconds=15,seed=N \
        --as-founded --client-ids --own-sealers --sites 3 --hosts ... --host-index I

Waits are a taker's p50 / p99 in ms. A taker that is refused counts with the time to its refusal, which is about 15 s for one that was signed and then turned away. Each *set* is a different 40 machines, so compare only within one. Every audit passed, unless it says otherwise.

## Set A: the baseline, and the one book alone

One run each, with seed 7101. In brackets is the share of takers refused for overload.

| Actions a second | Load | [Baseline](baseline-7.md) | The one book, `0de75ba5` |
|---|---|---|---|
| 40,000 | Standard | 3,224 / 15,679 (43%) | 1,923 / 26,018 (31%) |
| 40,000 | Shared sealers | 2,863 / 15,581 (33%) | 1,313 / 15,401 (7%) |
| 40,000 | Shared sealers, no edits | 1,167 / 15,434 (9%) | 1,614 / 15,516 (21%) |
| 20,000 | Shared sealers | 1,903 / 15,532 (13%) | 716 / 1,157 |
| 2,000 | Shared sealers | | 430 / 667 |

Neither carried the peak, even on the old load. The one book was the worse of the two there.

Two beliefs fell:

- **"A twentieth of the load takes half the processor time of the peak."** Over half of the report's `cpu_seconds` is start-up, in which the machines are full for 10 s. During the load a machine's peers took 0.25 of a core at 2,000 a second, 0.50 at 20,000 and 0.57 at 40,000 (some refused). So the fixed cost is large, but the totals did not show it.
- **"The machines are alike."** Their hosts took 0.2 of a core on average, and 0.5 to 1.1 from seven of them.

TCP's windows held back few of the peers' writes with packets this large: 179 sightings in two runs, from four looks a second on each machine.

## Set B: where the time goes

`29b6421a` has the one book, cheaper sealers, 1,024 seals in a block, and the spare's fix. These were not run one by one here.

| Actions a second | Seed | Baseline | `29b6421a` | Its edit-takers | Its actions refused for overload |
|---|---|---|---|---|---|
| 20,000 | 7102 | | 534 / 1,133 | 851 / 1,585 | 7 |
| 40,000 | 7102 | | 1,036 / 1,765 | 1,720 / 2,712 | 33 |
| 40,000 | 7103 | 3,244 / 15,565 (35%) | 1,008 / 1,692 | 1,688 / 2,523 | 14 |
| 40,000, the three hubs' members at nice -15 | 7103 | | 892 / 1,638 | 1,458 / 2,372 | 11 |
| 40,000, with `fault=pause` | 7104 | | 1,208 / 5,046 before; 1,513 / 3,465 during | 2,576 / 15,532 during | 9,361 |
| 60,000 | 7104 | | 1,802 / 15,450 (12%) | 3,203 / 15,598 | 115,603 |

So the peak is carried, with no slack. The rest of this section is the run at 40,000 with seed 7102.

**The limit.** A fill takes three commits, which is seven hops of 40 ms as it is built: 280 ms. The least for three commits is five hops, 200 ms, if members sign before their round is decided. Syncs add under 2 ms. The busiest group's least processor time is reckoned at 1.6 µs for each of the network's actions, or 0.06 of a core. **The median is 5.2 times the limit of 200 ms, and the p99 8.8 times.**

| Phase, ms | Least, as built | The typical taker | The slowest 1% |
|---|---|---|---|
| To the broker and its group | 0 | 20 | 36 |
| The order waits for a block | 0 | 38 | 303 |
| The order's commit | 80 | 198 | 932 |
| To the other group, and its block | 0 | 73 | 14 |
| That group's commit | 80 | 392 | 135 |
| Back, and the home's block | 0 | 62 | 21 |
| The home's commit | 80 | 172 | 65 |
| Its signatures | 40 | 51 | 22 |
| To the client | 0 | 29 | 661 |
| **All** | **280** | **1,035** | **2,189** |

A stage that was not sighted counts toward the next, so the slowest column's last row is too large and its middle rows too small.

| A machine's two cores | Half of the machines | 90% | The most | The three of the busiest group |
|---|---|---|---|---|
| Computing, in programs | 0.45 | 0.75 | 0.91 | 0.92 to 0.95 |
| In the kernel, mostly for packets | 0.43 | 0.55 | 0.62 | 0.58 to 0.67 |
| Taken by the host | 0.05 | 0.15 | 0.64 | 0.06 to 0.22 |
| Idle, for the disk | 0.03 | 0.04 | 0.04 | 0.01 |
| Idle, for a message | 1.01 | 1.16 | 1.28 | 0.19 to 0.36 |

The last column leaves out the warm-up, and the others do not.

| Mean / p99, ms | A working member of the busiest group | The median peer |
|---|---|---|
| A round | 81 / 246 | 45 / 85 |
| Of that, its sync and the wait to see it | 16 to 24 | 3 |
| A mate's reply, beyond the round trip | 100 / 294 | 12 / 57 |
| A commit | 200 / 393 | 94 / 184 |
| Running it | 72 to 83 / 262 | 4 |
| The loop runs; waits for a core | 0.36; 0.33 | 0.07; 0.08 |
| The ledger runs; waits for a core | 0.31; 0.22 | 0 |

**The last are last because they have more work.** One asset is on 80% of the orders. Its three working members each take 0.85 of a core, and send 17 MB a second. With their machines' packets and clients, that leaves a tenth idle, and each second has a burst. Most of the loop's work lies between a mate's block and its own vote, so a round takes twice its hop. The other machines idle for half of the time, waiting for those three.
The first two seconds are the worst: at 20,000 a second their p99 was 1,298 and 1,107, and each later second's 617 to 760.

So the busiest members need less to do, and their votes must go before their bulk work. A higher priority alone gave a tenth off the median, and nothing off the tail.

## Sets C to E: each change

A run that *tips* has thousands of takers refused, so its p99 is about 15 s.

**Set C** was slow: its hosts took 0.3 of a core on average. Its first runs compared nothing, so the later ones gave the busiest groups the machines that had lost least.

| Program | 40,000 a second, as the machines came | The same, sorted | 25,000, sorted |
|---|---|---|---|
| `29b6421a` | 1,604, tipped | 1,618, tipped | |
| `810c5cd6`: inputs are checked when a block calls for them | 1,499 / 3,240 | 1,266 / 2,331 | 803 / 1,460 |
| That, with huge pages | | 1,202 / 2,118 | |
| That, with datagrams on every long link | 1,636, tipped | 1,597, tipped | 772 / 1,307 |
| Voting first, without `810c5cd6` | 1,677, tipped | | |
| Voting first, certificates that wait for words, and `810c5cd6` | | 887 / 1,565 | 612 / 1,104 |

Datagrams took 9% more processor time in all, so a link now [stays on TCP until it loses a packet](../docs/protocol/links.md). Huge pages took 4% off the busiest members, in one run.

**Set D** had packets of 1,500 bytes, and 15,000 actions a second. It ran the first datagrams, which did not wait for a loss.

| Loss | TCP | Datagrams with parity |
|---|---|---|
| None | 805 / 1,386 | 787 / 1,395 |
| 0.1% | 1,905 / 29,426, and 6% of the fills | 923 / 1,741 |
| 1% | | 866 / 1,769 |

**Set E** began with little taken by its hosts. All runs are at 40,000 a second.

| Program | Seed 7109 | 7110 | 7111 |
|---|---|---|---|
| The baseline | 2,462 / 19,988 (28%) | 2,474 / 15,499 (33%) | |
| The baseline, with shared sealers and no edits | 1,044 / 3,527 (0.4%) | | |
| Voting first | 869 / 1,925 | 927 / 1,907 | 746 / 1,333 |
| That, with a block's inputs sent ahead of it | 753 / 1,292 | 1,501 / 5,333 (3%) | 823 / 1,399 |
| `957b7f96`: voting first, and the ledger's reading ahead | 767 / 1,350 | 876 / 1,780 | |
| That, with inputs sent ahead | 666 / 1,196 | 1,092 / 2,249 | |

Then one machine of the busiest group turned slow. Its host took up to 0.9 of a core, and even when it took little, its commits ran twice as long as its mates'. **Eight of the next nine runs tipped**: three of four of `957b7f96`, one of them with a pause, both with [the second copy's wait](trials/second-copy-waits.patch), and all three of a trial with and without rules that give a slow member's slot to the spare.
The other two members' machines were not full meanwhile. So one slow machine of three still sets the network's capacity, and an overload feeds itself.

Those three last runs also failed their audits, over [honest books](bugs/audit-fails-honest-books.md) that had been down. Every other audit passed.

## Set F: busy hosts

Its hosts took 0.23 to 0.37 of a core on average, and up to 1. The machines were used as they came.

| Actions a second | Seed | Baseline | `957b7f96` | `fce0bc59` | `95f0b2e2` |
|---|---|---|---|---|---|
| 40,000 | 7201 | 3,289 / 17,039 (41%) | 1,665 / 8,962 (4%) | 2,089 / 15,450 (16%) | 999 / 5,767 (0.7%) |
| 40,000 | 7202 | 2,994 / 21,660 (41%) | | 1,907 / 15,630 (23%) | |
| 40,000 | 7203 | Void | | 1,866 / 15,860 (17%) | |
| 20,000 | 7204 | 2,593 / 15,483 (23%) | | | 584 / 1,686 |
| 20,000 | 7205 | 2,753 / 15,483 (19%) | | | 657 / 2,005 |
| 20,000 | 7206 | 2,879 / 15,565 (26%) | | | 839 / 6,554 (0.3%) |

The void run's folder was deleted under it by mistake. The three runs of `fce0bc59` failed their audits as in set E. `95f0b2e2` has that fix and no change for speed, and its audits passed, overloaded or not. Whether the fix or a quieter moment made it the quicker is not known.

## Set G: loss, as links now meet it

`95f0b2e2` at 15,000 a second, with packets of 1,500 bytes and seed 7301. Some of these machines had no AVX-512. Nobody was refused.

| Loss each way | None | 0.1% | 1% |
|---|---|---|---|
| Taker | 696 / 1,210 | 753 / 1,294 | 649 / 1,096 |
| All peers' cores | 16.4 | 17.7 | 17.7 |

So one run of each shows no cost in waits beyond the noise.

## What stands in the way

1. **A slow member.** At 20,000 a second, half a core taken from one member of the busiest group tripled the p99. Its mates wait for it while the spare rests. [The rules that were tried](1064-a-slow-member.md) won on one machine and not here.
2. **An overload feeds itself.** Once replies are late, books go down, streams are ordered twice and clients send again. In a run that tips, the busiest members compute less than in one that holds: 0.52 to 0.68 of a core, against 0.66 to 0.76. And a taker that is turned away learns so only after 15 s, which is then the p99.
3. **The busiest members' work.** It fell by 7%, and [all that is left to trim](1110-what-the-hub-pays-for.md) would give about a quarter. Twice the peak needs that asset split.
4. **Seven hops.** With no load the median is 430 ms, so a p99 of 400 also needs fewer hops.

Not run here: one room, twice the peak, ten minutes, a surge, and eight cores for the busiest group.
