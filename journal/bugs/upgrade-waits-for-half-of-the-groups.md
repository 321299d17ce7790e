# Groups that had upgraded served no client until over half had

**Partly fixed.**

**Found by** an independent test of the upgrade to format 5, on real peers.

**How it showed.** Half of the groups switched, and the rest were late. A broker of an upgraded group answered 503 `members unconfirmed`, and only cancels ran.

**Cause.** A client's [lease](../251-a-lease-on-the-roster.md) needs answers from over half of all groups, and a late group spoke another wire.

**Fix.** Formats 5 and 6 [share a wire](../500-one-wire-for-two-formats.md). Format 4's is still another, so groups that remain on it count as out of reach.

**Weighed earlier, and not built.**

| Way | Why not |
|---|---|
| A first lease that is not asked for, as a ledger has | An upgraded half may have missed two handovers. Retired keys could then give a client wrong answers. |
| The old program keeps a lease, and hands it on | It would last 13 minutes at most, and help only HTTP callers. |

**Test.** `groups_that_upgrade_early_end_their_fills_and_serve_their_traders`, on real peers. It replaces an expected failure that stood in for the late groups by leaving them out of reach.
