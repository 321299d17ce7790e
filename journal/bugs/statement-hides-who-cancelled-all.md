# A statement named no signer for a cancel-all

**Fixed.**

**Found by** an independent test of statements.

**How it showed.** No row named the granted key that had cancelled all. The first row under `--since` often lacked its signer too.

**Cause.** A row got its signer from the action that its record names. The close that a cancel-all causes names none. Nor does that of a replacement which is then refused, or of an order that is cancelled while it claims. And an action that waits has its request in an earlier commit, which `--since` cut off.

**Fix.** Each action that ends orders, and has no other row, gets a `request` row. Under `--since` the statement starts with the certificates of the earlier requests behind its rows, but with no earlier amounts, which a back office would count twice. [Journal 660](../660-files-that-stand-alone.md) says how the new rows are kept from being deleted.

**What history lacks.** A refusal is in no account's history, so a `request` row does not say that it ran. A key could also end all orders unseen by setting the dead man's switch. So the ledger now notes a setting that arms or shortens that. A renewal makes nothing fire sooner, and comes every few seconds, so it is left out.

**Test.** `test_a_statement_shows_who_cancelled_all_wherever_it_starts` in Python's test_files.py.
