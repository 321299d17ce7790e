# A key could spend its daily limit twice within moments

**Fixed.**

**Found by** reading the rules. An independent test then showed the second way on real peers.

**How it showed.** A key with a limit of 100 paid 100 just before midnight, and 100 just after. Or it paid 100, was revoked, and paid 100 more under a new grant, once 64 other keys had been revoked.

**Cause.** The total was for a UTC day, and lived in the key's record, which was dropped for room.

**Fix.** An account keeps what each key transferred in each hour, apart from the grants. The limit is on the present hour and the 23 before it. When the table's 4,096 sums are full, a transfer that needs another is refused, and none is dropped.

**Options.** An exact 24 hours needs a row for each transfer, and would refuse a daily job that starts a second earlier than the day before. By hours, a job at 09:00 has its limit back at 09:00. Every UTC day lies within one such window, so the old promise holds too.
Starting a forgotten key at the largest total that was dropped needs no table, but shows a new key transfers that it never made.

**Cost.** A key that used its limit at 17:00 no longer has it back the next morning. Format 5's total for a day counts until that day's end, as it did.

**A fault of the fix.** An independent test found that the upgrade counted a total twice, if its key had been revoked and granted again that day. Only the first row counts now (`format_5s_total_for_a_key_that_was_granted_again_counts_once`).

**Test.** `market` `rights::neither_midnight_nor_an_upgrade_restarts_its_day` and `no_number_of_other_keys_revocations_restarts_its_day`. Both fail without the fix.
