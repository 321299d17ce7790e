# With one member down and the others pruning, lists of trades fail

**Found by** an independent test of the fixes to history (`ops-one-dead-member-bars-latest-trades`).

**How it shows.** All four have the same retention. One is killed, and the others prune on. `trades`, `statement`, `fetch_my_trades` and `fetch_trades` then fail as "overloaded", and give not even a trade of a second ago, until that member is back or replaced. Format 3 gave the trades.

**Cause.** History that an absent member may keep is [no longer denied](ops-absent-archive-skips-trades.md). The broker says "busy" by that member's last word, and a client ends its walk only at a denial. That fix stays, since a denial made followers skip trades for good.

**Fix.** The case has an answer of its own, *away*. Statements, lists of the latest rows, proofs and `fate` give what they have. A list from a time goes on as before if a kept commit is older than that time.
Otherwise it fails, like a list from a bookmark, since its caller would pass over trades that may come back.

**Cost.** A new message to clients of wire 4, and a new error in each client. Clients of format 3 still get "busy". Each fetch that ends so waits a second for the member that is down.

**Test.** `peer` `disks::history_is_not_denied_while_its_one_keeper_is_down`, `client` `history_whose_keeper_is_away_ends_a_list_but_is_never_skipped_by_a_follower`, and Python's
`test_history_whose_keeper_is_away_ends_a_list_but_is_never_called_pruned`.
