# A viewer is refused a fill that it lists

**It is open.** A viewing key should read all of an account's history.

**Found by** an independent test of the HTTP API (`lead-viewer-is-refused-a-fill-it-lists`).

**How it shows.** With a pass made without `--account`, a viewing key lists the account's fills, but gets 403 `private` for one of them at `/v1/fills/PLACE`. With a pass that names the account, it gets the fill.

**Cause.** Not traced. Most likely that call has no account from which to find the grant: neither its path nor the pass names one.

**A way to fix it.** Where the pass names no account, have the custodians look for its key among the grants of the record's own parties. Not tried yet.

**Test.** `cli` `operating` `privacy::known_issue_a_viewer_whose_pass_names_no_account_is_refused_a_fill_that_it_lists`, which is expected to fail.
