# A viewer was refused a fill that it listed

**Found by** an independent test of the HTTP API (`lead-viewer-is-refused-a-fill-it-lists`).

**How it showed.** With a pass made without `--account`, a viewing key listed the account's fills, but got 403 `private` for one of them at `/v1/fills/PLACE`.

**Cause.** A fetch of single records names no account. If the pass named none either, custodians took its key for the account.

**Fix.** When such a fetch is denied, the custodian looks for the key among the grants of the record's own owners. It serves the fetch again as the first of them that has granted it, so a maker's viewer gets only that maker's share.

**Cost.** Such a fetch is read twice, and waits for the ledger like any granted key's. So does its refusal.

**Tried, and left.** An index from each key to its grantors would spare the second read. But anyone could lengthen a key's list by granting it.

**Test.** `cli` `operating` `privacy::a_viewer_whose_pass_names_no_account_is_served_a_fill_that_it_lists`.
