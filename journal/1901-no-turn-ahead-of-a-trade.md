# No turn ahead of a trade

**Decided.** An order that comes to rest in an outage counts from its date, but from no earlier than what it would have changed. An ask goes behind all that its book ran while up. A bid that was on its way goes behind the last trade or try for one, which moves it by 2 s at most ([D16](../docs/protocol/book.md#d16-lots-that-come-back)).

## The problem

The judge could not explain 110 of 100,002 races with a cut or a pause ([1720](1720-turns-through-an-outage.md#what-is-left)), and its test excused 106. In most, an order was put back to its date, ahead of something that had already traded without it. It was [a bid on its way](bugs/bid-on-its-way-pays-its-limit.md), or [an order that waited in the line](bugs/order-that-waits-as-its-book-goes-down.md).

An order may take effect at any time up to its answer. A bid that has been sent is not answered as saved for 2 s (D18), and from then on its sender refuses all sales. So every sale that stands is from before that answer, and the bid can go behind it.

## The options

| Option | Verdict |
|---|---|
| Give up the keeper's open fills when a late bid comes (reasoned) | It refuses sales that were sound, and cannot take back the answer of an ioc that found nothing. |
| Give every order the time of its answer (reasoned) | The shortest rule. But an edit would lose the turn of its arrival, and an upgrade the order of a cross that it carries. |
| Decide the turns when the book comes up, by which sales have settled (reasoned) | Exact, but the book, the audit and the checker would each need the outcome of fills with no picks. |
| Go behind all that has run, but not past the earliest answer | Built first, and the judge was content. But a bid then lost its turn to asks that had only come to rest, which `a_match_gives_an_offer_to_the_first_order_that_crossed_it` rightly refused. |
| **A bid goes only behind picks, and orders that cannot rest** | Chosen. |

An unsent bid is answered at once, so it must keep its date. The sender already says in its stream that it is alone, ahead of all such bids. The keeper now passes that to its books, as the move `Heard(0)`.

The rule for an order that had yielded (D8) is gone, since this covers it.

**Wrong guess.** 1720 held that a later turn would let a member get in ahead of the bid. But only asks can, and an ask that is ahead of a bid gives that a better price.

| The book | Races with no explanation |
|---|---|
| Before | 14 of 12,000 |
| With the first form, on the same seeds | 3 |
| With that, on 12,000 others | 6 |

All nine had [another cause](1902-claims-follow-the-keepers-fills.md).

## What it costs

Nothing with no fault. The 2 s are counted from the sender's date on the keeper's clock. So with that date ahead, an ask from just after the bid's answer can be ahead of it, as was always so for an unsent bid.
