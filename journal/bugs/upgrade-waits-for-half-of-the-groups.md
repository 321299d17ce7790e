# Groups that have upgraded serve no client until over half have

**It is open, and has no test.** An independent tester saw it once on real peers.

**How it shows.** Half of the groups switch to format 5, and the rest are late. A broker of an upgraded group answers 503 `members unconfirmed`. Cancels still run, and a command line with a fresh roster still works.
The ledgers hold up nobody, but for users the late groups do.

**Cause.** A client's [lease](../251-a-lease-on-the-roster.md) needs answers from over half of all groups, and a group that is late speaks another wire.
