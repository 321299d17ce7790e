# A liar's cancel passes a sweep that a third group opens

**Partly fixed.** [A second reader](../1101-a-second-reading-of-the-cutover.md#not-acceptable) found it in seeds 56, 58 and 86 of `sim --fairness`, in one room with no delay.

**Cause.** A member of the sweep's home reads it as it opens, and cancels its own offer. The fence asks only the market's other group, so nothing makes that cancel wait for the home. We expected a race that only a delay could win. But in all three seeds both reached the keeper *in the same commit*, and the cancel went first only because its stream did. The sweep's Open was even the older.

**Fix.** While a commit's streams run, no end takes effect, and a third home's sweep goes ahead of those that wait. That costs no time, record or message.

| `TipOff, FarSweep, fenced, one room` | The liar wins |
|---|---|
| Before | 3 of 100 seeds |
| A bid's end waits | 0 of those 100, but 13 of about 3,000 more. Twelve cancelled an ask. In the three that were read, the fence's answer came in the same commit as the Open. |
| That answer waits too | 1 of those 13, which is seed 3092, and 1 of 2,000 fresh ones (5790) |

**What is left.** In seed 3092 the Open comes one commit after the end. No rule of the keeper's can know of a sweep that it has not heard of:

| Option | Why not |
|---|---|
| Fence every group that could be a home | A message to each of 60 groups for every cancel, and any one that is down costs 2 s |
| A fence for bids too | Five commits for a bid's cancel in place of three, and still only a margin |
| A least delay of 50 ms | It more than doubles a cancel's wait in a room. A market can set it today. |
| Tell the keepers before the sweep opens | That warns a liar there. |

None would stop the liar from buying its own offer by a second account, which the manual admits. Only sealing each leg to its keeper would.

**Tests.** In `market`, `one_book::sweeping::no_end_passes_a_third_homes_sweep_*`, and for one commit later the expected failure `known_issue_with_no_delay_an_end_passes_a_third_homes_sweep_that_comes_a_commit_later`. That replaces the simulator's, which ran 400 seeds and would now fail only by luck. `sim --fairness` has four new rows for this scene, so a long run of it shows the rest.

**No rule of the keeper's can mend it.** Until it hears from the home, a run with the sweep and one without are the same to it. So an end must wait for word from every group that could be a home, and then from that home's other payers. Under the peak load that is about 177,000 more extracts a second (60 keepers, 25 commits, 59 questions and answers), where all trade now takes 5,700. That figure is counted, and was not run. Sealing each leg to its keeper was not tried: the home and the payers must read a leg's market, price and size to fund it, and a member needs no more to cancel ahead of it.
