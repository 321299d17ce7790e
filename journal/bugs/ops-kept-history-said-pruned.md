# ops-kept-history-said-pruned: history that one member keeps was called no longer kept

**Who found it.** An independent test of the operator's tools.

**How it showed.** After two key changes, with one member keeping all history, `audit --from`, `trades`, `statement` and `prove` said that it was no
longer kept.

**Cause.** History that only retired keys signed needs two present members to vouch for its header. Only the keeper could, and both client libraries gave "no
voucher" as "no such history".

**Fix.** A member that lacks the height asks the others for headers, and follows them down from one of its own (`history/repair/ancestry.rs`). Each names the one
before, so it trusts nobody, and then vouches as if it held the commit. Clients and the ledger need no change for that, and saved files get their vouchers.
When the group still cannot vouch, the Rust and Python clients deny nothing: the call runs out of time. HTTP and the FIX gateway use the Rust client.

**Cost.** Two new messages between members. The first question after a start waits until the keeper has read all that lies between, at up to 20 MB a second
for each asker, and calls time out meanwhile. Each member holds a digest in memory for every 256 such commits. History below a hole that no member can fill cannot be
proved, so calls that reach it fail while only one member has it.

**Tried, and left.** The keeper's word alone is not enough, since it and two retired keys can sign anything. Sending the chain to clients would put the walk in each
of them, and in every saved file. Digests kept at pruning would not help newcomers, or history that is pruned already.

**Test.** `members_vouch_for_history_that_one_of_them_alone_keeps`, `nobody_vouches_for_a_header_that_the_one_keeper_has_made_up` and
`history_that_nobody_can_vouch_for_is_neither_taken_nor_denied`. They replace an expected failure which asked the ledger not to answer "none" to one member's word.
That answer stays, and now means "cannot tell".
