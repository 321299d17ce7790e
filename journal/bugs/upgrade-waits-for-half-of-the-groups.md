# Groups that have upgraded serve no client until over half have

**It is open.** An independent tester saw it once on real peers.

**How it shows.** Half of the groups switch to format 5, and the rest are late. A broker of an upgraded group answers 503 `members unconfirmed`. Cancels still run, and a command line with a fresh roster still works.
The ledgers hold up nobody, but for users the late groups do.

**Cause.** A client's [lease](../251-a-lease-on-the-roster.md) needs answers from over half of all groups, and a group that is late speaks another wire.

**Test.** `client` `known_issue_a_client_reads_nothing_until_over_half_of_the_groups_have_upgraded` is expected to fail. It stands in for the late groups by leaving them out of reach.

**Why it stays.** These were weighed, and none was built. Groups that stage the same time do not meet it for long.

| Way | Why not |
|---|---|
| A first lease that is not asked for, as a ledger has | An upgraded half may have missed two handovers. Retired keys could then give a client wrong answers, and no answer is better. |
| Brokers ask the late groups on the old wire | The new program would need the old wire's links, reads and certificates. |
| The old program keeps a lease, and hands it on | It would last 13 minutes at most, and help only HTTP callers. Format 4 also has no gap between handovers, so it would prove nothing. |
