# A key with grants in two assets of three could not learn that a client id was unused

**Fixed.** Found by a tester, on real peers, with `clients7-granted-key-is-never-told-not-found`.

**How it showed.** `fetch_order_by_client_id` in BTC/EUR raised `Private`, where 0.6.0 raised `OrderNotFound`.

**Cause.** It also asks the other assets, one of which may be a sweep's home, and excused a refusal only in an asset that had joined.

**Fix.** Once the market's own assets have answered, any other that refuses the key is passed over. So a key that was revoked in a sweep's home alone no longer finds that sweep by its client id, as in 0.6.0.

Calls over all assets still fail in a founding asset that refuses the key, as L8 says. The command line gives the other assets' results first. A founder answers a revoked key as it does one that was never granted, so a cancel-all that passed over it could leave that key's orders live.

**Cost.** None.

**Test.** `test_a_key_with_grants_in_just_its_market_learns_that_a_name_is_unused`.
