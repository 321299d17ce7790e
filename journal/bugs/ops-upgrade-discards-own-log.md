# ops-upgrade-discards-own-log: the upgrade set a peer's own log aside

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `cp -al`, `chmod -R` or `chown -R` under format 2, dd38be1 renamed every log file from before that to `.foreign`. With all four
members so, the group fell back to height 0 and never certified again. Renaming the files back did not help.

**Cause.** Format 2 hashed the status time of `identity` into each file's name as the file was made, and judged only the newest file. The upgrade judged
every file by today's time, and if one matched it dropped all that did not. It took "not proved mine" for "proved another's".

**Fix.** `log/unmarked.rs` judges by the batches. A matching fingerprint proves a file to be the peer's. Any other file stays, unless:

| The file | What happens |
|---|---|
| Has another batch under a number that a proved file has | It is set aside, and the peer is in doubt |
| Lies beyond a gap after the proved files, and the checkpoint needs nothing there | The same |
| Lies beyond such a gap, and the checkpoint does need later segments | The start is refused, with its name |

A directory that dd38be1 has spoilt mends itself: if `.foreign` files, or ones that were renamed back, hold exactly the batches that the log lacks, they are taken back.
On real peers a group that dd38be1 had stopped in this way came back with its balances, and traded.

Two more faults of the kind turned up. `identity` was rewritten before the log was judged, which erased the time that the judgement rests on, so a
refused start would have passed at the second try. It is now written afterwards. And on a file system with no birth times, relabelling from disk 3 to 4
would have made every mark look like a copy. The mark is now judged by the old label and written anew (read, not run: no such file system was at hand).

**Cost.** A log with no mark is read twice at its one upgrade.

**Tests.** In `store/tests/store/strays.rs`: `an_upgrade_keeps_the_files_from_before_a_backup_or_chmod`,
`files_that_the_last_release_set_aside_come_back_if_they_close_the_logs_gap` and `an_upgrade_is_refused_each_time_if_the_checkpoint_may_need_files_beyond_a_gap`.

**Tried.** Refusing every file beyond a gap failed an existing test, in which another peer's pruned log shares no batch number with this one's. Taking
such files for strays only if some other file clashed failed it too. The checkpoint is the evidence that tells the two apart.
