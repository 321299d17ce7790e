# A current ledger for the gate

## Problem

It takes two members to refuse a fetch, but one to serve it. A member that was cut off [served a key 15 s after its revocation](bugs/cut-off-member-serves-a-revoked-key.md), in 5 runs of 5.

## Options

Only the last was built. The others fell to reasoning.

| Option | Why not |
|---|---|
| Serve only while the member is "working" | In a quiet group it never notices the cut. That was the case that leaked every time. |
| The broker wants two members' consent | The thief can be the broker, and the first member has sent the records by then. |
| A lease: trust the ledger for a second after a certified read | It leaks for that second, and adds a timer to a promise that has none. |
| Ask two mates for their heights | It saves a commit, but needs a new message and its own proof across handovers and for the resting spare. |
| Order a read, and judge again once it is certified | Chosen. It needs no new message, and any revocation that was answered before the fetch came is earlier in the order. |

The read's id is secret, or somebody could have had it answered before. One read is under way at a time, for all that waited, so a flood of fetches causes at most one read for each commit.
Only a fetch that the old ledger would serve causes one.

## Cost

A fetch by a granted key, a lasting pass or an auditor, like an auditor's read, waits for one commit, or two if a read is under way. It gets "busy" while the group is stopped.
Public accounts, public records, signed requests and an owner's pass for one question wait for nothing. The added time was not measured on a quiet machine.
