# A second reading of the tests that were loosened before `d29a487`

The reader had changed none of them. *Read* means that the old form was not run.

| Test | Verdict |
|---|---|
| Fresh simulator seeds | **Put back.** All four named seeds are plain tests, and pass. So did 1,500 fresh ones, from 9100000, under the stricter audit. |
| The simulator's `copies`, which ran only when named | **Put in.** Twelve seeds now run with the tests, and 100 passed. |
| The checker's 10 s, run again on more cores | **A rerun proves nothing.** The limits were not changed. What failed is the known issue of starved hosts. |
| "Best offer first" | **Put back,** as "no offer is passed" ([790](790-the-checks-excuse-less.md)). An offer is excused only while it gives way, or if it may be later than both orders. |
| "No deadlock" | Right. A wait that ends in its own commit holds up nothing. |
| "Accounts are private" | Right, since a forgotten repeat has no proof of its owner. It now uses the network's retention, where 20 s was too short for some. |
| The checker's switch | **Exact in calm times,** which now include a member's fault. The 3.5 s beside an outage are a known issue. |
| The independent check of format 5 | Its scripts are not here. Of the two changes with no reader, `fill_aborted` beside a stalled group is right, and the checker now fails one at any other time. `forgotten` for a request that did nothing is right under O1. Its looser check of matches is replaced by the audit's. |
| Model checks of a fill | **Still looser.** The old counts of lies take up to 881 s, and one over 14 GB, so they run only when asked for. Read. |
| The surge that refuses nobody | Right. At 1,000 the old test passed with 302 of 800 takers filled. Now all must fill. |
| A spread group, 165 ms | **Still looser.** It is one more hop of 40 ms, a cost of speed and no fault test. It cannot hide a second hop. Read. |
| Three members crash with unsent blocks | Right. The old assertion holds in a scene where all three blocks are signed. An input that was in no block was never confirmed. Read. |
| Counts of costs | **Still looser.** No promise rests on them. Seed 0's bytes are held by no test. Read. |
| Stale claims beside takers | Stricter: 36 ms against 57. Read. |
| The judge of priority, and the audit of client ids | **Tightened again.** The judge dates by receipts, and the audit's crowd now ends. Unanswered offers in a ring are a known issue. |
| Races against an instant exchange | Put back already. None is skipped, and each known issue has a cap. |
| Stops, queues, long claims, holes and handovers | They follow changed rules, which [725](725-a-second-reading-of-proofs-and-changed-checks.md) judged in part. The tests were not read again. |
| `plant-omissions.sh` | Not loosened. It last missed its own bar, 44 of 51 by random tests alone, though all 51 were found. Not run. |
| `replay_contests` and `replay_views` | Taking turns changes no trace or count. The claim's 60 ms are back. |
| The checker's forged expiry | Right. It forges a sound record, which must have an offer that expires. No check changed. |
| A member jumps only a marked quote | **Put back.** Any bid that rests counts as jumped. The test first waits until the ask has been heard of, which was the cause of its failures. |
| A pruned log stops growing | **Still looser.** Its limit is the same, but nothing holds it on a busy disk, where it failed. Read. |
| Tests of upgrades | Right. V3 needs three members. Read. |
| `censors_do_not_slow_an_appeal`, and a stall's 250 ms | Not loosened, and both pass. They run in simulated time, so only a change of code fails them. |
| A cancel with no delay, over 400 seeds | Right. More seeds search harder for an expected failure. |
| The mass expiry script | Not loosened. It shows [a known issue](bugs/stress-kb21-mass-expiry.md). |
| The old manuals' CCXT bots | Right. No promise has a bot start and trade in 9 s, and each must still fill. Read. |
| FIX tests on real peers | The drop copy's change is right: a trade that settles after its start is due to it. The hang is unexplained. Read. |
