# Appeals by marks

## The problem

An appeal was Paxos. A ballot has an owner, so participants outbid each other even when all wanted the same outcome, and [seven tries at tuning their waits](bugs/sweep-duel-outlasts-the-patience.md) had failed.
Around that had grown staggered starts, a back-off, a wait for rivals, a second protocol for two partners (F9), a pause for backlogs (P8), and rules for promises that could not be checked.

## What was built

A mark is a number that says only which outcome it is for ([P2](../docs/protocol/fills.md#the-panel)). A group keeps the highest mark, and the highest for the other outcome that came before it.
All the mechanisms above are gone. Turns stay, but only above mark 12, against a participant that is over-faulted.

The longest lock in seconds, and how many of about 9,000 passed 10 s. These are whole engines in simulated time: `distance.rs` of `commit`, with 100 seeds.
Two of a sweep's four groups fail at random steps, and a bare quorum is left. A hop is a message between groups with its commit.

| A hop | 25 ms | 300 ms | 400 ms | 500 ms | 600 ms |
|---|---|---|---|---|---|
| Paxos | 5.7 | 12.8; 10 | 17.8; 42 | 26.8; 279 | 28.6; 870 |
| Marks | 4.2 | 6.2 | 7.2 | 8.4 | 10.3; 2 |
| Floor: 3 s, and three round trips | 3.2 | 4.8 | 5.4 | 6.0 | 6.6 |

Above the floor are a pair's wait of 1 s for a partner that still seems in reach, and one or two trips when stances differ.
In the simulator, with commits of 4.5 rounds, 300 ms between peers makes a hop of 600 ms or more. So that distance is safe only with quicker commits.
With those, 36 real peers at round trips of 300 ms held no lock over 6.2 s while one group was cut off. That is one light run with four sweeps a second, on a shared machine, and not the worst case.

Two later trials gained nothing. Each cell is the longest lock in seconds, over 20 seeds.

| A hop | 500 ms | 600 ms | 650 ms | 700 ms | 800 ms |
|---|---|---|---|---|---|
| As it is | 8.6 | 10.0 | 10.4 | 11.1 | 12.4 |
| A pair that is 5 s old does not wait for its partner | 8.7 | 10.0 | 10.5 | 11.2 | 12.4 |
| And no appeal waits for the next half second | 8.6 | 9.9 | 10.6 | 11.1 | 12.4 |

So the worst case is about 2.3 s and 12.5 hops, and timers play little part. Only fewer trips would help, and any number of them passes 10 s on links that are slow enough.

## Options

| Option | Result |
|---|---|
| Rounds with a set of values for each, and no signatures, as first designed | Not built. It needs 2q − n > 2f: a quorum of 36 for 60 groups, and no over-faulted group at all among four. Witness groups cannot be added later. Showing the author's signed mark keeps every quorum and tolerance, and the form of the certificate. |
| Odd marks commit and even ones abort, and any can decide ([the patch](trials/marks-by-parity.patch)) | Built first. It passed every model check and test, and is wrong for time. Two rivals at one pace leapfrog until the turns begin, since a decision needs a lead of a whole trip. In the simulator's drill, locks lasted 7.1 s with 42 ms between peers. |
| Marks in twos, of which only the even one decides | Kept. Whoever is earlier, by however little, decides in two trips. |
| A participant's own earlier mark counts against it | The loser of a race then took five trips, since its own group would not accept the winning mark. Not counting it took the longest wait in that drill from 5.9 s to 5.0. |
| Commit takes one trip and abort two | Not built. A Ready group would be bound at once, and send its pledge for each fill alone. After a healed split that is the storm which P8 was for. Mark 1 is bare and binds nobody. |
| A cap on marks by the clock, as ballots had | Not needed. No sound run reaches 2⁴⁸, so that proves an over-faulted participant, and the appeal may abort. |
| Heeding only the first quorum of answers | A liar that answers first, and never accepts, would keep the marks going. So late acceptances count. |
| A group accepts only its highest mark | The test of a hostile partner found that it could then park a high mark for the same outcome at one group, which passed all and accepted none. |

### Pledges whose signers have retired

The first design judged no signed record. Each payer would hold its grants at first hand before the home gathered, at the cost of a commit. That is not enough.
The home may refuse until it has gathered, so a lying maker could have a sound one commit against a home that has released. Without signatures the home would be bound from its Open, and each failed sweep would cost two commits more.

So witnesses stay, and one by retired keys is simply worth nothing. That is safe because a group ends its sweeps before it retires a second key. If the pledge was true, its pair has been decided, and a quorum shows how.
The first agreement takes its terms on any participant's word, as it always took the outcome.

A witness from two handovers *ahead* had to stay unknown, since one seat can change hands twice within a lease. It holds only its own pair.

## Costs

- The home lists its own pledge in Gathered.
- An abort now wins most races that a commit would have won, between a home that has given up and a maker that is Ready.
- A second seat's replacement waits for a sweep that has been in doubt since before the first.

## Checks

The model check runs the real state machine. It now also requires of every state that all the participants can end it alone, and a group's signers retire as soon as it has ended.
Marks have no end on some schedules, so it follows them only up to 4, 6 or 8, and in one large check up to 14. The large checks allow fewer lies than under Paxos, since those sizes no longer ended within 100 s. It has no clock, so turns are left to the tests of whole engines.

`plant-bugs.sh` at first missed two of its 26 bugs. No check had both groups of a pair appeal. And the twin of an Open had been malformed since ids began to hash their actions.

## The drill that had two modes

`censors_do_not_slow_an_appeal` compares the longest waits of two runs. The longest is one of two kinds, by whether the cut happens to catch a grant in flight. If it does, the two groups appeal for different outcomes at the same half second.
With marks the kinds are 3.8 s and 4.4 to 5.6 s, and once 6.1, over 16 distances from 34 to 49 ms. The test's margin held at all 16. Paxos was not traced.
