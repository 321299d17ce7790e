# A group can change its members only 256 times

**Open.**

**Found by** a reading of the code.

**How it showed.** `member approve` then refuses, even for a liar's seat.

**Cause.** Each signed header carries its group's whole lineage, so `MAX_EPOCHS` bounds that.

**Why it is open.** We tried a limit of 4,096, and handover 257 then passed. But that only moves it, and every message of such a group grows. An over-faulted group could impose these costs at once, and format 5 refuses such headers.

| Handovers | A signed record | Its first check, on a busy machine |
|---|---|---|
| 1 | 532 bytes | 0.2 ms |
| 256 | 66 kB | 34 ms |
| 1,024 | 263 kB | 207 ms |
| 4,096 | 1,053 kB, more than a client may send | 562 ms |

The cure is a lineage that can be shortened, which changes what every client trusts. That was not built.

**Test.** `market` `known_issue_a_group_can_change_its_members_only_256_times` is expected to fail.
