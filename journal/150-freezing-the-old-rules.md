# Freezing the old rules

## Problem

Entry 121 kept rules 1 alive inside the one ledger. By the end of format 2 that was 55 branches and 34 specially decoded fields, and format 3
changes most of the ledger. Each change would have needed a gate, and each gate a test under both rules.

## Options

| For old logs | Verdict |
|---|---|
| More gates | A change of layout cannot be gated, so the ledger could not be rebuilt. |
| A checkpoint before the upgrade | A firm that forgets loses its data. |
| A frozen copy, and one conversion (chosen) | 11,000 lines stand twice, but nobody has to read the copy. Four random logs under each of rules 1 and 2 pin its headers to those that the releases gave. |

`upgrade::Ledger` holds either ledger. It converts at the first commit under rules 3, so every member does so at the same place. Until its first commit
it cannot know whether a log is old, so a ledger that has applied nothing converts to a new live one. The converter's starting values thus never reach a new network.

| For the converter | Verdict |
|---|---|
| Build the live types field by field | The compiler would find a forgotten field, but every live field would have to be public. |
| Go through a self-describing format, by field name | The first plan: a new field would need only a default. Dropped on reading `Request` and `Open`, which decode by position, and the keys, which borrow their bytes. |
| Write a live checkpoint, with a tuple for each changed struct (chosen) | Live fields stay private, and a new last field is one line. Only a test finds a wrong layout, so twelve random runs convert each group at a busy moment and go on to an audit. |

We also thought of showing peers a converted view of an old ledger, so that no accessor is written twice. It would cost a whole conversion for each status call
during a replay, so the few accessors are forwarded by hand.

## Cancels that were admitted twice

Rules 2 remembered such a cancel twice, and an index with a secret seed recalled either answer. We expected to need the certified records in order to
replay. Reading every use of the recall showed that the state never depends on it. Only the place that a `Skipped`, `NothingToCancel` or fate reading cites does.

So replay cites the first answer, which is what linear probing finds unless a run wrapped round the table when it grew. The ledger also offers variants of the commit: for one action,
the records up to or from some place cite another of its answers. If a certificate does not fit the plain header, the certifier tries those, and chains the later headers anew.
It needs no stored history, and works as well for a member that catches up from the others.

Two actions that both changed their answers within one commit, alike on three members, are not covered. That member halts with the usual message.

The converter keeps one copy of an action that is under way several times. It is the latest copy of a cancel-all, which covers all that the others do.

Making the stored network for the test took one paused group and b46d470's own command line. In one of the two runs the group then stopped answering. The archive is from the other.
