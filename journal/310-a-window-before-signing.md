# A window before signing

**[Entry 372](372-a-window-that-answers-earn.md) has since changed how wide a window is.**

## Problem

At 1.5 to 4 times its capacity a network made 26 to 40% of its best fills ([KB13](bugs/kb13-overload.md)). An order was refused only once it was signed, and then cost copies, a cancel and a read of its fate.
Six mechanisms shed load and fed each other. [The last try](215-one-overload-rule.md) at one rule took a failover for load.

## Choice

Each broker keeps a window to each group, and clients ask it for room while it has a line. [The manual](../docs/protocol/gossip.md#overload) has the rules.
It replaces the member's throttle and its excuse for failovers, the brokers' and gateways' rates, the brokers' budget of copies, and the Rust client's window of follow-ups.

Two designs were only reasoned about:
- **A number that members send.** A member sees its own queue, and the trials below found most of the wait elsewhere. It is also one peer's word. So a group grants room by answering.
- **A window in each client.** A million clients with one order each are within any window. So clients ask, and only while a broker says that it is crowded.

## Trials

Twelve peers on two cores, in the `dev` profile, hold about 8,000 actions and 1,760 fills a second. They were offered 16,000. **Each row is one run on a busy shared machine**, and the steps add up.

| The window goes by | Fills a second | Cancels' p99, s | Aborted takers |
|---|---|---|---|
| Receipts and the quickest fill, once a round trip | 1,015 | 4.1 | 0 |
| One commit's wait, at every answer | 1,193 | 2.7 | 0 |
| The same with 130 ms of slack (not kept) | 1,139 | 1.9 | 0 |
| And the newest order first | 812 | 3.4 | 1,270 |
| And the mean of all answers | 1,314, swinging from 350 to 3,100 | 2.1 | 0 |
| And gentle steps while refusing | 1,421; 1,500 | 1.7; 3.0 | 0 |
| And unused room dropped at the first late answer | 1,751; 1,657 | 2.2; 2.3 | 0 |

**The wrong guess was that the wait lies before the block.** With commits of 110 ms, a claim waited 300 to 900 ms inside the ledger, and cancels waited behind it (J7). Later inputs pass those, so only the mean of all answers shows them.

Three sites 80 ms apart, with one member paused for 6 s, showed the price of counting them. "Off" is `overload_after_ms = 20000`.

| Calm commits taken off the mean | Actions a second | Takers failed | Off |
|---|---|---|---|
| None | 3,000; 4,200 | 21%; 15% | None |
| Two | 5,500 | 50%, and 237 fills a second | 21%, and 587 |
| One (kept), on a later build with quicker seals | 3,000; 4,200 | None | None |
| The same | 6,000 | 2%, and 1,231 fills a second | 36%, and 344 |

A quiet machine then timed the first of those rows against no window, three times each. At 40,000 actions a second on three cores, takers' p99 fell from 19 to 35 s to 3.4 to 5.4, and cancels' to 2.1 to 4.0.
But below capacity one hub run of three had a p99 of 344 ms against about 200, and between sites with paused members it was 1.1 to 1.3 times as long.
So a window now holds nothing back until its group is pressed. That lets more of a surge's first second in. Allowing eight windows until then failed the simulator's surge, so it allows what was carried in the last 2 s. None of the figures above has that last change.

## What is left

- Cancels take seconds in an overload, since they wait for claims in the ledger.
- A surge's first seconds do little work. The simulator, with all the changes, fills 483 takers at 600 actions a second, 552 at 900 and 515 at 3,000. Refusals' p99 is 1.9 and 2.1 s.
  But 2 s after those surges the longest waits are 0.8 and 1.3 s. At 900 that was 0.2 s before the last change. Two tests are expected to fail for this.
- Brokers still resend on a timer and hedge, and the four ways of finding a fault are as they were.
- Nothing here ran with 240 brokers, but for the model in `window.rs`.

## As landed

At `a5e8bd6`, with 12 peers on 2 cores, a development build and one run each. Both audits passed, and every action was answered.

| Actions a second | Fills a second | Cancel's p99 |
|---|---|---|
| 8,000 | 1,791 | 0.43 s |
| 20,000 | 1,555 | 3.9 s |

The replayer now leaves out the cancel of an order that was never sent, which flatters a comparison with older builds in an overload.
