# Racers when a member fails

Races and sweeps were tested with members paused, but never with liars, and the aim of twice a taker's p99 was timed only on sound peers.

    gen:assets=8,traders=5000,rate=400,fills=90,seconds=16,races=one+hundred+cancelled,sweeps=alone+rival+ring,stale-claims=1

Each run has 32 peers on 7 cores of a shared machine, a fresh seed, and one faulty member in each group. All 30 runs of `2a26c5a` gave the
exact counts and a clean audit. The table has the p99 as a multiple of the taker's, in three runs each.

| Fault | From 1 s to 15 s: worst kind of racer | Lone sweep | From 0 s to 16 s: racer | Lone sweep |
|---|---|---|---|---|
| None | 0.4, 1.7, 1.6 | 0.5, 1.6, 1.6 | | |
| Pause | **2.7, 3.0, 3.5** | 1.4, **2.3**, 1.6 | 1.7, 1.5, 1.3 | 1.2, 1.4, 0.9 |
| Equivocate | 1.3, 1.7, 1.6 | 1.3, 1.3, 1.5 | | |
| Censor | 1.6, 1.5, **2.8** | 1.2, 1.3, 1.6 | | |
| Forge | **2.1, 2.4, 3.0** | 1.1, 1.3, 1.4 | 2.0, 1.1, 1.1 | 1.4, 1.3, 0.9 |
| Delay | **3.2**, 1.2, **2.1** | 1.6, 0.7, **2.03** | 1.6, 1.5, 1.1 | 1.5, 1.4, 1.5 |
| Flood | 1.6, 1.9, 1.8 | 0.6, 0.8, 0.7 | | |

The first window begins and ends just as a race does. So a fifth of those racers meet the failover, against under one taker in a hundred,
and the racers' p99 is the time of a failover: 60-130 ms. The second window tested that reading, and has no race on its edges.
A race that falls on the moment of failure misses the aim.

## A liar that refuses

One lie cost racers more, wherever the window lay: 2.3 to 5.6 times a taker's p99 in seven runs with a `stale-book` liar. It refuses claims early with
a proof that does not cover them. The broker ignored such a refusal, on the reasoning that it was no answer, and so waited out its patience. But it is an answer: that
route will give no other. The broker now takes the next route at once (`77489be`). A repeated take then costs 16 ms in the peers' own test, against 74 before and 12 with no liar.
On the three seeds with the lie all through, racers went from 2.8, 3.7 and 4.7 times to 1.6, 1.7 and 1.6.
