# A granted key lost its answers beside a stopped group

**Found by** an independent test of [the gate's wait for a current ledger](../580-a-current-ledger-for-the-gate.md), which caused it.

**How it showed.** With two of EUR's members down, a granted key's repeat of a finished BTC sale failed as `unreachable`, and `fate` had no answer. A key with no grant in EUR was served.

**Cause.** A fetch that bore a granted pass was held for a read that could not be certified, even if its other credentials opened the records.

**Fix.** Once the read is half a second late, each held fetch is also tried without its pass. Only a find is sent, and the fetch stays held, so an unknown never becomes a denial or "not kept".
A search is tried only if it has other credentials. Falling back when the read is given up, after 4 s, would be too late for the broker.

**Cost.** In a stopped group such a fetch waits up to half a second. In a slow one it may be charged twice, and a search may give only what its other credentials open.

**Test.** `a_pass_that_cannot_be_judged_opens_nothing_and_takes_nothing_from_a_signed_request` in `crates/peer/tests/peers/privacy.rs`.
