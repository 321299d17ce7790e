# Overload: limiting the work under way, and why it was taken out

## Problem

Twelve peers on one core hold about 6,000 actions a second. Offered 18,000 for 12 s, they held a lock for 11.5 s and filled 75 takers a second, of 790 at their best.
Seconds after the surge a quarter of takers were still refused. The counters showed five causes:

- **The signal was the age of the queue**, whose p99 was 1 s while a commit's was 3.6 s. A slow member also reads a second of input in one turn, and admitted all of it at age zero.
  The throttle of [147](147-overload.md) had a floor of 500 a second for each member, about all that such a member can do.
- **Brokers shed nothing.** Their least rate was 4,000 a second for each client. So each refusal cost a seal and two hops each way.
- **Brokers sent 111,000 copies** and moved routes 15,000 times. A timeout sent everything that was outstanding, and a refusal by a slow group was tried again elsewhere.
- **Clients took refused requests for lost ones**, which go again for free, 2,048 at a time. So did the question about each refused order's fate, 15 s later.
- **The ledger took a late acknowledgement for the answer to its probe**, and then said 64, 512 and 4,096 messages again to a group that had them all. This one was found by reading.

## Design

One rule at the member: the work that is admitted and not yet executed, over the rate at which work has lately been finished. It replaces the standing queue, the throttle and its four-way controller.
It binds only for a second after work was really late, since a quiet member's rate says nothing of what it could do.

Each layer above adds copies only at a rate that answers pay for. The manual at `fae785b` has the rules.

## Trials

1,000 actions a second, 18,000 for 12 s, and 1,000 again; the figures are for the last 10 s of the surge. One run each, **on a machine at a load of 35 to 50 on 32 cores**, so the core's speed varied.
The changes were measured together, and ae8abb4 has about the code of the fifth row. "Done" includes cancels of orders that never ran, which are cheap and are 6,600 a second.

| Variant | Longest lock, s | Done a second | Takers filled a second | Brokers' copies | Takers refused, 2 to 8 s after | Cancels' p99, s |
|---|---|---|---|---|---|---|
| Before, at 6,000 a second | 1.3 | 6,008 | 786 | 50 | 0 | 2.1 |
| Before | 11.5 | 10,754 | 75 | 110,919 | 203 of 802 | 13.5 |
| The rule, and a broker's rate set from each 200 ms alone | 4.0 | 8,465 | 409 | 8,536 | 0 | 11.6 |
| And cancels not shed by brokers | 4.5 | 7,705 | 264 | 19,943 | 0 | 13.1 |
| And the broker's counts fading over a second | 3.5 | 8,647 | 422 | 8,512 | 8 | 13.9 |
| And that limit ending with the refusals, and 512 cancels under way again | 2.9 | 8,483 | 414 | 7,280 | 0 | 4.9 |
| And the longer, tighter limit of the next table (kept), two runs | 3.7; 4.7 | 7,278; 7,691 | 146; 214 | 3,234 in the first | 0; 14 | 4.2 in the first |

In the simulator, `surge.rs` gives each peer a processor that pays for each byte received and executed. Its best is about 900 actions and 170 fills a second. It was run at 3,000, and did every action from 2 s after:

| The broker's limit ends after | Its margin | Actions, of the best | Fills | Cancels refused, of 1,200 | Refusals' p99, s |
|---|---|---|---|---|---|
| 1 s without a refusal (the last row but one above) | 1/8 | 85% | 61% | 302 | 0.8 |
| 1 s | 1/32 | 87% | 60% | 430 | 0.8 |
| 1.4 s | 1/32 | 84% | 72% | 321 | 0.6 |
| 1.8 s | 1/8 | 82% | 66% | 206 | 0.6 |
| 1.8 s (kept) | 1/32 | 83% | 72% | 237 | 0.6 |

Those were chosen on the test's own seed. **On real peers the kept pair filled under half as many takers as 1 s and 1/8**, in two runs against one. The simulator and the real load disagree, perhaps since cancels are 10% of one and 37% of the other. Settle that on quiet machines.

## What failed

- A broker's rate set from one period: a slow member refuses once a second, so one halving and four rises of a quarter made a net rise.
- A limit that lasted while it held anything back. It climbed from 20 a second, and refused takers for 3 s after the surge.
- Extending the overload on any refusal would keep it alive on bursts, since the rate falls with the load. Only work that is late extends it.
- Counting the age of work in a group that had had no quorum. It called itself overloaded on healing, which a drill caught.
- Only 48 refused cancels under way again. The rest waited for the end of the surge.

## What is left

- Fills at three times the load are a fifth to a half of the best, and the p99 of refusals may be 2 s. Fills are few since cancels alone exceed what the core holds, and come first.
- Just at its limit the network now refuses where it used to queue. At 6,000 a second it did 4,620 and refused a third of takers, with a p99 of 2.1 s; the old code, in a quieter moment, did all with 2.3 s.
  Short commits cost more for each action. A higher `overload_after_ms` trades that back.
- The first second of a sudden surge is still admitted, and some of its fills abort.
- Streams' backup senders and brokers' hedges are unchanged, and a route that is closed by mistake still sends all its requests again. Nothing here was run on 40 machines.

## Taken out

All of that ran on one core, at three times its limit. We then ran it on 40 two-core machines at the peak, with 2% of the peers paused for 5 s. There the hubs are close to their limit, and a pause
is a short overload. Each row is one seed, with `bcfdb69` before and `1c2a704` after. The later build also had thin link-time optimisation and about 7% more processor time.

| Takers refused, of about 67,000 | Longest wait, s | p99 of those served during the pause, ms |
|---|---|---|
| 368, then 2,044 | 3.3, then 15.3 | 1,280, then 774 |
| 0, then 4,634 | 5.4, then 15.3 | 992, then 1,276 |
| 295, then 3,749 | 2.9, then 15.3 | 1,286, then 1,219 |
| 215, then 3,885 | 5.5, then 15.4 | 1,292, then 972 |

Two release builds that differed in little but this rule then ran the first seed. With it 2,071 takers were refused, and without it none. But half an hour later, on more restless machines and with seals by default,
the build without the rule refused 3,630 to 6,877 and also had waits of 15 s. So the rule is not the only cause of either.

It also refused 2 takers in a run with no fault. With `overload_after_ms` at 1,000 it refused 1,044 on the first seed, and the p99 was 3 s after the pause. Our reading is that the rule counts time in commits, which a failover
stretches, and that brokers then hold each client to a low rate for 1.8 s. We did not separate the two. The rule's model tests had also been loosened to fit it.

Trading through a failure comes before trading through a flood, so the member's rule (`2ef825d`), the brokers' (`3bb363d`, `ae8a671`), the client's (`94f9852`, `1c04e1b`) and their tests (`b90451d`) were reverted. The fix to the
ledger's resending (`ae8abb4`) stays. [The next try](bugs/kb13-overload.md) was timed under a pause from its first day.
