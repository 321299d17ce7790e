# A status that tries the network

`status` showed 4/4 and exited 0 through a partition, four slow disks and three wrong clocks. It only added up what each peer thought of itself, and a quiet group sends
nothing, syncs nothing and reads no other clock. It could not have known.

| Option | Verdict |
|---|---|
| Heartbeats between groups, and a sync now and then | Every idle network pays for a question that is seldom asked, and `peer` gains more timers. |
| Report the failure detector's verdicts | It watches only links that were asked for something. |
| Have the command cause the work (chosen) | A read is ordered like any input, so it tries the links, the disks and the signatures. It needs no key. |

Each working member fetches a read from its own group and from each that it has a market with, and is asked for its status afterwards. A pair counts as cut only if
no member got through while both groups answer their own. The command compares the clocks itself, allowing for half the round trip.

One member's trouble is a line under the table. Two members' is a failure, as the group cannot leave both out. So one liar cannot make the command fail, though it can
claim that a read got through.

The disk's figure is the median of its last three syncs. In a window of seconds, thousands of quick syncs would outvote the few slow ones
that follow. The moving mean that K6 uses is capped at 240 ms, and would read 87 ms after the two syncs of one read.

## Bare mount points

An unmounted archive is an empty directory. A marker file that the operator makes would tell the two apart, but every new archive would need that step. The peer instead
makes its part only on a file system that is neither the root's nor the data directory's, and never a second time. Looking for other cases found a worse one: an archive that went away
under a running peer was taken for lost history, all of which it would then have fetched into the small disk that the archive was there to spare.
