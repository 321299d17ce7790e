# A cold client's citation

## The problem

An order must cite a recent commit (entry 230). A client that has just started knows none, and a citation should cost a taker no round trip.

## What each signer pays

| Signer | Before its first order in a group | Added |
|---|---|---|
| `Client`, the command line, FIX, Python, CCXT, the page, `/v1/prepare` | Each already read the group for its time, and again after 30 s. That answer has the height. | Nothing |
| `/v1/prepare`, for a named transfer | It used a time that was up to 30 s old. | One read |
| `Core` and `Driver` | They signed by the wall clock, and cited height 0. | One read, unless `refresh_heights` has been called |

Against the mock brokers, a `Core`'s order takes 15 ms with a height and 30 ms without. The replayer calls `refresh_heights` before its load begins, which is at most one read a minute for each group and sending thread.
The simulator's clients are as old as their network, and assume height 0.

## Headers from the broker

The plan was for a broker to give each group's newest signed header on connecting. It was not built:

- A broker has no header of a group that it has no traffic with. Every peer would have to poll every group, since a client cannot tell a quiet group's header from an outdated one, and a refusal is final.
- It would not spare the read. A header that a broker chooses need not be the newest, so `cancel-all` and then `buy`, from two processes, could end as `stopped`. The same read gives the certified time.
- A broker's word for a height is unsafe: one that is too high lets a held order outlive a stop.

To make a cold order faster than it was, the read for the time has to go as well. Then this is the way, with a second signing after `stopped` if the stop is older than the call.

## Tried and dropped

Skipping a stale order in place of refusing it would let a `Core` sign it again under the same id, and wait only when it must. But a program that builds its own bytes would hear nothing until `never_ran`.
