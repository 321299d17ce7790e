# A file whose commit was pruned before format 5 stops verifying after one handover

**Open, with no fix.** An independent tester saw it once on real peers.

**How it shows.** Every member prunes a saved file's commit under format 4. After the upgrade and one handover, `verify` tells a stranger that it cannot tell. Format 4 verified it until two of its signers were replaced. Nothing false is said.

**Cause.** A header now [counts by its signatures](../252-the-chronicle.md) only while all three signers hold their seats, since under formats 2 to 4 a sound member could sign a wrong guess. The chronicle has only the headers that some member still had at the upgrade.

**Why there is no fix.** Nobody holds the header, or any that leads from it to a kept one. So only its three signatures are left, and [those no longer prove it](one-handover-stops-an-offline-check.md). Its owner's own earlier check still counts.

**Test.** `known_issue_a_commit_that_all_pruned_before_chronicles_has_no_voucher` in `peer` is expected to fail.
