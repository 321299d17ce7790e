# A stop succeeded though its key had orders in an asset that it left out

**Fixed.**

**Found by** reading, and then shown on real peers.

**How it showed.** A bot's key offered an asset that had joined later, and was revoked there. Its `cancel-all` exited 0 with a warning, and the offer traded.

**Cause.** The group gave a revoked key the same refusal as one that it never knew.

**Fix.** A newcomer refuses such a stop as `grant_ended`, which no client passes over. Revocations no longer lapse after a day. See [entry 571](../571-what-a-key-with-no-right-is-told.md).

**Cost.** Such a key's stops over all assets fail from then on, as they do in a founding asset.

**Left.** A list of balances still names the asset as left out, and succeeds.

**Test.** `a_newcomer_tells_a_stop_by_a_key_that_has_lost_its_grant_from_one_that_never_had_any`, and on real peers `a_stop_fails_if_its_key_has_been_revoked_in_a_new_asset_alone`.
