# A statement named no signer for a cancel-all

**Fixed.**

**Found by** an independent test of statements.

**How it showed.** No row named the granted key that had cancelled all. The first row under `--since` often lacked its signer too.

**Cause.** A row got its signer from the action that its record names. The close that a cancel-all causes names none. Nor does that of a replacement which is then refused, or of an order that is cancelled while it claims. And an action that waits has its request in an earlier commit, which `--since` cut off.

**Fix.** Each action that ends orders, and has no other row, gets a `request` row. Under `--since` the statement starts with the certificates of the earlier requests behind its rows, but with no earlier amounts, which a back office would count twice. [Journal 660](../660-files-that-stand-alone.md) says how the new rows are kept from being deleted.

**What history lacks.** A refusal is in no account's history, so a `request` row does not say that it ran. A key could also end all orders unseen by setting the dead man's switch. So the ledger notes each setting of the account's switch, and each arming of a session's. It leaves out only a renewal by the session that the last row names, and for the account's switch only if its length is the same. That would repeat the row every few seconds, and every list of the account's trades would have to walk past it.

**Requests that were taken out.** An independent test then deleted the earlier requests of a `--since` statement, and it still verified. Now the closing read's nonce either says that the statement needs none, or is a hash of those that it has. The second costs one more read. Whoever may read the account can still make a statement as format 5 did, and `verify` lists what that lacks under `not shown`.

**Test.** `test_a_statement_shows_who_cancelled_all_wherever_it_starts` and `test_a_statement_shows_each_setting_of_the_switch_but_a_renewal` in Python's test_files.py, and `history_has_the_arming_of_a_sessions_switch_and_not_its_renewals` in `market`.
