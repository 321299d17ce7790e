# A post-only order passes the taker that clears its way

**It is open.** Format 3 passes. It came with [the delay for self-trades](ledger-self-trade-skips-cancel-delay.md), which stays, since pulling an offer with no delay is worse.

**Found by** an independent test of the gateway's fixes (`clients-post-only-overtakes-taker-of-other-programs-offer`).

**How it shows.** An account has an ask. One request buys at that price, which cancels the ask as a self-trade, and then posts a post-only bid there. The bid is refused as `would_take`. It is safe to sign anew.
FIX [makes up for it](clients-fix-post-only-overtakes-earlier-taker.md) only for the session's own offers, or an IOC whose price the bid reaches.

**Cause.** The claim waits out the delay in the ask's group. The bid asks that group for its best price meanwhile, and is told the ask's.

**A way to fix it.** Let `rule_on_cross` wait while an earlier taker of the same owner, market and side is claiming. The gateway's rule could then go. Not tried yet.

**Test.** `market` `delays::known_issue_a_post_only_order_does_not_wait_for_its_requests_self_trade`, which is expected to fail.
