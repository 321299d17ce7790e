# A newcomer takes no history from below a hole, and `status` says that nobody has it

**Found by** an independent test of the fixes to history (`ops-ready-without-history-below-a-hole`).

**How it shows.** One member alone keeps old history, and one block of it goes bad. A member is replaced by one that is to keep everything. That takes none of the sound commits below the hole and is ready, and `status` says that every member lacks them. An operator who then wipes the keeper loses them. Format 3 has it too.

**Cause.** Below a hole no chain leads down from the newcomer's own history. Keys that may have retired are all that speaks for those commits, so a second member must send the same (K5). The one keeper is then noted as lacking them.

**Fix.** The newcomer is not ready while one member alone offers such commits. `status` names that member and says what to do. Its operator can still approve a replacement.
Where a second member did send the same, the first was not asked again in that pass, though it might keep more. It is now.

**Cost.** A liar that has old commits can keep a member from being `ready`, if that wants history which all others lack. The member trades and serves clients all the same, but its `/ready` fails.

**Left.** The commits must be copied by hand. Taking them on one member's word would let a liar and two retired keys plant history, for which the newcomer would then be the second voucher.

**Test.** `peer` `disks::a_newcomer_is_not_ready_while_one_member_alone_offers_history_that_nothing_proves` and `below_a_hole_a_newcomer_takes_all_that_either_of_two_members_has`.
`known_issue_history_below_a_hole_is_not_taken_from_one_keeper_after_a_handover` is expected to fail.
