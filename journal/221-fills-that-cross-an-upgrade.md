# Fills that cross an upgrade

This now holds only for fills of formats 4 and 5. [Later ones go on with their panel](901-a-panel-that-outlasts-formats.md).

No group may hold up another, so a group must be able to switch with a fill undecided. Its partner may be cut off, or upgrade a day later.

| Option | Why not |
|---|---|
| Drain until every fill has ended | One absent group stops all its partners' upgrades. |
| Abort what is left | The partner may have committed. |
| Import the fill into the new engine, panel and all | Ballots, witnesses and pledges would become rows, and each format would have to verify the last one's headers and keep its agreement. |
| **End it by the parties' last words (V4)** | Chosen. It needs no panel, no witness and no timer, and is about 300 lines. |

It rests on the streams. All that a group said under the old format arrives before its notice, and a group that has upgraded hears no panel. So once every party's notice is in, nothing more can be decided the old way.

The price is that such a fill waits for all its participants. The drain keeps that to fills whose partner or panel was out of reach for 8 s.
[Entry 500](500-one-wire-for-two-formats.md) has since let most of them end before all have upgraded.

## The model

The checks named `upgrade` in `crates/commit` run the real engine, and let each group upgrade at any step.

| Case | States |
|---|---|
| Two groups | 7,879 |
| Two groups, with a guarded home | 3,548 |
| Two groups and three judges | 742,130 |
| Three groups | 2.7 million |
| Three groups, with a lying home | 4.4 million |
| The four `large_upgrade` checks, which run only when asked for | 3.4 to 86 million |

It found a fault in the first design. A group said its Ready again, as an ordinary step, to all parties of a star. One that had not yet upgraded counted it, ended the agreement, and told nobody, since in a star only the home tells.
The others then aborted. Readys now travel inside the notice, which the old format does not act on.

`crates/commit/plant-bugs.sh V4` breaks three of the rules, and shows the checks that notice.

The ledger's random runs also upgrade each group at a random step, and the tests on real peers cut a group off with fills in doubt.
