# A place for every edit

**Problem.** [A replacement had no place](bugs/place-is-lost.md) unless it crossed on arrival, and lost one after 1.5 s. In 1% of races [an order fell between an offer and its replacement](bugs/line-ioc-passes-a-replacement.md).

**Choice.** Every replacement that can take keeps a place. The maker group indexes places by their limits, and only the oldest that reaches an offer stands in the line. So an edit that crosses nothing holds up no claim, and counts towards no limit.

[602](602-places-have-prices.md) found that lasting places have whole lines refused. Now the order's own group watches the claims behind each place, and ends the order before they are late. It has no receipt yet.

From `load` with `assets=2,traders=20000,rate=8000,seconds=10,resting=10000 2 90 1`, in made-up time. A seed has about 9,700 takers, and 15,600 edits that were meant to rest.

| | Seeds | Seeds with over 200 takers refused | Takers' usual p99, ms | Those edits refused |
|---|---|---|---|---|
| Before | 20 | 1 | 2,300 | 396 to 1,341 |
| An edit waits for every earlier place that its new price meets | 15 | 3 | 2,400 | 749 to 2,852 |
| Only for those that reach an offer | 15 | 7 | 2,500 | 214 to 4,218 |
| For all, but for 250 ms. A place may hold up a claim for 2 s | 20 | 1 | 1,700 | 360 to 1,834 |
| **The same, for 1.5 s** | 20 | 0 | 1,800 | 360 to 1,360 |

These runs still refused an edit that lost its place.

## What failed

- With no bound, edits that met only each other formed a chain 8 s long, a trip for each link.
- Counting those as crossing cut the chain. But one ioc with a far limit would then have put every maker's edits past their share.
- An edit that lost its place was first refused, with its old offer left. [Its owner could bring that about](bugs/maker-calls-off-an-admitted-edit.md).
- Places for post-only edits too left 4 of 20,000 races with a gap, against 5. They were left out for their messages.
- The lapse had hidden a ring. A replacement's claim that could go out of turn waited for one of the other half's, and nobody said so. Now its group does.

**Cost.** Three messages for each gtc edit: that load sends about 135,000 in place of 73,000. Its new quotes' median went from 143 ms to about 500, since one that meets a place claims first. It was not timed on real peers.
