# With one member down and the others pruning, lists of trades fail

**It is open,** and no fix has been tried.

**Found by** an independent test of the fixes to history (`ops-one-dead-member-bars-latest-trades`).

**How it shows.** All four have the same retention. One is killed, and the others prune on. `trades`, `statement`, `fetch_my_trades` and `fetch_trades` then fail as "overloaded", and give not even a trade of a second ago, until that member is back or replaced. Format 3 gave the trades.

**Cause.** History that an absent member may keep is [no longer denied](ops-absent-archive-skips-trades.md). The broker says "busy" by that member's last word, and a client ends its walk only at a denial. That fix stays, since a denial made followers skip trades for good.

**A way to fix it.** An answer of its own for this case, at which a list gives what it has and says what it could not reach.

**Test.** `peer` `disks::known_issue_a_walk_cannot_end_at_what_only_a_member_that_is_down_may_keep`, which is expected to fail.
