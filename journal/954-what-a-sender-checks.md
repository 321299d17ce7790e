# What a sender checks, and when it stops waiting

## The problem

With one book, the quote's group (the *sender*) holds the bids' escrow and another group chooses their trades. The sender is usually the hottest
group, so its work for an order must be small. Its keeper may be slow, cut off or over-faulted, and none of that may cost a bidder more than time.

## The choices

**Alone is a ruling that the sender gives itself.** The model had a state for each order (`asked_at`, `is_unsent`, `ending`) and tested it in every
handler. Here each entry is finished exactly once, by its keeper's `Done` or by the sender, which then supplies the ruling: a new offer rests, and
anything else ends. The code that turns rulings into records has no case for a lost keeper. An entry that no keeper hears of (an unsent offer, or its cancel)
gets a number from 2⁶³ up, so the keeper's numbers have no gap.

**What waits is one cell in a queue,** indexed by the entry's number: its time, market and order. There is no map and no timer for each entry.
Only the oldest is looked at, so an entry in a market with no delay can wait behind one with a delay, for at most 1 s, and only while the keeper is away.

**No table of expected fills.** An Open comes before the picks that explain it. The first draft kept it until then, which a keeper could have filled with Opens
and no picks. The engine has the Open anyway, bounds their number and refuses each at its deadline, so the sender just asks it.

**Messages are split by count.** Once a stop had no list (955), no entry could pass 256 bytes, so 4,096 of them fit 1 MiB and nothing is measured.

## What the design lacked

| It said | What went wrong | Now |
|---|---|---|
| The sender stops waiting after 4.5 s | A keeper could say `Done` with no ruling, and leave an ioc in escrow for good | `Done` implies the missing ruling |
| Reserve if the order is open, has the lots, may trade at that price, and is not a post-only taker | That lets a keeper rest an ioc, part-fill a fok, give a take another offer, name one bid twice in a fill, or trade an owner with itself | Each is checked. A resting bid is granted only at its own price. |
| A gtc that seems to cross gets a claim | A home cannot refuse a grant that keeps to its Open, so it could trade 2 s after its expiry | No claim if it expires within the fill's deadline |
| While bids are unsent, the keeper is down | Only if it noticed. After a cut in which it had nothing to say, it was up while 65,536 bids went in four windows, and a seller took a bid at 2 while an answered one at 100 was still on its way. A test found it. | The sender refuses an ask's picks until the last bid that it answered alone is done. That puts the book down, and D17 does the rest. |
| Any end closes an unsent order | After an upgrade bids may be unsent for hours, and a reduction would have cancelled them | An unsent offer is reduced in place, since it is read only when it is sent |
| The sender answers each question | With a cut one way, its answers would pile up | It keeps only the last, until the keeper is in reach |

`End` is not sent for an ioc that ends alone. It would wait behind the ioc, and so change nothing.

## How it is tested

`one_book/false_keeper.rs` speaks as the keeper, with one test for each check and one of random lies that is judged against the signed orders.
`one_book/alone.rs` cuts a sender off with a fill open, and ends its bid in five ways. Each frees all but the fill's lots within 2.6 s.

## Left open

Ends always go, so the stream to a keeper that is away grows by one entry for each stop or revocation in a market where the owner has orders, and for each
order that a reduction closes. That is about 70 bytes for a signed request, and nothing else bounds it.
