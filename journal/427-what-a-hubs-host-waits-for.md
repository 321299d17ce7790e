# What a hub's host waits for

Three guesses about the tail on 40 two-core machines led to no change.

## That the loop and the ledger share one core

In 6.7 s at the peak, in seconds:

| | Ran | Waited for a core |
|---|---|---|
| The hub's loop | 2.5 | 3.1 |
| Its ledger | 1.8 | 2.2 |
| The machine's tunnel and its kernel workers | 2.0 | 2.7 |
| Five spare members | 1.2 | 4.2 |
| The replayer | 0.8 | 1.9 |

The host was idle for 15% of that time, so we blamed the scheduler. Like runs differ by a factor of two there, so [a trial](trials/scheduling) changed the arm every 3 s within one run of 130 s. Each arm has 12 to 16 seconds.

| Arm | A second's p50 / p99, ms | Percent of the time that the loop waited; the ledger |
|---|---|---|
| As it is | 177 / 384 | 27; 13 |
| The two pinned to a core each | 205 / 407 | 25; 14 |
| Both at nice -6 | 207 / 448 | 22; 13 |
| Pinned and at nice -6 | 150 / 303 | 23; 11 |
| The other peers in the batch class | 200 / 388 | 26; 14 |
| That, and pinned | 230 / 493 | 25; 13 |

Pinning does not shorten their waits, so they wait for the others, who have work at the same moments. The fourth row may be a gain, but neither of its parts shows one, and it needs a privilege.

## That a run's first seconds set its p99

In one room they do not, unless the machines are near overload. Three runs of `5b0bb75` had a first second of 404, 229 and 218 ms, and a whole p99 of 355, 233 and 359.

Between sites they do: the median falls by a third over the first 5 to 10 s. On one machine, the first second had five times the later frames for upkeep, 34 new connections among 48 peers, and three times the page faults, but no more processor time.
That leaves [TCP's windows](354-tcp-between-sites.md), which one machine does not show. The cause is not proved.

## That a short stall feeds itself between sites

We stopped a whole hub for 1.5 s, at 14,000 actions a second on one machine. Brokers tried every route, so it then ordered about three times the inputs that it had missed. The waits were back to normal after 7 s.
In a run that tipped over on 40 machines, the hub ordered only 5% more inputs than in a sound one. So repeats prolong a stall, and are not what keeps a hub down.

Two scans in the ledger still grow with the backlog: `give_up_expired_claims` and `must_wait`. They took about a tenth of its time in those seconds, and were left.
