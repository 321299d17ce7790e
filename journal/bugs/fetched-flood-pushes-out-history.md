# A member that fetches a flood keeps only the flood

**Fixed.**

**Found by** a tester, with `ops7-fetched-flood-pushes-out-history`.

**How it showed.** Just after a flood by keys with no funds, each member in turn got an empty disk. Each fetched its retention's worth of the flood, and said that it was ready. Older trades were gone from the group.

**Cause.** Only a file that a member had written itself was noted as yet to be thinned.

**Fix.** A member looks into what it fetches, and notes such a file too. So it does not count against the retention, the fetching goes on below it, and it is thinned in time. That holds too if a liar serves records that it should have dropped long ago.

**Cost.** Fetched blocks are unpacked once more: the quick ones always, and the tight ones under a retention.

**Test.** `a_fetched_flood_neither_ends_the_fetching_nor_outlasts_its_time`.
