# A recent `since` was called pruned

**Found by** an independent test of the clients (`clients-recent-since-called-pruned`).

**How it showed.** A quiet account's last change had been pruned. Python and CCXT then raised `NotKept` for a `since` of seconds ago, and the Rust client marked such trades and statements as cut short.

**Cause.** A walk back ended only on a change older than `since`.

**Fix.** At a pruned change, both clients look for a kept commit above it that is older than `since`. Its signed header proves that the change is older too. Each try goes an eighth of the way down, since a denial costs far more than an answer.
That covers trades, candles, orders, statements, CCXT's watches and the search for a transfer of format 2.

**Cost.** A `since` that really is pruned is refused after some tens of small reads, of which about five are denials. A `since` of 0 takes none.

**Left.** The Rust client's search for a forgotten action that left no answer still ends as unresolved at a pruned change.

**Test.** `test_a_recent_since_needs_no_older_change_of_the_account`, and `pruned_history_from_before_a_start_cuts_nothing_short` in `crates/client/tests/client.rs`.
