# Copies on a starved machine, and timeouts that add up

## One copy for each action

[05](05-failing-over.md) left this untraced, and guessed at mute brokers. Logging the cause of each copy, with both contest traces
on one core beside eight busy loops, gave 2,441 copies in the worst run. Mute brokers caused 134 and the budget paid for 292.
The other 2,007 left brokers that were alive and answering, but *blamed*: each had lost one comparison to a hitch. All its jobs then
moved free of the budget, to a broker that was blamed next.

Now a copy is free only if the failed broker has sent nothing since, and only twice for a job. At most a third of the brokers can be
blamed for slowness. With 36 busy loops on the core, six pairs of runs each:

| | Copies in a run | Runs with exact counts |
|---|---|---|
| Before (`5e4ca25`) | 187 to 1,104; three runs over 800 | 12 of 12 |
| After | 190 to 441 | 11 of 12 |

With 14 loops or fewer, all 40 runs of each were exact. So the storm is gone, but the test is no more likely to pass. In the one failure the
median taker waited 2.9 s. A fill's deadline is 2 s, so the network rightly refuses, with or without a fault.

## Pending for 10.7 s

The two runs' records were gone, so this is a sum from the rules and not a trace. A sweep is retried for 3 s. Its last try appeals after
2.5 s, and up to 1.5 s later if another participant goes first. Its pairs may appeal 1 s after that. That leaves 2 s of the 10 for
up to ten messages in a row. Each was lazy, often on a stream that had never been used, and behind a liar it waited up to two turns of 1 s for a stand-in.

Those messages are now urgent, and go by all three routes at once. A new drill parts two groups on 40 ms hops, with a censor in every
group. The longest wait fell from 8.5 s to 5.6 s, which is what it is without censors. But the gain came with the quicker failover
of [14](14-failing-over-on-a-quick-network.md): with the three routes turned off it is 5.7 s. They are kept for a liar that answers pings, which no test has.
