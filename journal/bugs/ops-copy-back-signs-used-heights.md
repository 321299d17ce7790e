# Members signed other commits at heights of their own history

**Partly fixed.**

## Found

By an independent test of the operator's tools, with the script `ops-copy-back-undoes-trades`. The choice of log files is that bug's other half.

## How it showed

All four members went on from an old log, beside a history that held later commits. They certified other commits at those heights.

## Cause

Nothing compared the ledger with the member's own history.

## Fix

The store hands over the last commit in history. Until the ledger has made that header again, the member signs no header, and if it makes another it halts (K10). If its disk is also in doubt it signs no block either, so the logs stay fit to be joined with the missing files.

## Cost

A start reads one commit. A whole group that is restored from logs older than its history now waits, and `status` says why.

## Test

In `crates/replica/src/tests/amnesia.rs`: `members_in_doubt_sign_no_block_while_their_history_is_ahead`, `members_whose_disks_look_whole_certify_nothing_against_their_history` and `members_sign_again_what_their_history_holds`.

## Tried, and left

Never signing at those heights. A power cut can take a certificate from every log and leave its commit in history, and the group would then stop. For the same reason a disk that looks whole still signs blocks: with one member down, that commit may need more rounds.

A group that format 3 already restarted so has certified other commits at heights that its history holds. After the upgrade it signs nothing while that history is ahead, and only its operators can say which past stands.
`known_issue_a_group_whose_history_is_ahead_of_all_its_logs_stays_down` is expected to fail.
