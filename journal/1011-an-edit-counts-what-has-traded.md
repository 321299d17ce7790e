# An edit counts what has traded

## The problem

A book sizes an edit by its picks, in the step that ends the old offer. If their fill then aborted, the edit said that 6 of 10 had filled though nothing had. The simulator excused that.

## The options

| Option | Verdict |
|---|---|
| Wait, with the old offer on offer, until it has no open pick | A large quote at the top of a busy market could never be edited. |
| End the old offer, and place the new once its fills have ended, as format 6 did | With no fault, orders fall between the two. If they wait instead, each such edit stalls the market for a round trip. |
| Write the receipt late, unless the new order is picked first | Leaves the bug whenever it is. |
| Grow the new order when picks come back | Right in full, but it needs a new record in every client's history, funds that may have been spent, and an entry that races the book. |
| **Place at once, answer when the fills have ended, and end the order if one failed** | Chosen. |

These were reasoned, and only the last was built. With no fault the book does just what it did, so no taker waits. Only the answer of an edit that raced a taker comes later, by up to two commits.

## How it works

- The new order is the old one's *heir*. Its answer waits until the old row has gone, and so does its own close, so a chain resolves in order.
- If less has traded than the book counted, the answer has the true count, and the order closes as `contended`. It does so too if the fill is in doubt, where format 6 placed nothing.
- Where picks are likely to come back, the book does not count on them: if it is down, or a sweep has them. It ends the old offer and refuses the new. Its group places that as an order of its own, at its true size, once the fills have ended.
- The same path serves an edit whose promised funds fell short. The first edit of a batch may be promised all of the free balance, and a later one was then told `insufficient_funds`. Having the later one wait was refused: a fully invested maker's 100 edits would take 100 round trips.
- An edit that another entry already names is not placed that way, since that entry has found nothing. It completes with the book's reason.

The simulator now requires that an edit counts no more than its chain has traded.

## What went wrong

An edit that waited for its count was no longer an errand, so an edit of it was told `insufficient_funds` (race 2,007,386). One that was closed while it waited said that nothing had rested. It is now answered as of when it came to rest, as one that others have taken is.

## Reductions in a cut

A sender that was alone cancelled a bid for any reduction, even one that changed nothing. It now reduces it. The book does the same when it hears, unless it has by then picked all that is left. Then it ends the bid, which closes as `contended`.

The audit cannot tell from the sender's history whether it was alone. So it excuses a refused pick of any bid that has been reduced. That is weaker than it need be.
