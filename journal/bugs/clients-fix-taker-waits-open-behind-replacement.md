# A FIX taker lay open behind its session's replacement

**Found by** an independent test of the clients (`clients-fix-taker-waits-open-behind-replacement`).

**How it showed.** A session amended a bid and then sent an unrelated IOC. A rival who read one custodian's commits saw the IOC's limit, and bought the offer first.

**Cause.** The gateway signed both in one request. Once opened, such a request waits out the market's delay for cancels. The libraries had been [fixed](kb27-takers-apart-from-cancels.md), but the gateway has its own batching.

**Fix.** A request holds replacements or new orders that can take, never both. The later kind stays in the gateway until the earlier has run.

**Cost.** One more round trip where the kinds change. A new order may now pass an earlier replacement that has yet to be sent, if the funds are enough for both and it would not rest at the same price.

**Test.** `fix` `an_order_that_can_take_shares_no_request_with_a_replacement` and `a_new_order_passes_an_unsent_replacement_unless_it_needs_its_funds_or_its_price`.

**Not chosen.** Strict order. A session that sends the two kinds in turn would get one of each through in each delay, about one a second between sites, and its backlog would grow without end.
