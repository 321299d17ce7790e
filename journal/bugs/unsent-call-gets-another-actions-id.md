# A call that sent nothing got another action's id

**Fixed.**

**Found by** a tester, with `clients9-resolve-calls-an-unsent-transfer-paid`, `clients9-resolve-calls-a-filled-orders-repeat-another-action` and `clients9-resolve-calls-an-edits-repeat-another-action`.

**How it showed.** The call raised `OutcomeUnknown`, and `resolve` of its id told of something else. An unsigned BTC transfer was called paid, since a EUR transfer had its client id. The repeat of a filled order was called another action, and a program that followed the manual sold twice.

**Cause.** An unsent call gives the id of an earlier try that is still under way. Any pending action with the client id counted as one: in any asset, of any kind, and the client's own questions too.

**Fix.** [One rule](../1800-what-counts-as-an-earlier-try.md) says what an earlier try is. Reading for it found one more way to the same wrong answer. If a market order's retry was lost while its first try ran at another price, the retry got `client_id_used`. It now gets the first answer.

**Cost.** None.

**Tests.** The first four in Python's `test_earlier_tries.py`.
