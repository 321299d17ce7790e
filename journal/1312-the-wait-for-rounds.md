# The wait for rounds

**Nothing was built.** The lanes' figures are an earlier trial's, on `05e49989`. The rest is arithmetic.

**Problem.** Between sites a taker waits about 78 ms for rounds to start: half a round for its order, and one round for the two crossings together. Words leave just after a block. So if the first crossing waits for a share x of a round, the second waits for 1 − x. When two groups are within a few milliseconds of each other both miss, and that is two rounds. In the simulator the median and the p99 are 51 ms apart.

| Option | Saves | Why not |
|---|---|---|
| A quiet group starts its round when an input comes | Half a round, for takers whose home is idle | Its answer then just misses the hub's next block, so the crossings still wait a whole round. And at 2,500 actions a second over six groups, none is idle. |
| A quiet group times its blocks to follow the hub's words | A round for half of the fills, or 21 ms in the mean | The hub needs 3 or 4 ms of slack in each of five rounds, which costs 17. A fill whose home is the hub gains nothing with [guesses](1311-guesses-on-a-copy.md), since those follow the quiet group's block. |
| The same under load, where the hub's rounds are 10 to 20 ms longer anyway | About 50 ms | The quiet group takes on those rounds, which costs as much. |
| All groups in phase: sync a promise of one's vote, exchange guessed words, and then make the block | About 30 ms, and the second miss | Each round has two syncs, and waits for the slowest partner's execution. It needs a new kind of log entry. |
| A quiet group steps over the phase in which both miss | 8 ms in the mean | Hubs' rounds are longer, so it is back there every 20 rounds, and each step costs all fills under way 30 ms. |
| Four interleaved DAGs, or *lanes* | 383 to 388 ms became 332 to 358. With guesses, 285 to 306 became 246 to 250. | A quarter of a core for each group. One room went from 25 ms to between 53 and 68, and with guesses uneven sites from 283 to 350. |

So only lanes remove the wait. They would not fit [guesses on a copy](1311-guesses-on-a-copy.md) as those are: a guess needs all earlier rounds decided and opened, and with lanes three are not. Requests would have to be carried to a later commit, and the context would have to name every undecided round.

Lanes also need a block to name its author's last, a higher signing floor (K2), a wider context for seals' parts (J3), and lateness judged in one lane.
