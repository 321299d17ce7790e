# A new key wrote off history that only the old one had

**Fixed.**

**Found by** a tester of the operator's tools, on release 0.7.0 (`ops8-new-key-loses-the-only-full-history`).

**How it showed.** One member kept all history, and the other three had a retention. It changed its key by the manual. `status` showed 4/4 with nothing lacking, which is the manual's sign that the old data may go. The audit and full statements then failed for good.

**Cause.** An outgoing key serves nothing, and the new peer [wrote off](raised-retention-lacks-for-good.md) what two mates had pruned and all three denied. That says nothing of what its own seat had kept. A wiped disk, and an archive that cannot make hard links, ended in the same way.

**Fix.** Members write off as they go: the least height below which all four say that they have pruned. A new key or disk takes that height from two of them. So it misses just what the old one alone had, `status` says so, and the manual says how to copy it in or give it up. [1591](../1591-who-remembers-what-a-seat-kept.md) has the options.

**What it costs.** The copy is still the operator's job. A new disk with a *larger* retention now reports the commits that the old disk had kept beyond the others, until its operator copies them in or gives them up.

**Tests.** `what_only_a_seats_last_key_kept_is_missed_until_it_is_copied_in`, which fails with the old rule, and `what_all_had_pruned_is_not_missed_by_a_seats_new_key`. [A longer form of the script](../trials/finds/ops8-new-key-loses-the-only-full-history) follows both of the manual's choices on real peers. No test uses a file system without hard links.
