# The simulator takes an order that stopped for an offer that was cancelled

**Fixed.** The check was wrong, and not the product.

**Found by** seed 210382 of `--only liars,replace`, with sites, on a trial build. Seeds 210719 and 210841 gave the same message there, and were not traced. All three pass without that trial.

**How it showed.** "No answer says that it cancelled" a granted key's gtc ask.

**Cause.** The ask met a bid that its owner had signed, so it stopped as `self_trade`, as docs/trading.md says. Its own answer said so, and nothing had cancelled it. The check takes each such close for that of an offer that gave way. It excused this one only if the bid's answer was committed first. But a bid that has claimed is in its book a hop before it is answered.

**Fix.** The check knows that case, and only with all of these: a granted key signed the order; its own answer gives `self_trade`; and a crossing order of its owner's, under another signer, was sent before that answer and is answered as resting. An offer that closes with no word in any answer still fails.

**Test.** `a_keys_ask_stops_at_its_owners_bid_that_has_no_answer_yet` failed with that message.
