# A copy-back without its mark set the newest log aside

**Found by** an independent test of the operator's tools (`ops-copy-back-without-mark-sets-own-log-aside`).

**How it showed.** A directory ran on as a copy, and was copied back without its `.mark` file. The peer renamed its newest logs to `.foreign`, and went on from the old one with no doubt.

**Cause.** A start refused only an unmarked log that began just where its own ended. The copy had pruned that file.

**Fix.** It also refuses if its checkpoint needs a segment that its own log lacks and a later unmarked file has.

**Cost.** Another peer's stray log file is refused by name, and not set aside, if the peer had written nothing since its last checkpoint.

**Test.** `store` `strays::a_copy_back_without_its_mark_is_refused_also_once_it_has_pruned_where_the_two_parted`.
