# Sweeps as a star

## The problem

At 500 sweeps a second on 40 machines, ordinary takers' p99 rose from 161 ms to 992 and 3,162 ms. A trial traced it: every participant
told every other its pledge and its Ready. Most of those pairs of groups have no other traffic, so each message travelled alone, in an
extract with three signatures to check. What costs is the number of extracts, and not of messages.

## The choice

The home gathers the pledges and counts the Readys (F8). Its links to the others are busy anyway. The trial's protocol was kept, with two changes.

- **The Open says that it is a star.** Groups take up new rules at different commits, and all participants must agree whether the home may
  still refuse. Two other ways were thought through and not built. A separate message after the Open is unsafe: a group that has yet to see it
  can be Ready, and appeal, while the home releases. Going by the request's form would leave first-form requests on the dear path for good.
- **The home is the request's group.** The trial reordered the legs, which changed action ids. The design page asked for a new signed field, but
  the request already names its group, so the rule became "pays for any leg". The simulator's first seed then failed: the client's own check of an
  answer still wanted the first leg's payer, in Rust and in Python.

## Figures

Each group is one ledger that commits every 20 ms, and inputs travel for 5 to 25 ms. Time is made up and CPU is free, so this shows counts and
the length of the path, and says nothing of overload. One seed, 6 s, 60 groups, at `349a374`; `first` runs the first rules.

    cargo run --release -p harbourline-market --example load -- \
        seed=41,assets=60,traders=20000,rate=40000,fills=9000,seconds=6,resting=40000,sweep-rate=500 1 first

| Sweeps a second | Rules | Extracts | Messages | Lone sweeps refused | Lone sweep, p50 / p99 | Rival | Stale |
|---|---|---|---|---|---|---|---|
| None | Star | 34,001 | 139,442 | | | | |
| 500 | First | 169,558 | 371,645 | 244 of 619 | 116 / 176 | 131 / 296 | 96 / 143 |
| 500 | Star | 45,441 | 227,907 | None | 148 / 187 | 140 / 175 | 75 / 103 |
| 2,000 | First | 214,318 | 487,614 | 1,794 of 2,408 | 28 / 170 | 28 / 263 | 28 / 143 |
| 2,000 | Star | 47,799 | 480,754 | None | 147 / 183 | 139 / 178 | 75 / 106 |

A taker waits 73 / 107 to 111 ms in every row. The first rules' counts are flattered, since their budget refused 37% and 75% of the sweeps unsent.
The star's rows include [the line](131-rivals-meet-at-home.md). With it exactly one of each four rivals filled.

So 500 sweeps add a twelfth of the extracts that they did, and four times as many add little more. The price is one more commit: a lone sweep's
median is twice a taker's, and its p99 1.7 times.

## What is not known

No run on quiet hardware was made. The one attempt timed out while it built. So the aims for takers' p99 under sweeps are not shown.

These runs had 48 real peers on 8 cores of a machine with a load of 80 to 105, with `assets=12,rate=1500,seconds=8,sweep-rate=150,races=one+hundred,race-rate=2`. The
released program is a full release build, and the star (`349a374`) a quick one with all of format 2. Each row is one run, and all six audits were clean.

| One member of each group | Program | Frames | Lone sweeps filled | Sets of rivals filled | Taker, p50 / p99 |
|---|---|---|---|---|---|
| Sound | Released | 218,000 | 228 of 233 | 112 of 112 | 146 / 457 |
| | Star | 142,000 | 233 of 233 | 112 of 112 | 142 / 481 |
| Paused | Released | 163,000 | 190 of 238 | 111 of 120 | 366 / 1,509 |
| | Star | 115,000 | 191 of 238 | 106 of 120 | 1,010 / 5,218 |
| Lying | Released | 134,000 | 102 of 230 | 68 of 133 | 1,946 / 3,830 |
| | Star | 142,000 | 120 of 230 | 80 of 133 | 2,380 / 5,505 |

In the last four runs the network was overloaded, and refused much as `overloaded` or `group_unreachable`. The star's waits were the worse in both pairs. The machine's
load rose throughout, so that neither shows a fault nor rules one out. The pause was then run under a load that the cores could hold (`assets=9,rate=400,sweep-rate=50`, one race a second), twice
in turn, at `010669a`. Every count was exact in all four runs. The p99s:

| Program | Frames | Taker during the pause | Lone sweep | Rival | Racer, worse kind |
|---|---|---|---|---|---|
| Star | 114,000; 161,000 | 108; 83 | 252; 187 | 242; 156 | 140; 122 |
| Released | 208,000; 256,000 | 79; 77 | 304; 257 | 233; 361 | 221; 158 |

The sweeps' and racers' figures are for the whole run, so they include the window's edges. A lone sweep was over twice a taker in all four.

A generated sweep's legs all touch the first asset, which makes that every sweep's home. Baskets of cross markets have many homes, and would batch less well.

A hub was meant to be defined by its fills alone. That would have moved the threshold under the ordinary load too, with no machines to set it on. So the count of extracts
stays, less the share that other homes' sweeps account for. Its effect was not measured.

## Checks

The model checks run on stars and on the old mesh. Three sound groups take 44,745 states as a star and 207,495 as a mesh; a chain, in which the home
shares no leg with one group, takes 1.7 million. Taking the home's word for a partner's pledge is caught as "only funded legs reserve offers".
A ledger test changes each group's rules at each millisecond of an open sweep.
