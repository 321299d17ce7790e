# The hot group

## The problem

One group is on 80% of fills, twice for a buyer. Once the packets were under control it set the p99 alone:
its commits took 104 ms at the median while a quiet group's took 7. Its member used only 0.55 of a core, on a
machine with 0.8 idle.

Runs are on 40 two-core machines at peak load, 12 to 15 s each. Figures are the taker's p50 / p99 in ms.

| Step | Result |
|---|---|
| A resting fourth member, spot checks, a 25 ms beat | 333 / 717 |
| A vote leaves before its commit is executed (`15c783a`) | 260 / 535 |
| Signatures checked in fuller batches (`ddbaadd`) | 229 / 472 |
| Large commits executed on a second thread (`d5c0718`) | 164 / 334 |
| A 36 ms beat | 162 / 269 |

## What we learned

**Members took turns.** The last member to vote holds three votes at once, and so executed the commit before
its vote had left. The other two could start only then. A member at 55% of a core thus made a group at 110%.
We had first blamed page faults and the allocator; those were real (18% of samples) but not the cause.

**A batch grows with its own cost.** A wave takes a fixed time plus work in proportion to the wave before,
so it lasts fixed ÷ (1 − utilisation). At 85% a small saving is worth a lot, and the profile was flat:
signatures 27%, the kernel 15%, the ledger 13%, hashing 7%. Nothing could be halved, but the whole could be
split. The main thread now checks and votes on the next wave while a second thread executes this one. Only
one commit is in flight, so handovers and checkpoints need no new cases. On another set of machines, with
later gains in, the same build gave 142 / 234 with the second thread and 151 / 283 without.

**Two checkers** (entry 25) gave 142 / 234 against 157 / 264 with every member checking.

**The busiest member was called late.** At twice the peak the member with the most gateway work fell a
little behind, lost its slot to the spare, and never caught up, because the other three no longer waited.
The lateness that a member tolerates now includes its own longest recent execution.

**A neighbour can undo it all.** One run put a market maker's broker on a hot member's machine, and the p99
went from about 300 ms to 1,096. `replay` now places those apart, as it does busy members. That is a choice
of the test bed, which an operator must also make; the figures in the manual assume it.

## What still sets the p99

The bursts. Once a second, 100 ms of load arrives in 10 ms, and holds a tenth of all takers. The hot group
needs about 60 ms of CPU for it, and a buyer passes through that group twice. The quiet group's two waits of
up to a beat come on top.

## Several groups for the hot asset

We did not build it, but measured what it could gain. `hot-split=4` spreads the hot asset's markets over four separate
assets, which is a split by market without the cost of moving balances between the parts. On one set of machines it gave
124 / 212 against 151 / 291. The busiest single market cannot be split that way, and its two groups then set the pace. So
several groups would clear the 250 ms floor but not approach 100 ms, and every trader would hold one asset in four places.

On machines 2.5 times quicker, and with the later gains, the split held about 300,000 actions a second where one group held 200,000
([113](113-figures-of-the-first-release.md) has the runs). It did not hold 400,000. The second asset's group then orders as much as the hot one does at
200,000, and `replay` ranks groups by their number of markets, so it gave the busiest market's group a market maker for a neighbour.
So even four groups would need a second asset split, and we kept one group for each asset.

## Not tried

A burst could start its wave at once instead of waiting out the beat. Overload needs admission by the whole time to a
certificate, and a way for the hub to slow the fills that other groups open; today it counts only its own queue ([18](18-ten-times-the-load.md)).
