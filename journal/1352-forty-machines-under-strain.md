# Forty machines under strain

**Questions.** [Entry 1100](1100-forty-machines-on-the-standard-load.md) left four things in the way. One machine cannot hold 60 groups at the peak, so each trial against them needs the forty.

1. Does a valve keep an overload from feeding itself, past the peak and with a slow hub machine?
2. Does the peak hold with a slow hub machine, once the spare takes over its slot and its route?
3. What do guesses under veils gain at a light load, at half the peak and at the peak?
4. What does the whole give against the baseline, between sites and in one room, at twice the peak, and over ten minutes?

The method is [1100's](1100-forty-machines-on-the-standard-load.md#method). Waits are a taker's p50 / p99 in ms, and each figure is one run. Brackets have the share of takers refused as `overloaded` or `group_unreachable`; 1100 counted only the first. *Before* is `84e64642`. *After* is `f6068fb6`, with [room for streams](1250-room-for-streams.md), [the spare that stands in](1270-the-spare-stands-in.md) and huge pages. A *hogged* host is one of the hub's three, with two busy loops for 12 s.

We took four sets of machines, and all are here. **No set was quiet, and on the three that ran it, After did not carry the peak.** The fourth question's last three parts were not run.

## Set H: each trial by itself

The hub's worst host lost 0.03 to 0.58 of a core, which changed from run to run, and explains more than most changes do. That loss is in the last column.

| Actions a second | Program | Taker | Lost |
|---|---|---|---|
| 40,000 | Before | 724 / 1,206; 1,765 / 15,434 (26%); 1,667 / 15,466 (39%) | 0.10; 0.39; 0.16 |
| | With the first [valve](1251-a-valve.md) | 820 / 2,056 (0.4%) | 0.16 |
| | With the spare that stands in, at its first bar | 763 / 1,665 | 0.12 |
| | That, with previews | 1,096 / 2,146 | 0.48 |
| | With [guesses](1311-guesses-on-a-copy.md), which hardly ran | 931 / 7,602 (8%) | 0.07 |
| | With `tempo.lazy_gap_percent = 200` | 558 / 878; 650 / 1,010; 1,223 / 3,981 (5%) | 0.03; 0.08; 0.13 |
| | With huge pages, and [orders that ride](1292-orders-ride-with-words.md) | 729 / 1,391; 1,294 / 6,177 (10%) | 0.07; 0.52 |
| | The same, not riding | 1,704 / 15,450 (34%); 1,104 / 15,434 (19%) | 0.26; 0.58 |
| 40,000, hogged | Before | 1,206 / 6,332 (11%) | 0.29 |
| | With the first valve | 739 / 2,126 (0.8%) | 0.13 |
| | With the spare and previews | 707 / 1,880 (0.6%) | 0.09 |
| 60,000 | With the first valve | 1,009 / 4,227 (20%) | 0.14 |
| 20,000 | Before | 510 / 797 | 0.16 |
| | With guesses; with quiet groups guessing too | 517 / 1,102; 520 / 937 | 0.09; 0.14 |
| 2,000 | Before | 417 / 578 | 0.08 |

The run of guesses at 2,000 is void, since programs were copied to the machines during it. The longer gap won all three of its pairs, but each time on a quieter hub, so it needs a fair trial.

## Sets J, L and M: past capacity

In J and M a tenth of the hosts lost 0.4 to 0.8 of a core or more. L's first machine had no AVX-512, and perhaps others.

| Set | Actions a second | Baseline | Before | After |
|---|---|---|---|---|
| J | 40,000 | 2,949 / 17,203 (67%) | 1,907 / 15,565 (55%) | 1,905 / 24,052 (48%); 1,903 / 15,630 (46%) |
| L | 40,000 | 2,621 / 17,400 (68%) | 2,564 / 16,712 (63%) | 1,907 / 16,876 (46%) |
| M | 40,000 | 1,937 / 20,316 (69%); 1,929 / 18,874 (65%) | | 1,907 / 15,565 (30%); 1,765 / 15,532 (26%) |
| J | 20,000 | 2,277 / 15,565 (37%); 3,326 / 15,630 (54%); 2,707 / 15,565 (59%) | | 737 / 1,673; 766 / 1,898; 778 / 1,413 |

At the peak After made 43 to 72% of an instant exchange's fills, and the baseline 21 to 25%. In the two pairs with Before it made 1.23 and 1.29 times as many.

Two builds with a valve ran on set J, in turn with Before:

| | Before | The valve, `ae9973fb` | A looser valve and the spare, `69bc90f8` |
|---|---|---|---|
| 40,000 | 1,903 / 20,120 (56%); 1,544 / 15,532 (45%) | 1,282 / 8,995 (42%); 973 / 5,071 (30%) | 1,167 / 7,209 (35%); 1,130 / 4,506 (17%) |
| 40,000, hogged | 1,571 / 16,843 (52%) | 1,126 / 5,145 (21%) | 1,176 / 4,407 (18%) |
| 60,000 | | 1,163 / 9,486 (50%) | |

**Every build with a valve also barred orders that have a client id**, which is [unsound as it was built](bugs/named-order-waits-out-its-refusal.md). That alone removes the waits of 15 s, so their p99 overstates the valve. The shares refused are the fairer measure.

One audit failed, that of Before on set L: "answers and statements are true … did otherwise", in the hub. Its data was not kept. Three wrong counts in edits' answers have been fixed since, and we do not know that it was one of them. All other audits passed.

## Where the time goes

The limit is still 200 ms, for five hops. These are After's runs on set J at 20,000 a second, and on set M at 40,000.

| Phase, ms | Least | 20,000: typical | Slowest 1% | 40,000: typical | Slowest 1% |
|---|---|---|---|---|---|
| To the broker and its group | 0 | 31 | 59 | 150 | 427 |
| The order waits for a block | 0 | 22 | 236 | 140 | 6,901 |
| Its commit | 80 | 159 | 422 | 217 | 12 |
| To the other group's block | 0 | 53 | 88 | 115 | 335 |
| That commit | 40 | 211 | 183 | 90 | 37 |
| Back to the home's block | 0 | 49 | 398 | 846 | 655 |
| That commit, and its signatures | 80 | 206 | 343 | 232 | 178 |
| To the client | 0 | 41 | 395 | 135 | 7,186 |
| **The wait** | **200** | **766** | **1,898** | **1,907** | **15,565** |

A stage that was not sighted counts toward the next.

| A machine's two cores | 20,000: half | 90% | Most | 40,000: half | 90% | Most |
|---|---|---|---|---|---|---|
| Computing | 0.38 | 0.55 | 0.90 | 0.48 | 0.70 | 0.87 |
| In the kernel, mostly for packets | 0.36 | 0.47 | 0.57 | 0.47 | 0.56 | 0.67 |
| Taken by the host | 0.10 | 0.49 | 1.08 | 0.12 | 0.81 | 0.99 |
| Idle, for the disk | 0.04 | 0.05 | 0.07 | 0.03 | 0.04 | 0.05 |
| Idle, for a message | 1.03 | 1.31 | 1.42 | 0.70 | 1.04 | 1.32 |

The last are last because their machines are slower and have more work. At 40,000 the hub's three idled for 0.21 to 0.38 of a core, and lost 0.16 to 0.46.

## What stands in the way

1. **Nothing bounds a queue.** The slowest takers wait 7 s for a block. The valve and the spare together refused the fewest, and the valve still fails three tests.
2. **A refusal takes 15 s** for an order with a client id, and that is the p99 of every run that tips. The sound fix is to bar the try, and then ask whether its client id has been used.
3. **The warm-up may tip a run.** In most runs of sets J, L and M the first seconds were the worst. We did not separate that from the load.
4. **The hub has no slack.** Only [one relay for each site](1290-a-hubs-machine.md) or a split of its asset would give much.
