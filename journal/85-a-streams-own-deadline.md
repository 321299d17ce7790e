# A stream's own deadline

## The problem

A watch compared its feed with a certified head every 2 s, but waited for that read and for each fetch for as long as
the request engine would. The engine learns its patience from recent answers, so a broker that answers everything in
0.2 s, and pings at once, is never doubted. Deltas came one to a fetch: a gap of 60 held a watch back 12.1 s. A failed
read of the head was dropped, so a watch on a group out of reach looked like a watch on a quiet market.

The WebSocket had a second follower of its own, run once for each subscription. Each one read the book, and each read
of a book makes the group publish a delta and write the reading to history.

## Choices

| Question | Chosen | Not chosen, and why (none was built) |
|---|---|---|
| Who ends a slow repair? | The follower: 0.5 s, and 5 ms more for each link that has come. Then it strikes the broker, and the grace doubles. | A fixed deadline would strike every honest broker during a long resumption. Racing two brokers doubles the disk reads of every long one, and a liar that returns one link quickly wins each race. |
| How are deltas fetched? | In runs of 64 commits, as accounts' changes were. | With one for each round trip, no rate tells a slow broker from a distant one. |
| What does a watch do when it cannot be current? | It gives an error. A book's goes on, and marks its recovery with an update. | A flag to poll, which a plain loop never reads. |
| How does the WebSocket follow? | With the client's follower, once for each topic. Messages are rendered once, and all who subscribe during one read share the next. | A lower limit on subscriptions leaves the cost of each where it was. |
| What of a book deeper than a snapshot? | Up to 10,000 levels. Past that the stream ends when the snapshot's worst level goes: until then the best price is a known one. | A second snapshot in mid-stream, which programs written to the manual do not expect. No bound lets anyone make each subscription cost a thousand reads. |

## Figures

`bench/subscribers.js`: one account's updates while 2,816 subscriptions to a book of 1,000 levels start and run for
20 s. One run each, side by side on a shared machine. The new build was a development build, the old a release build.

| | Before: p50, max | After | Heartbeats to the crowd, before and after |
|---|---|---|---|
| Shared snapshots | 34 ms, 4,549 ms | 16 ms, 22 ms | 1; 11,264 |
| A nonce for each | 32 ms, 3,901 ms | 17 ms, 22 ms | 0; 10,888 |

With 40 ms added to every frame between peers, resuming 4,326 changes took 6.7 s and 4,001 deltas 5.9 s. That is about
1.5 ms a link, so 5 ms leaves room for round trips three times as long.

## Wrong guesses

- The first test of the slow broker passed on the old code. Its broker was slow only at fetches, so the engine's second
  copy rescued each one. The fault needs a broker that slows its reads too, and a gap that the feed reveals.
- The page counts the members that answer through a client connected to all of them. It first counted the *trusted* ones,
  and a member that had been frozen never came back: trust returns only with jobs well done, and this client has none.
- A test polled a record until it was pruned, and never ended. A member keeps the block that it read last, so the
  polling itself kept the record.
