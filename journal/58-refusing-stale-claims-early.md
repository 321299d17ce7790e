# Refusing stale claims early

## The problem

Ten claims on dead offers for each live order took the taker's p99 from 101 to 1,569 ms on 40 small machines, and
from 66-72 to 151-178 ms on one large one. The aim is 25% more. A stale claim holds nothing that a live order needs
([56](56-stale-claims-and-stale-views.md)), but it costs three commits. So it must be answered with no commit, and
the client must still need to trust nobody.

## What is proof

"The offer is closed" is not. The claim may be what filled it: a client sends it again after a lost answer, or a lying
broker passes it on and then shows the close. So it does not help to accept such a proof only for a first send.

| Option | Why not |
|---|---|
| `Closed` with nothing filled | Sound, and needs no change in the ledger. But a filled offer has no `Closed` record, and filled offers are the usual stale ones. |
| The receipt, and every `Filled` record of the offer | Sound, but the receipt may be hours old, and the proof has no bound. |
| The close is older than the claim's admit window | It compares two groups' clocks, and safety must not. |
| Ask the broker first, and sign afterwards | Every live take would lose a round trip, in a race. |
| The paying group remembers dead offers | One commit for each claim, and a signature check in the hot group. |
| **A bound on the named claims that were granted** | Chosen. |

Each commit lists the offers that it ended, each with the latest admit-by time of any named claim that had some of it.
A claim with a later one had none. This compares two signed numbers and reads no clock. A list of the claimants would
be exact, but has no bound. One number for the whole group would let a single take with a two-minute validity turn
the refusals off for everyone.

The lists are made always. Making them on demand would need a new input, a ring of recent ids in the checkpoint, and
would leave the first seconds of a flood without proofs. They take 25 bytes an offer, where a `Closed` record with
its own Merkle path would take several hundred on the wire. At peak load the hot group's ledger took 3.00, 2.85 and 3.13 µs an action with them,
against 2.64, 2.97 and 2.83 (`examples/load.rs`, three seeds, a shared machine): at most half a percent of a core. Nothing is sent to a peer that does not follow.

We planted the obvious bug, a client that ignores the bound. Three of the peer's tests and the simulator's seed 1 caught it.

## How proofs reach the broker

A cache filled on misses would seldom hit, since one dead offer's claims are spread over 240 brokers. So a peer follows the
lists, and named claims pay for that in credit. We count all named claims, not only refused ones, because a flood
then lasts one hop before the proofs arrive, not one fill.

| Step | Commit | Peers' CPU, s | Frames | Taker's p99, ms |
|---|---|---|---|---|
| Each broker follows each group, and verifies each proof | `dfcb8d9` | 75 -> 89 | 339,000 -> 417,000 | 53 -> 374 |
| Eight relays, and spot checks | `6e3a912` | 50 -> 62 | 360,000 -> 402,000 | 28 -> 71 |
| The client keeps its proofs | `7df2f85` | 55 -> 60 | 395,000 -> 437,000 | 33 -> 59 |

Each is one pair of runs, without and then with stale claims, of 240 peers on 7 nearly full cores of a shared machine:
`gen:assets=60,traders=100000,rate=1000,fills=225,resting=20000,seconds=12,seed=12`. The rows' baselines differ
because the machine and the rest of the code did, so compare within a row.

- **Our first guess, that following is free because it rides on frames that go anyway, was wrong.** Most pairs of groups
  have no market, so it woke 3,540 idle links, each with its renewals. Relaying through the hot group would add no
  link, but that group is the network's limit. Relays for runs of 8 groups need 472.
- **A header's three signatures were checked for nearly every refusal**, since a quiet group's commit ends only one or two
  offers. The client checks anyway, so peers now sample, as they do for other answers.
- **What was left was the burst**, in which the client signed and checked stale claims in front of live orders. A proof lists
  up to 16 offers, so the client now refuses from those that it holds. This helps in proportion to the claims that one client
  sends: it took over 93% off the brokers here, where one client serves everyone, and would do little for a lone trader.

On 40 machines at 4,000 actions a second, one seed, the p99 went from 39 to 51 ms with the first row, and from 40 to 44 with the last.

On a quiet 32-core machine, at 2,000 a second for 20 s, with a fresh seed for each pair:

| Peers | Build | Taker's p99 without -> with, ms | Peers' CPU, s |
|---|---|---|---|
| 32 | `5e4ca25` | 66 -> 160, 69 -> 178, 72 -> 151 | 96 -> 180 |
| 32 | `2a26c5a` | 67 -> 60, 64 -> 67, 63 -> 63 | 103 -> 107 |
| 240 | `2a26c5a` | 76 -> 215, 69 -> 99, 96 -> 79 | 268 -> 310 |

The last row misses the aim twice. In its first pair's round the host held the machine's cores back for 76 s in all, against 6 and 25
in the others. We did not trace the second miss.

## Left as it is

A claim on an offer that died within the last few hundred milliseconds still costs three commits, as do most losers of a race. A
refused claim is not a fill, so it never fed the beat; one that a peer knows to be stale now also travels at the pace of a quote.
The command line asks for its own group's record, since one claim gains nothing by speed and `--save` should name the action.

## Races set it off

On 40 small machines at peak, races and sweeps then cost far more than before: peers sent 27 GB in a minute against 7, and the takers'
p99 was 234 ms against about 100 (`9a0f135`). A race gives every broker a named claim or two a second, which paid for following. Each start
brought 4 to 8 s of the hot group's gone offers, and kept a gateway subscribed for 5 s more. None of it spared a claim, since a race's losers are
not excluded by the record. No smaller test showed it, because it needs both races and a busy book. A broker now starts only when one of its claims has
proved stale.
