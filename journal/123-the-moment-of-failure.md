# The moment of failure, after the sound path got quicker

## Problem

The simulator's drill makes one member of every group fail at once, and holds the takers' p99 to twice the sound p99. Signing with the vote
(entry 122) took the sound p99 on 3 ms hops from 135 ms to 108, and the drill began to fail: the time to find a fault had not changed. We left the
test alone and traced who learnt what when.

- A group knew from its rounds at 45 ms that a member was missing, but its pings gave a verdict only at 115 ms.
- It then waited 70 ms more before it warned other groups.
- Quiet groups found their own faulty member only when an order met it: at 180 to 450 ms for a censor, which goes on with the order.

## What was tried

The p99 with the fault over the sound p99, on 3 ms hops. Each row adds to the last, and is one run of one seed. A small change anywhere moves a
figure by about 0.1, so only the trend means much.

| Step | Pause | Cut off | Censor | Delay |
|---|---|---|---|---|
| With sealing, before any of this | 2.23 | 2.21 | 2.15 | 2.24 |
| A member that let a round go by gets a short wait for its ping | 2.13 | 2.09 | 2.15 | 2.15 |
| When any route closes, each peer pings its own group; one that is down loses its slot at once | 2.12 | 2.07 | 2.08 | 2.10 |
| The wait before a warning counts from when the member was last heard | 2.00 | 1.92 | 2.08 | 2.02 |
| Claims by two routes, where a second copy alone makes the first route suspect; a shorter allowance for a ping; new pacing | 1.92 | 1.83 | 2.19 | 1.98 |
| A group is told when another finds its member down | 1.94 | 1.81 | 2.09 | 2.07 |
| Such hearsay may cause a ping every 250 ms, not every second | 1.67 | 1.64 | 1.86 | 1.64 |
| Grants by two routes in spread groups, and unrelated changes | not noted | 1.86 | 1.54 | 1.64 |

The last step was for 40 ms hops, where a censor went from 2.35 to 2.15 against a limit of 2.3. It rose again to 2.45 once seals opened in their own commit.

We guessed at the backup senders' timers, and were wrong. A list of the slow orders showed that the ten slowest all had a censor as their *broker*.

- A client avoids at most a third of its brokers for slowness. With that third used up, one more censor was never avoided, and cost each order 1.7 s.
  Now a broker that sends no records at all is avoided whatever the count.
- A second copy went to the next broker in the list, which could be a censor too. Now it goes to the one that sent records last.

Together they gave 2.03.

## What failed

- Not waiting a second time for the missing member, once the spare had come. We expected 20 ms, and got nothing. In one run an order took 4 s, which we did not trace.
- Scaling the ping's wait by the square of the network's speed gained about 0.1. It would leave 5 ms for a ping on real machines, so we left it out.
- Claims by two routes first made censors worse. We had switched off the suspicion that a copy by another route raises, since it now fired on every claim.

Once the fault is found, a taker's p99 stays about a quarter above the sound one. The goal was a fifth, with the moment of failure included, and that is far off.
