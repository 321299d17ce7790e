# A key's cancel just before its grant failed the audit for good

**Found by** three independent tests: of the operator's tools (`ops-audit-fails-after-early-cancel`), of clients' records (`record-audit-fails-on-early-cancel`) and of the ledger (`panel-audit-fails-key-granted-during-delay`).

**How it showed.** A trading key's cancel was admitted, the key was granted during the market's delay, and the cancel ran. `audit` said "closed without cause", and checked nothing of that group after it. A random load did it unaided.

**Cause.** The ledger looked at the key when the action ran. The audit looked at it on admission, and dropped the request.

**Fix.** The audit keeps such actions apart until they are refused, and admits them if their key is granted first. One whose key never is still cannot run. Rules 4 refuse such a request at once (see [the crowding of cancels](ledger-delayed-cancels-crowd-out-others.md)), and there the audit is as strict as before.

**Cost.** None.

**Test.** `market` `audited::a_key_is_granted_while_its_request_waits_out_the_delay`. `audit` `a_trading_key_that_is_not_granted_or_that_transfers` still rejects a stranger.
