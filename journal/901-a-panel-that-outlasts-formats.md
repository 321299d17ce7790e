# A panel that outlasts formats

## The problem

Rows held no cases, so an upgraded group had forgotten what it had accepted as a judge, and could answer no mark of the old format. Four faults followed, and 6 to 7 would have repeated them all.

- Upgraded groups did not trade until a quorum had followed.
- The last groups of the old format traded with no panel.
- A fill that crossed waited for its partner, however many groups it reached.
- Rows held no keys for seals either, so an old broker sealed to keys that nobody opened.

## Options

| Option | Verdict |
|---|---|
| A member withholds its staged time until a quorum of groups has staged it | Groups could hold each other up, and the last ones would still have no panel. |
| An upgraded judge abstains on fills that it may have heard of | It cannot tell those of format 6 apart: a mark to abort has no date, and that release tells nobody its fills' numbers. |
| Rebuild the cases from the judge's history | Members keep different parts of it, and an import must be the same in all. |
| Export cases, and still end crossing fills by their parties' last words | Such a fill keeps having no panel. |
| **Export the open fills and the cases as they are** | Chosen. An upgrade is then nothing to the fill protocol, and needs no rule of its own. |

[Entry 221](221-fills-that-cross-an-upgrade.md) rejected that, when each format had its own wire and agreement. Neither has changed since format 5.
The price is that the encodings of `Fill`, `Docket` and what they hold now last. `format-6-fills.rows` pins them, with 20 rows of different shapes. A format that changes the agreement must keep the old one for these fills.

Markets between formats stay down. That lets a format change how orders are matched.

## Release 0.6.0 cannot write those rows

| Option | Verdict |
|---|---|
| Take its short export too | One party would hold a live fill and appeal it, while the other took the first's notice to mean that no certificate can come. Making that safe needs a notice for each fill and judges that abstain, and still leaves no panel. |
| Have operators restart every peer on a patched program first | One more round of restarts. Two patched members and two plain ones would sign different rows, and stop. |
| **Let it export, ignore that, and have the patched program export again** | Chosen. The release leaves its log whole when it hands over, and the ledger has ended, so a replay gives the same state in every member. |

The patched program adds an empty file, `whole`, and format 7 takes a disk of format 6 only with that. It first went by the file `format-6`, which a restored disk may lack. It goes by the label now. That file alone [did not stop a liar](bugs/short-export-is-taken.md), so the second export also has a signed mark.
A member on the release that has ended is told to hand over at once, since mates that have gone on would never sign its short export.

That costs a second replay and export. One run of `scripts/time-upgrade` from release 0.6.0, with 100,000 offers in 4 groups, stopped trading for 4.7 s, and the first export was signed by 2.5 s. It had a `dev` build of format 7 and four busy cores, and was not run at full size.

It also needs `harbourline-format-6` beside the staged copy, and the release's `member upgrade` copies one file.
A group that found that out at the switch would be down, cancels and all. So `--version` ends in a form that the release cannot read, and it refuses to stage. Its message, "not a Harbourline program", misleads, and the changelog says so.
Finding the second program on the `PATH` was weighed, but a service's differs from its operator's.

Fills of formats 4 and 5 still end by the old way (V7). A fill is of one kind in all its parties, since those formats trade with no other. Rows name the groups whose marks count, so that a judge which came from format 5 answers none from before.

## Seals

The keys are exported, and members sign them again under the new rules, since that is how a client learns a group's format. A member also keeps the old signatures, for a broker of format 6 that restarts. At first it gave them only when asked, and lacked them if it had its own locks from a mate. The test then failed once in three runs, and now kills that broker's usual way on purpose.
Signing under the old rules for good would have served such a broker after a handover too. But a liar could then show any client that a group had yet to upgrade.

## The model

A new move exports a group's rows, imports them and hails. Judges make it too. Unlike the checks for format 5, these demand that a participant ends its fill with the panel alone, and that the participants end it with no panel.

| Who may upgrade | States |
|---|---|
| Two parted groups and their judge | 17,474 |
| Two groups | 150,922 |
| Their judge | 305,989 |
| Two judges of four parted groups | 104,040 |
| The sound judge, beside a lying one | 163,759 |
| A home and its judge, with a lying maker | 183,592 |
| The home, or a maker, among three | 384,537 and 384,575 |
| Two groups and their judge (runs only when asked for) | 2.6 million |

With the cases left out of the import, five of the eight find a split leg.

## What stayed

The drain's calls, by which a group with open fills keeps its judges from ending. Safety no longer needs them. Without them, a whole panel could be restarting just when an appeal needs it, which would take a fill close to its 10 s.

## Scripts

The independent tests' scripts that went from format 5 to 6 were copied, with release 0.6.0 as the old program and the numbers raised: `known5-k22-upgraded-groups-serve-nobody`, `known5-k101-fill-keeps-locks-until-partner-upgrades`, `ops5-damaged-label-bars-the-upgrade`, `ops5-latecomer-cannot-find-moved-mates`, `ops5-status-cannot-show-the-staging`, `ops5-withdraw-starts-the-upgrade`, `outside5-new-config-bars-the-upgrade` and `outside5-stop-is-lost-at-the-switch`.
