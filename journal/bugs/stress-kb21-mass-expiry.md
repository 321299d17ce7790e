# Millions of offers that expired together aborted takers

**Partly fixed.**

**Found by** reading the code (KB21), and shown by an independent test under load (`stress-kb21-mass-expiry`).

**How it showed.** Three million offers expired in front of a taker, between sites 150 ms apart. 27 of 230 takers got `fill_aborted`.

**Cause.** A commit withdrew 65,536 dead offers, so the claims behind them waited for 46 commits, and their deadline is 2 s.

**Fix.** `Rule::UrgentWithdrawals`. While a claim waits, a commit withdraws up to 2 million.

**Cost.** Such a commit takes longer, for everyone. A group that is full, at 12 million, needs six of them. A claim that waits for room has 3.5 s (C10). In the ledger's test with 11.9 million offers and commits of 600 ms, a taker filled after 2.3 s: `so_is_one_behind_a_full_group_of_them`, which runs only when asked for. Real peers were not run at that size.

**Test.** `market` `crowds::a_claim_behind_a_mass_of_expired_offers_is_served_in_time_though_commits_are_slow`.

**The margin is thin.** The script wants about ten quiet cores. On four shared ones, an optimised `85f8891e` aborted 2 of 230 takers in one run of five, as a debug build had once.
Its longest waits were 1,339 to 3,072 ms, and its longest commits 195 to 545 ms in the two runs that timed them. `e491091` passed two runs of two, with 1,548 and 1,864 ms, and commits of 150 to 441.

**It came back** with guessed commits (R5): 5 of 230 takers failed on a quiet machine, and 20 on a busy one. Members copied their indexes of offers every 2 s, and a wrong guess could run the large commit twice.
[Entry 462](../462-forks-of-a-large-book.md) has the fix and every run. Its tests are in `market`'s `forks`.

**Still open.** Messages from other groups have no budget, so a partition's backlog can arrive in one commit. Holding some back would let a deadline pass before the grant that it waits for, and a group must apply all that it acknowledges (R2).
`crowds::known_issue_one_commit_applies_all_the_messages_that_it_is_given` is expected to fail. It shows 10,240 claims in one commit, and no stall.

Such a commit is bounded. A stream says at most 8,192 messages again at a time, a block takes no further extract once it has twice `block_bytes`, and a home has at most 16,384 fills open with a group.
Granting all 16,384 in one commit took 0.35 s, and 10,240 took 0.2 to 0.3 s, in the ledger's test with a debug build on a busy machine. Smaller batches would work against
[the release of escrow after a split](core-healed-split-holds-escrow-on-few-cores.md), which was slower with them.

**Tried.** A budget of 8,192 records a commit, past which further extracts were left unacknowledged, to be said again. The expected failure then passed. But what is left out waits for its sender's next repeat, 500 ms or more, and it may be another group's grant
or Ready with a deadline. One large extract still had to be applied whole. That trades a commit of 0.35 s, in which no fill is known to have been lost, for a longer wait, so it was dropped.

A queue for extracts inside the ledger [failed in two other ways](../521-a-queue-for-streams.md).
