# A fok of one lot was refused as too large

**Found by** an independent test of earlier tests' leads (`lead-fok-of-one-lot-has-too-many-offers`).

**How it showed.** Two iocs had reserved all of 1,200 asks. A fok for one lot was refused at once as `too_many_offers`, which says not to try again.

**Cause.** A claim that is short lists every reserved offer within its limit, to queue on them. Those counted against a fill's 1,024 trades.

**Fix.** `Rule::NeededOffers`. If the offers that it has passed would have been enough, it dies as `contended`, and its home retries it.

**Cost.** Each retry walks up to 1,024 offers, within the trader's share of a commit (B2).

**Test.** `market` `claims::a_small_fok_behind_very_many_reserved_offers_is_retried_and_not_called_too_large`.
