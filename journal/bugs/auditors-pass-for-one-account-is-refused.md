# An auditor whose pass names an account is taken for a stranger

**Fixed.**

**Found by** running a brokerage on format 6.

**How it showed.** Python raised `Private` for every read with an auditor's key. With `--account`, an auditor's `prove limit` gave a stranger's proof, and `prove cancel` failed.

**Cause.** A peer knew an auditor only by a pass that names no account. Python's always name one, and so do the command line's for a search by order id, and `pass --account`.

**Fix.** Such a pass is judged as an auditor's, and opens the account that it names and no other. It waits for a fresh commit as any auditor's does, so it ends when the auditor is taken out. Changing each client's passes was not chosen: an auditor could then not give a broker a pass for one customer.

**Test.** `three_custodians_open_their_asset_to_an_auditor_or_to_all`.
