# A newcomer takes no history from below a hole, and `status` says that nobody has it

**It is open,** and no fix has been tried.

**Found by** an independent test of the fixes to history (`ops-ready-without-history-below-a-hole`).

**How it shows.** One member alone keeps old history, and one block of it goes bad. A member is replaced by one that is to keep everything. That takes none of the sound commits below the hole and is ready, and `status` says that every member lacks them. An operator who then wipes the keeper loses them. Format 3 has it too.

**Cause.** Below a hole no chain leads down from the newcomer's own history. Keys that may have retired are all that speaks for those commits, so a second member must send the same (K5). The one keeper is then noted as lacking them.

**A way to fix it.** Taking them on one member's word would let a liar and two retired keys plant history. But `status` can say that one member offers them.

**Test.** `peer` `known_issue_history_below_a_hole_is_not_taken_from_one_keeper_after_a_handover`, which is expected to fail.
