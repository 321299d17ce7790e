# `status` calls a rebuilt group stopped while it trades

**Fixed.** Found by [following the manual](../1440-the-traders-manual-in-plain-words.md#the-fresh-reader), in two runs of two.

**How it shows.** Two members of a group are killed, and started on empty disks at new addresses. One approves the other's `member.json`, and within seconds orders fill again. `status` still exits 1 with "fewer than 3 members are working", and says that the two "cannot find each other until one's operator runs `member approve`". That lasts until one of the moves has three approvals. An operator who believes it repeats that step, and does not go on to the next.

**Cause.** `troubles` in `operator/src/status/findings.rs` counts only the members that it can dial, and it dials the roster's addresses.

**Fix.** `status` now tries a read of a group whose moved members would make up its quorum. If that is certified, the group works. Each moved member's own line goes on asking for approvals until it has three.

**Test.** `two_members_that_are_rebuilt_at_new_addresses_rejoin_and_status_says_what_they_wait_for`.
