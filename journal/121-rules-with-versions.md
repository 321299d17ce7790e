# Rules with versions

## Problem

A member replays its log at each start, and must arrive at the headers that its group certified. So no ledger rule can simply
change. The first release had one ad hoc mark in the log for its one change (entry 64). This version changes dozens of rules,
some of them in ordering, where a mark among the inputs comes too late.

## Options

These were reasoned, and only the chosen ones built.

| For old logs | Verdict |
|---|---|
| Keep a frozen copy of the old ledger | New code stays free of conditions, but 8,000 lines stand twice, and its state must still be converted. |
| Require a checkpoint before the upgrade | A firm that forgets loses its data. |
| One ledger that asks `rules.has(Rule::X)` (chosen) | Each difference has a name and one line in `types::version`. A test pins the headers that the release gives for four random logs. |

Members state their newest rules in their blocks. A block's head is signed, so old ones must encode to the same bytes. The encoding
has no field names or lengths, but a boolean is a byte of which seven bits had to be zero. The statement goes there, and so
do the rules in force in a checkpoint's manifest.

One ordered statement starts rules 2. That is safe only this once: a released peer can neither decode such a block nor connect, so
a quorum that has built on it has upgraded. Later versions need a tally.

For checkpoints we weighed a second set of structs for version 1 against one attribute on each added field. Serde gives a derived
field no context, so the attribute reads the version from a thread-local. That is less pure, and about 400 lines shorter by our estimate.
