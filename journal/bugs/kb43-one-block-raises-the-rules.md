# KB43: one block's word raised a group's rules

**Partly fixed.**

**Who found it.** A design review of dd38be1, by reading. No network is known to hold such a block.

**How it would show.** A liar states rules 4 in a block while the group runs dd38be1, which clamps that to 3 and goes on. The next
program replays the log, switches to rules 4 at that block, gets other headers than the certified ones, and halts. So would all four members.

**Cause.** `Position::advance` took the highest statement of any ordered block, and clamped it to the build's own newest. The clamp made a
replay depend on the build.

**Fix.** Rules above 3 need two authors in one commit (`taken_up`). One of two is honest, so it ran a program that knows those rules, and
that program links only with its like: a peer now demands wire 4 of peers, whichever dials, and still serves clients of wire 3. Rules 2 and 3 keep the
old way, since logs exist in which one block raised them.

Three other things had to hold before any fix could go under rules 4:

- A checkpoint's first chunk named the build's newest rules, and only that number opened. It now names the state's own, so a replay under rules 3 gives the same bytes.
- `logs_under_rules_3_give_the_headers_and_checkpoints_that_dd38be1_gave` holds a digest of 14 random runs of the ledger, taken before any change.
- Two networks of dd38be1 are stored. One trades on and is audited. The other is the logs of 8 groups under liars, kills, a wipe, a pause and a cut, which `released_logs.rs` replays.

**Cost.** None in speed. A client library of format 4 does not dial a peer of format 3, and says that the peer must be upgraded.

**Test.** `v1_newer_rules_take_the_word_of_two_authors`, and `the_last_release_is_served_as_a_client_and_refused_as_a_peer_whichever_dials`.

**What is left.** A liar that stated 3 or more in a log of format 2 still raises its replay to 3 too early. Such a block looks just like an honest
one of dd38be1, which did raise the rules. That member halts, and says so. `known_issue_a_liars_block_in_a_log_of_format_2_raises_the_rules_of_its_replay` is expected to fail.
That test is in `e491091`, since only `harbourline-format-4`, which is built from that commit, still replays such logs. `scripts/check-previous` runs it.

The blocks that vote for such a block would mostly tell the two apart, since sound ones state their own rules. But not in the last rounds before an upgrade, which either program may have executed,
so a log that dd38be1 certified could then replay otherwise. That would put real logs at risk for one that nobody is known to hold.

Demanding two authors for rules 3 as well was built, and dropped. The stored logs of dd38be1's faulty run still replay under it. But it gives rules 2 for any commit in which one block states 3 and the others 2,
where dd38be1 took up 3 and certified that. An upgrade from format 2 makes such a commit whenever two members had signed a round before they were stopped, and a third signs it afterwards. It is the same input as the liar's, so no rule of the blocks alone can serve both.

**Tried.** Storing each member's history beside its log made the archive 4.3 MB. The log's own certificates already prove the headers, so it holds logs only.
