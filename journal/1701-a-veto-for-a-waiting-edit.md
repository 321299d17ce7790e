# A veto for an edit that waits

**Decided.** An edit whose key is revoked, whose switch fires or whose market is halted while it waits ends its old offer, and places nothing ([D12](../docs/protocol/book.md#d12-replacements)).

## The problem

An edit is checked on arrival, and placed a fence and a delay later. It was [placed whatever had happened meanwhile](bugs/edit-is-placed-after-a-revocation.md).

## The options

| Option | Verdict |
|---|---|
| Refuse it as it gets its row | By then the book has picked for it. A keeper would have picks with no escrow, and put its book down. |
| The same for bids only, by refusing their picks | A last look. A maker that edits all the time is always within a round trip of a placing, and could revoke its key on reading a sale. A large edit would also hide a side for a round trip, at no cost. |
| Let it be placed, and then end it | It has traded by then, and needs a new cause of closing in every client. |
| Only have the revocation wait for it | No change to the book, but a thief's edit trades up to a second after the owner has acted. |
| **Tell the book, and have the revocation wait where that may come too late** | Chosen. |

A keeper tells its own book outside any queue, so that holds at once. A sender's `Veto` takes a hop, and the book may have placed the bid meanwhile. So a revocation that finds such bids waits for the book's word, and the key is refused from its arrival on. The edit is then either vetoed, or placed before the revocation's answer. That wait needs no room, which the key could have filled.

**Wrong guess.** That a vetoed edit should leave its old offer, since a refused action changes nothing. An existing test failed, and was right: a maker could keep an edit waiting at all times, and revoke its key just before the delay was over unless a taker had come. That is a cancel with no delay.

## What it costs

A revocation takes a round trip or the market's delay longer, if its key has an edit of a bid waiting, and up to 4.5 s if that keeper is silent. Each edit is listed under its owner, which is one insertion and one removal.
