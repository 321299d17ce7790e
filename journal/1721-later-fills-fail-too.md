# Later fills fail too

**Decided.** When a fill fails, those that may have gone past its lots are given up ([F9](../docs/protocol/fills.md#f9-later-fills)).

## The problem

A book goes on picking while fills are open. If one then fails, a later order has [paid more than the lots that come back](bugs/order-passes-size-that-comes-back.md). To wait for each fill had a fifth of a busy market's takers refused ([603](603-waits-that-cost-too-much.md)).

But nobody need wait. A market's fills share one stream each way, so a home hears of them in order, and it has the last word on its own. When it gives one up, it has no stance yet on the later ones.

## Wrong guesses

- **That each failure could simply fail the rest.** The book would meanwhile pick past *those* lots, and so on for ever. So a book is down from when its keeper gives up a fill until those lots are back. A sender needs no such wait, since what it opens afterwards travels behind its GiveUp.
- **That the sender could give up a later claim when its grant came.** Claims opened in between would pass that one's lots. All go at once.
- **That every fill has picks.** A sale that finds nothing asks the sender by an empty fill. When one of those ran out of time it took good fills with it, and made the very bug: race 737 of the judge.
- **That lots could come back one fill at a time.** A later resting order then took the first fill's lots, ahead of the second fill's taker. They now come back together.

## What it costs

Nothing until a fill fails for a fault. Then all the fills that are under way in that market fail, and not only the late ones. This takes back part of [1530](1530-slow-is-not-out-of-reach.md)'s rule that a late fill fails alone, for one market at a time.

## What is left

[1902](1902-claims-follow-the-keepers-fills.md) has since built the first option below, and measured the second.

A claim's last word is the sender's, and the keeper has said Ready with its grant. So the keeper cannot take a claim back when it gives up an earlier fill of its own. It takes a cut that loses the keeper's fill and spares the claim.

A sender that finds its keeper silent now gives up its claims at once, and not each at its deadline. That took the judge's races that only a known issue explains from 11 of 6,000 to 6. What is left is a cut that heals between the two groups' deadlines, or that begins within a hop of the claim.

| Option | Why not |
|---|---|
| The keeper holds back its Ready until its earlier fills have ended | A gtc sale that takes has such a fill, and is ahead of every ask. So most purchases in a busy market would take a round trip more. |
| It opens a fill of its own for a claim behind such lots | The next claim is then behind that one, so a busy market would never leave five commits. |
| Only while its fill is late | It narrows the window, and adds work in an overload. |

Two fills with different last words cannot be made to fail together without a message between the two words.
