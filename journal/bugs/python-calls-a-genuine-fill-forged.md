# Python calls a genuine fill in an added asset forged

**Found by** an independent test of listing.

**How it showed.** A reader with only the genesis file got `Forged`, unless it had called `load_markets`.

**Cause,** from reading the code. `confirm_certificate` checks before it learns the assets.

**Open.** No fix has been tried.

**Test.** `test_known_issue_a_genuine_fill_in_an_added_asset_is_called_forged` is expected to fail.
