# A witness asset failed a granted key's calls over all assets

**Fixed.**

**Found by** following the brokerage guide on real peers.

**How it showed.** With the guide's grant in BTC and EUR, `statement`, `trades`, `balances` and `cancel-all` failed.

**Cause.** A refusal in any founding asset was an error.

**Fix.** An asset with no supply is left out and named, as a newcomer is. Nobody can hold or offer any of it. That holds in Rust, HTTP, FIX and Python.

**Test.** `a_key_needs_no_grant_in_a_witness`, for the command line.
