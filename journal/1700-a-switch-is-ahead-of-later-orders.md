# A switch is ahead of all that was escrowed after its time

**Decided.** A switch's stop carries the time at which it was due, and no order that is dated from then on trades with its offers ([D13](../docs/protocol/book.md#d13-stops)).

## The problem

Format 7 fired a switch on time, and then had it wait as a cancel-all does. So offers traded for a fence and a delay after their time. After a stall it was worse: the fence began only when the group resumed, so an ioc that was sent 2 s late [bought 1,000 offers](bugs/offer-trades-after-its-switch.md).

A fence is owed only to orders that a member could have read when it chose to end its offers. For a switch that choice was the last setting, and not the firing.

## The options

| Option | Verdict |
|---|---|
| End the offers at the firing, with no wait | A switch of no time is then a cancel with no fence ([621](621-a-switch-and-the-orders-around-its-time.md)). |
| Give the stop its place at the first late order, but run it only after its own wait (reasoned) | An owner's stops stay in order. But late takers wait for the whole delay, for offers that they cannot have. |
| End the waits of the owner's earlier ends too, so that they stay in order (reasoned) | An account has 128 sessions. With their switches staggered, its cancels would have no delay. |
| Tell the book of every setting, as an expiry (reasoned) | An entry in each book for each renewal, and FIX renews with every request. |
| **The stop carries its time, and may pass earlier ends** | Chosen. |

A stop carries its time only if that is at least one round trip and the market's delay after the last setting. The round trip is the quickest that the two groups have measured, or 2 s if there is none. Asking a fence's question at each short setting would be exact, but it adds messages to the path of every order of a session with a short switch.

A maker can still renew at the last moment, or not. That beats a taker only if the taker comes within one commit of that moment, and each renewal puts the next such moment off by a round trip and the delay. An offer with a short life allows the same.

## Bids

A sender's stop reaches the book a hop after its time, and the keeper may pick those bids meanwhile.

| Option | Verdict |
|---|---|
| Let those picks stand | The offers trade for a hop after their time. |
| The sender refuses them | Built first. With no fault, a sale then came out short though other bids stood. A trader's own fok could also pick a whole side and one lapsed lot, and so hide that side for a round trip at no cost. |
| Refuse them, and have the keeper run the rest again (reasoned) | The sale then runs at two moments, and others get between. |
| Fire a hop early (reasoned) | A renewal that is in time comes too late. |
| Hold the keeper's whole queue until the sender has reached the time (reasoned) | Any trader could add a hop to every order of the two groups. |
| **Warn the book, and have only the later sales that meet those bids wait** | Chosen. The refusal stays for stalls. |

## What failed

- **A short switch carried the time at which a cancel could have run.** But a sender's time is read by the keeper's clock. With that ahead by the delay, a switch of no time had no delay at all. It now carries none.
- **Stops were taken to come in order.** The book's table of pending stops kept "the last stop", and the ledger stopped looking at the first one that was not done. Both now allow for a switch that passes a cancel-all.
- **A stop followed its owner's edit to the back of the line,** when that lost its turn. An ordinary stop is never in the line so early, but a switch's is, and a late bid then passed it. Seed 1174 of the book's random test showed that.
- **An edit could be placed behind the stop that covered it,** if its old offer was another session's. So a firing [vetoes](1701-a-veto-for-a-waiting-edit.md) its edits.
- **An edit had two dates.** The book went by its arrival, and the sender by its receipt, which comes when it is placed. So the sender refused picks that the book had allowed. The judge of races found that.
- **A commit fires about 16,000 switches.** The offers of the rest were open to the bids in that commit. The group now hears no market's other group until all have fired.

## What it costs

No message or round trip on a plain fill's path. A switch that comes within 1 s of its time costs two entries in each market where its owner bids. A sale that meets those bids in the hop after that time waits for the rest of the hop. A stop's entry is about 7 bytes longer.

An order that was sent just before the time, and escrowed just after, now gets nothing. With a sender's clock ahead, so does one that arrives just after. With that clock behind, late bids seem early, and the offers trade as before, until the fence has passed.

The audit holds each stop's time against the account's or session's first firing only, since a keeper may still have one firing's stop in its queue at the next.
