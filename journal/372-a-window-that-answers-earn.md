# A window that answers earn

## Problem

The window of [entry 310](310-a-window-before-signing.md) held nothing back until it was sure of an overload, and until then allowed 2 s of work. So a surge's first seconds went in whole, fills missed their deadlines, and cancels took 4 s.
On 40 machines between sites it did not stop a collapse: the warm-up had left each window seconds wide.

## Choice

A window is the rate at which the group has answered over 3 s, times the wait that an answer is allowed. It nears the group's speed from below, so it need not decide that there is an overload. [The manual](../docs/protocol/gossip.md#overload) has the rules.
What a failover leaves now waits at the broker, where it holds no lock, and is refused only after 1.8 s.

A session's signed orders go before its wishes for room. The newest used to go first, so those that were signed just before the crowd was announced were the ones refused.

## Trials

Each figure is one run. *Real* is 12 peers on two cores at 20,000 actions a second, in the `dev` profile. **The machine's load was 45 to 85 on 32 cores**, and 8,000 a second gave 1,511 to 1,802 fills.
*Simulated* is the same trace on processors of limited speed ([the patch](trials/overload-in-the-simulator.patch)), which carry about 5,500 a second.

| Real, with the ledger's old waits | Fills a second | Cancels' p99, s | Refused after signing |
|---|---|---|---|
| Entry 310 | 1,001 | 4.7 | 656 |
| Rate over 1 s, 300 ms allowed, bursts of four windows | 700 | 3.7 | 0 |
| No bursts | 1,104 | 1.4 | 0 |
| And 150 ms allowed; 90 ms | 784; 1,052 | 1.2; 0.8 | 0 |
| 150 ms, and the rate over 3 s | 1,518 | 0.9 | 0 |
| 200 ms, a line's share, and bursts of 64 and 1.5 times (about as kept) | 1,773 | 2.8 | 0 |
| About the same, once claims no longer waited for arriving orders | 1,983 | 1.2 | 0 |

A short memory was the worst choice. Waits inside the ledger hardly fell with the load, so the window shrank for as long as they lasted.

Most of the work went into not taking a fault for load. These are refusals among about 30,000 orders, simulated at three quarters of capacity. With no window, the first fault aborted 783 fills.

| | Pauses in turn, between sites | A stall of 1 s | Three lies | Cost in a surge |
|---|---|---|---|---|
| A fixed allowed wait | 698 | 179 | 1,858 | |
| Longer by the group's last silence | 231 | 0 | 227 | Cancels took 2.4 to 4.8 s. Answers come in clumps, so each wait is a silence, which lengthens the next wait. |
| 1 s longer while demand is under 1.4 times the usual | 803 to 975 | 260 to 689 | 833 | A maker's demand doubles by chance. Brokers that passed the test starved those that did not. |
| Longer by 15% of the line's wait (kept) | 110 to 574 | 0 to 145 | 0 to 273 | About 0.3 s on cancels' p99 |
| The same at about half of capacity | 0 | 0 | 0 | |

Also tried:
- **Counting each input until its own answer.** Junk gets none, so one session's junk left another with 8% of its orders. It now leaves 94%.
- **A shorter allowed wait once a broker refuses.** By our reading, those that refuse first then give way to the rest.
- **A second window for takers,** and **halving the window while the mean wait is long.** Neither gain stood out from the noise.
- **Refusing an unsigned order after 200 ms.** Room comes about every 400 ms, so a session that signed without asking got 76% of it. At 500 ms it gets half.
- **No window,** in an optimised build: about 120 fills a second, and cancels took 26 to 30 s.

## Too tight for the peak

On 40 machines at the peak, that window left 43 to 552 quotes unsent in one room. Between sites it left 8,000 to 10,000, and 58 to 183 takers. Format 4 refused none.
Nearly all those quotes were cancelled while they stood in line, so even a short line costs a maker.

So the rate that a group last carried at ease may now go on until answers are 1 s late. A surge from a low rate gains little by that, and one from a high rate gains seconds.
With 12 real peers in three sites, at 9,000 a second with pauses, unsent quotes fell from 505 to 72, and no taker was refused either way.

| Real, from a calm 4,000, one run for each figure | Fills a second | Cancels' p99, s | Refused after signing |
|---|---|---|---|
| 12,000 | 2,642; 2,617 | 0.6; 1.3 | 0 |
| 18,000 | 1,484; 2,187 | 3.5; 2.7 | 169; 48 |
| 27,000 | 1,733 | 1.4 | 0 |

**That is 56 to 84% of the best, and misses the aim of 90%.** Takers' p99 was 0.3 s or less from 2 s after each surge. Only after those runs was that rate made to fade quickly under longer waits. One more run at 18,000 then gave 2,643 fills and 1.2 s, with no run beside it to show the best.

## The tests of a surge

The simulator's slow peers carry 700 actions a second, so no rule can serve 1,000 with no refusal and short waits. The tests again take their best from a run at 1,000, and ask for no refusal at 600. These figures are from before the last change, which added about 0.1 s to cancels near 900.

| Offered | Done, of 2,800 | Takers filled | Cancels' p99, s | Longest refusal, s | Longest wait 2 s after, s |
|---|---|---|---|---|---|
| 880 to 940 | 2,754 to 2,897 | 546 to 593 | 0.8 to 0.9 | 1.9 | 0.2 to 0.4 |
| 1,180 to 1,220 | 2,706 to 2,861 | 574 to 613 | 0.8 to 0.9 | 1.9 | 0.2 to 0.3 |
| 1,780 to 1,820 | 2,791 to 2,923 | 485 to 563 | 1.0 to 1.4 | 1.9 | 0.1 |
| 3,000 | 3,027 | 399 | 1.6 | 14.5 | 0.2 |

At 3,000 the cancels, which are all served, are 40% of what is done.

## What is left

- Real peers do less in an overload than just below it, though simulated ones do not. That was not traced.
- A surge's first seconds still make cancels take over 1 s. Each broker may send a burst before any answer shows a queue.
- Close to capacity, a fault had up to 2% of orders refused. That was not run again with the looser window.
- The first refusals of a surge take 1.9 s. The test at 3,000 asks for 1 s, and is expected to fail.
- Each broker may have two orders under way to each group. Takers that come through many quiet groups are therefore hardly held back for a busy maker group.
