# A match pairs in order of escrow, and the audit can tell

**Problem.** [A match paired by price](bugs/match-pairs-by-price.md), whichever order came first. Pairing in order of escrow passes better, newer offers, which the audit forbade. An earlier trial let the audit excuse every newer offer.

**Choice.** The serving group runs the legs and its crossed offers through an instant exchange. The audit lets a match pass an offer only if that is later than both orders of each trade. It has the legs' times from the home's history. An offer's time is its receipt's, unless the other group's clock was heard to be ahead, and a new `Heard` record says when that was so. This replaces the excuse that some claim might have been waiting, so the rule is narrower than before.

## An order that must let a waiting claim go first

| It is | Result |
|---|---|
| Left out of the replay | A later taker passes it for a worse offer. The audit caught that in 1 of 5,000 races. |
| Kept as an offer, though it crosses | A later order of the other side takes it ahead of the older one that it crosses. The audit caught that in 4 of 12,000 races. |
| **Kept, and no taker passes an earlier order that crosses its maker** | Chosen. |

That can hold up a pair for which the claim itself waits. In 1 of 80,000 races the claim was then refused. So such a claim is heeded for only 1 s, as in other rings.

## Tried, and left out

Each is the count of races that needed an order to rest across the book.

| | New orders, of 12,000 | With edits, of 6,000 | With cuts, of 6,000 |
|---|---|---|---|
| As built | 7 | 1 | 2 |
| Also leave out offers that are later than the match's opening, and have a post-only order claim if it crosses a known rest | 5 | 1 | 2 |

Before, it was 17 of 2,000. The second row compares two groups' clocks, so a fast clock would hold up every match.

## What is left

A quiet order is answered at once, before it has heard of the other half's newest (M9). So two answered orders can cross. A claim that is on its way then takes one of them, or the home opens a match with only the offers that it knows to cross. To end that, every quote would have to wait for a round trip. The judge names it `RestsAcross`, and allows it only of an order that made no claim.

A match has only the home's best 64 offers, so that one lot cannot have a book reserved. The 65th is passed even if it was first. Choosing the oldest 64 fails the other way: a taker then misses the best. The home would need the other half's times.

## Races that stay unexplained

Of 100,000 fresh races, 762 needed a gtc that acts in parts, 597 a replacement that does, and 65 an order that rests across. Seed 309540 was unexplained, with edits and with cuts. An earlier 100,000 left seeds 207093 and 213491. [All three have since been mended](bugs/races-with-no-explanation.md).
