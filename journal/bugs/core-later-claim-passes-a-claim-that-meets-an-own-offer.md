# A later claim passed one that met its owner's offer

**Found by** an independent test of the core (`core-later-claim-passes-a-claim-that-meets-an-own-offer`). No release had it.

**How it showed.** An ioc would take a stranger's best offer and then reach its owner's. A later ioc got that best offer in 5 of 5 rounds, and the first paid 61,000 for 60,000. No fault was needed.

**Cause.** The [fix for self-trades](ledger-self-trade-skips-cancel-delay.md) made the whole claim wait out the delay for cancels, open to all members and with no place on any offer.

**Fix.** A claim waits only if it has nothing to take from anyone else.

**Cost.** Part of the older bug is open again; its entry says why.

**Test.** `market` `delays::no_later_claim_passes_one_that_meets_its_owners_offer`.
