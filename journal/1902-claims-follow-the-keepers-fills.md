# Claims follow the keeper's fills

**Decided.** A keeper holds back its Ready for a claim or a sweep until the fills that it may have passed have settled ([F9](../docs/protocol/fills.md#f9-later-fills)). Under the peak load that adds 38 ms to a taker's typical wait.

## The problem

A keeper has the last word on the fills that it opens, and a sender on its claims. So [a purchase could settle past lots that then came back](bugs/order-passes-size-that-comes-back.md). After [1901](1901-no-turn-ahead-of-a-trade.md) that was all that the judge could not explain, in about 1 race of 2,700 with a cut.

It cannot be mended afterwards. Once the keeper has said Ready, the sender may hold the claim's certificate. The earlier fill cannot be kept open for its grant either, or a cut would lock its funds past 10 s. So one of the two must wait for the other.

## The options

These are single runs of [1510](1510-one-line-for-each-book.md)'s load in made-up time, with trips of 50 to 90 ms. Waits are p50/p99 in ms.

| Option | Takers | In the hottest market | Fills opened | Messages |
|---|---|---|---|---|
| As before | 273/467 | 290/499 | 57,645 | 282,355 |
| The keeper refuses such a claim, and opens a fill of its own ([the patch](trials/own-fills-for-claims.patch)) | 359/527 | 418/538 | 80,680 | 328,656 |
| The same, but not behind a sale | 297/526 | 416/542 | 73,035 | 313,366 |
| **It holds back its Ready** | 311/497 | 384/514 | 57,678 | 282,495 |
| The same, but not behind a sale | 284/494 | 368/516 | 57,654 | 282,373 |

A fill of the keeper's own must in turn be followed, so a busy market never gets back to claims. A claim that is held back needs nobody to follow it: the sender has its grant, and takes its stance in order. So each waits for less than one round trip, and adds no work.

The rows that leave out sales are not right: races 2,014,394 and 2,014,782 pass the lots of a gtc that sells.

**Not built.** The keeper could sign Ready with its Open, so that the sender had the last word on every fill, and nothing waited. But a fill's terms name the sender's grant and its time, so every certificate and client would change.

## What failed

- **A claim holds all of its order.** A gtc that rested in part was sold to while its claim was held back, and the sender refused those picks. With no fault, 708 takers of 55,420 were then `contended`. Such a claim now becomes a fill of the keeper's, which added 33 fills.
- **Only a fault failed later fills.** But lots also come back when the sender refuses or leaves out a pick, as for a bid that it has ended alone. Any fill that comes back short now counts.
- **Only asks were thought to matter to a claim.** In 2 races of 26,000 an ask rested across bids that a failing sale held, and a claim took it. So a claim also follows a sale whose bids cross its asks.

## What it costs

The fourth row. A claim in a quiet market waits for nothing. Real peers were not measured.

A fill that comes back short with no fault, as [beside a failing sweep](bugs/failing-sweep-costs-a-seller-its-trade.md), now fails the later ones in its market too.

## What is left

An ioc can still [find nothing while lots are out](bugs/order-passes-size-that-comes-back.md).

If the two groups are cut apart and both reach the panel, each appeals both fills, and the panel could decide them differently. That is reasoned: the judge's races have no panel.

## The judge on fresh races

These have the audit on, and no excuse. They ran on this change and on the few small ones after it.

| Kind | Races | With no explanation | With an edit that is `contended` |
|---|---|---|---|
| Plain | 10,000 | 0 | 12 |
| With sweeps that fail | 5,000 | 0 | 9 |
| With sweeps that fill | 10,000 | 0 | 16 |
| With switches and quotes | 10,000 | 0 | 7 |
| With a cut or a pause | 55,000 | [1](bugs/bid-on-its-way-pays-its-limit.md) | Not judged |
| With trips of up to 4 s | 10,000 | 0 | Not judged |

The last kind is new. It stands in for the surge in which [two iocs got a worse price](1460-the-outside-check-of-format-7.md#what-the-checker-counts-and-does-not-fail). That run was not traced, and this kind was not run on the older code.
