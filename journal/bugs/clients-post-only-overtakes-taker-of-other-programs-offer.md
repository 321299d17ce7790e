# A post-only order passed the taker that cleared its way

**Found by** an independent test of the gateway's fixes (`clients-post-only-overtakes-taker-of-other-programs-offer`). No release had it. It came with [the delay for self-trades](ledger-self-trade-skips-cancel-delay.md).

**How it showed.** An account had an ask. One request bought at that price, which cancels the ask as a self-trade, and then posted a post-only bid there. The bid was refused as `would_take`.

**Cause.** The claim waits out the delay in the ask's group. The bid asked that group for its best price meanwhile, and was told the ask's.

**Fix.** `Rule::AwaitedSelfTrades`. In a market with a delay, a post-only order is not refused while an earlier claim of its owner on that side is open. The claim's answer brings the next price.
A claim is earlier if it opened no later than the order arrived, or has the order's admit-by time: an order of the same request may itself have waited. Later claims, and those in doubt, hold nothing up.

**Cost.** Such an order's refusal, and its request's later orders, wait for that claim. A commit that refuses a post-only order lists the group's undecided fills once, as one that lacks funds does.

**Test.** `market` `delays::a_post_only_order_waits_for_the_self_trade_that_clears_its_way`, and the two after it.
