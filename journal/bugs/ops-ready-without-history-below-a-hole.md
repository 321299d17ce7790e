# A newcomer takes no history from below a hole, and `status` says that nobody has it

**Found by** an independent test of the fixes to history (`ops-ready-without-history-below-a-hole`).

**How it shows.** One member alone keeps old history, and one block of it goes bad. A member is replaced by one that is to keep everything. That takes none of the sound commits below the hole and is ready, and `status` says that every member lacks them. An operator who then wipes the keeper loses them. Format 3 has it too.

**Cause.** Below a hole no chain leads down from the newcomer's own history. Keys that may have retired are all that speaks for those commits, so a second member must send the same (K5). The one keeper is then noted as lacking them.

**Fix.** The newcomer is not ready while one member alone offers such commits. `status` names that member and says what to do. Its operator can still approve a replacement.
Signers that still hold their seats now count too. If all three of the top commit's do, one keeper passes on everything. If two do, it passes on all below that commit.
Where a second member did send the same, the first was not asked again in that pass, though it might keep more. It is now.

**Cost.** A liar that has old commits can keep a member from being `ready`, if that wants history which all others lack. The member trades and serves clients all the same, but its `/ready` fails.

**Left.** What retired keys signed must be copied by hand: the top commit if one of its signers has been replaced, and all if two have.

- With two, take one group whose keeper is honest, and one whose keeper lies and has both retired keys sign a history of its own. The newcomer gets a validly signed chain from one member in each, and nothing else that anybody holds depends on it.
  So it takes both or neither, and it would be the second voucher for the false one.
- With one, the honest signer may have signed a wrong guess (R5), which the liar and the retired key can complete. A guess follows a decided header, so it still proves all below.

**In format 5** the chronicle anchors what lies below a hole, whoever signed it (entry 252). So one keeper passes on everything, and the wait that a liar could cause is gone.
Only below a hole that every member had before the upgrade does a commit still need three present signers, or two senders. A newcomer is ready without such commits, and lists them as missing.

**Test.** `peer` `disks::below_a_hole_the_chronicle_proves_what_one_keeper_passes_on_whoever_signed_it`, `what_one_member_alone_offers_and_nothing_proves_is_not_taken_and_holds_nobody_up`,
`below_a_hole_one_keeper_passes_on_what_present_members_signed` and `below_a_hole_a_newcomer_takes_all_that_either_of_two_members_has`.
