# Following an order past an overload

## Problem

With the busiest of four groups cut off for 14 s at 3,000 actions a second, 14% of the fills after healing went to takers who had been told
`overloaded`. The client had ended their wait on two brokers' word, while another copy sat in a link's queue and was ordered later. The error did say
"may still run", but a caller cannot use a fill whose certificate it never gets, and the replay counted each as refused.

## Options

These were reasoned. Only the last was built.

| Idea | Why not |
|---|---|
| Trust the word only if every broker that had a copy disowns it | That was `disowned`. A broker cannot speak for a copy that it has passed on. |
| Cancel the order, which bars it (O5) | It is final within one commit, but adds a signed request that members serve first, just when they have too many. |
| Go on resending within the client's budget | An ioc would trade seconds late, by the client's own doing. |
| A shorter admit-by time for takers | One turn's orders would no longer share a request, and so no longer run in order. |
| Tell the caller, stop sending, and ask the fate after the admit-by time | Chosen. |

The word is now an event, and every action still has one certified outcome. An answer that comes meanwhile is taken at once.

## What I had missed

The first form held back every request that had been turned away. A cancel in it would have waited 15 s, where before its caller could sign again at once. Only a
request with nothing but orders is held back now.

The simulator had excused `Overloaded` from its comparison with history, which is why it never saw this. It now compares every outcome.

## The price

A Rust caller whose order is really dropped waits 15 s to hear so. HTTP callers still hear at once, since a broker cannot wait for thousands of them, and `ending_at_overload` gives
a Rust program the same. Each dropped order costs one read later. The scene above has not been run again on two cores; the tests use mock brokers and the simulator.
