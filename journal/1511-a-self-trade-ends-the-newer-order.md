# A self-trade ends the newer order

**Decided.** An order stops at its owner's first offer, keeps what it has taken, and ends as `self_trade`. The offer stays. Up to format 7 the older offer ended, and the order went on.

## The problem

To end the older offer is to cancel it, and a cancel must wait for a fence and a delay (D10). The order could not wait that long, so the offer was *set aside* and ended later. But the order's answer had to list that offer, and a sender that is cut off answers by itself. So the two groups had to agree on each such end. That took three kinds of entry (`Displace`, `Restore`, `Revoked`), two rulings, a mark of the signing key on each offer, and waits in stops and reads. It had these bugs:

- [An own offer stayed in a cut](bugs/own-offer-stays-in-a-cut.md), or [came back](bugs/passed-ask-comes-back-in-a-cut.md), and a take was [told that it had gone](bugs/losers-told-gone-too-soon.md).
- [The audit could fail a sound history](bugs/audit-misses-a-displace-that-waits.md).
- [An over-faulted sender could end any ask](bugs/false-sender-ends-an-ask.md).
- [A revoked key still ended its offer](bugs/revoked-key-still-ends-its-offer.md), and revocations piled up in a cut.
- [A stranger could hold up a cancel](bugs/stranger-holds-up-a-cancel.md), since stops waited for offers that were aside.

## The options

| Option | Verdict |
|---|---|
| Mend each case | [One patch](trials/no-claim-past-an-own-ask.patch) cost takers 10% at p99, and mended one of them. |
| End the older offer at once (reasoned) | In a cut, a bid that its sender has refused would have ended an ask. That was the first fault of [976](976-a-bid-that-meets-its-own-ask.md). It is also a cancel with no fence. |
| **End the newer order** | Chosen. Nothing passes between the groups but the order's own ruling. |

## A maker that moves both quotes

A maker's new bid may cross its old ask, whose edit still waits for a fence. So an order whose first offer is its owner's waits once, as long as the last end on that side does.

The trial decided that as the order arrived. With a delay, a maker that moves *down* then lost its ask: the ask's edit arrives one hop before the bid's, so it found no end to wait for. The book now decides when the entry's own wait is over.

**Wrong guess.** That such an order should go to the back of the line when that wait ends, as in the trial. Its owner's cancels had to follow it there, and a later order could then take an offer whose cancel had already joined the line. Seed 113 of the book's random test showed that. The order now keeps its place. So it ends as `self_trade` if another trader is waiting to take that very offer of its owner's, which keeps that offer's end waiting too.

## What it costs

In the trial of the line, on the standard load in made-up time, 0.8% of takers and 9% of edits that take ended as `self_trade`, and there were 0.9% fewer fills.

A program that relied on an order to cancel its own offers must now cancel them first.

## What stays

Format 7's entries and rulings still decode, and the audit keeps that format's book for its history. At an upgrade, an offer that format 7 had set aside still ends (`trading/carried.rs`). Answers keep their two lists of own offers, which only format 7 fills.

## Tests

`one_book::own_offers` in `market`. About forty tests of the old rule were deleted with it. Those that held an offer to its delay, or an answer to its list, have no successor but that no order of any kind ends an offer, in any cut or upgrade.
