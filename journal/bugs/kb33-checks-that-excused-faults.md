# Checks that excused or missed faults (KB33)

**Fixed.**

**Found by** a reading of the simulator's checks, and a second reading of the model check.

**How it showed.** A fault anywhere turned a check off everywhere, one liar passed at any score, and a planted bug was not found.

**Cause and fix.**

| It was | Now |
|---|---|
| No limit of 10 s once any group's clocks were wrong | Locks are timed by the true clock, in every group. Only an action that the wrong clock may doom can wait longer. |
| Aborts were allowed anywhere once any group was disturbed, and so was a transfer that is refused as in doubt | Only if that action's own groups may not reach each other |
| Two parted groups counted as cut off from all, and with no panel in reach no lock was timed | Only a group that reaches neither its partners nor a panel may keep its locks. |
| Own offers could be left out of any answer after any disturbance, or if a crossing order ever rested | Only if the home gave up that fill in a partition, which is a known issue, or the other order had rested first |
| Answers, retries and later reads went unchecked beside an over-faulted group | They are checked for all that does not touch it. |
| A former liar need never catch up | It must. |
| `--fairness` passed `tip-off` with no delay at any score | Every liar that wins fails it. That race is `known_issue_with_no_delay_a_member_cannot_cancel_on_seeing_an_order_open`, which is expected to fail. It now uses a third group's sweep, since its first race is no longer won in 800 seeds. |
| Nothing checked the early refusal of a race's losers | `check/losers.rs`, latecomers to each race, and the planted bug `C9-presume-a-late-winner`, which that check finds |
| `K2-send-an-unacknowledged-block` was not found in some thousands of seeds | It is found at seed 0. The block must be unheard, its round signed again, and a third member must still need that round. Half of the `copies` faults now arrange that. |
| No appeal lasted through two handovers | A third of the successions hold appeals back. |
| The model check had no bound on waits with retired signers and any over-faulted group | Only an over-faulted participant is excused, which is a known issue. That a sound one must be heard is an expected failure. |

Fresh seeds then found [a peer that stayed not ready](quiet-peer-not-ready.md) and [a group that stopped for good](restart-withholds-parts-of-a-repeated-seal.md).
All 48 planted bugs ran as a set, and [were found](../../docs/simulator.md#planted-bugs). So were the 20 of `crates/commit/plant-bugs.sh`.

**Cost.** A race under faults has 16 more takes.

**Tried, and left.**

- Muting a member before its crash was not enough to find K2 in 600 seeds. The group decides the round without it, and nobody asks for that block again.
- Timing every answer at the client gave a false alarm in seed 62000270: a repeat needs the maker group's records, and that group was cut off. Such an answer is timed at its commit.
- A group counts as disturbed for its whole seed, and not only while the fault lasts.
- The outside checker excuses a crossed book only while one of its own two groups is cut off or parted, but still judges "out of reach" only when the whole network is calm. It has not run on this version with power cuts, packet loss or overload.
- The model check has one fill, so it cannot cover the early refusal.
