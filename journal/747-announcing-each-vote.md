# Announcing each vote

**Problem.** A member on a snapshot [signs a round twice](bugs/kb6-snapshot-signs-twice.md) if only a silent member heard its vote. Alone that gets it convicted. Beside a liar it can split a commit.

## What we built

With a vote on disk, a member tells the others its round, under a tag that only it can make. It sends the vote once two have noted that. A recovery response repeats the highest such round, so any two responses show a lost vote. The patch is `trials/intents.patch`.

| Seat 1 is restored, seat 2 alone has its vote and is silent, and seat 0, which noted it, | Signs twice |
|---|---|
| Is sound | No. The group waits for seat 2. |
| Has restarted | Yes. A sync of each note would mend that, and was not built. |
| Denies the note | **Yes** |

| In simulated time | Before | With it |
|---|---|---|
| Median wait, 1 ms links, waves of 10 ms | 10.2 ms | 12.9 ms |
| The same with no gap between waves | 6.1 ms | 12.4 ms |
| Longest wait, 40 ms links | Under 165 ms | 403 ms |
| Messages for one input | 36 | 60 |

The simulator's 17 tests of seeds passed. Of the replica's, 17 failed besides the expected failure that now passed. About half script or count messages. But the limits of fault tests broke too, such as `no_single_fault_costs_more_than_a_few_short_waits` and `a_backlog_of_sealed_commits_drains_while_the_liar_and_the_load_go_on`. Two seeds of random faults between sites still ran rounds when they should have been quiet, which we did not trace.

We did not keep it. It leaves the wrong answer, and would have needed those limits raised.

## Why no protocol helps beside a liar

Take members M, A, B and C. A group must go on with any three, and after a restart on a whole disk.

1. B is cut off. M, A and C certify a commit. C is then cut off, M is put back to a snapshot from before that commit, and A lies by acting as it stood then.
2. C dies before that commit, and M restarts on its own disk. All are honest.

M and B have the same disks, and hear the same, in both. In the second they must go on with A, and so in the first they certify another commit at that height. The only ways out are state that a snapshot does not take back, or to stop after every restart until all four are there.
