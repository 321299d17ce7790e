# A group is back in reach at its first answer

## The problem

After a healing, takers were refused until the whole backlog had been acknowledged. That took the next probe, within 500 ms, and then two round trips between groups.

## The change

If one batch holds all that a group lacks when it first answers, those messages count as newly sent. A larger backlog still keeps it out of reach, since new fills would wait behind that and miss their deadline.

When the last taker that got no fill was sent, in seconds after a cut of 12 s had healed. These are the simulator's drills, with six groups and commits of 4.5 rounds.
Each range is over six runs: one group cut off, two parted, and an even split, at two phases.

| One way between peers | Before | After |
|---|---|---|
| 3 ms | 0.1 to 0.8 | 0.0 to 0.8 |
| 40 ms | 1.0 to 1.8 | 1.0 to 1.5 |
| 150 ms | 3.9 to 4.1 | 2.5 to 2.8 |

What is left is the probe's wait and one round trip. Orders that were sent during the cut had their answers up to 3.7 s after the healing at 40 ms, against 2.4 before. That was one run of the six, and was not traced.

On 36 real peers 40 ms apart, at a light load on a shared machine, the last refusal came in the second second after the healing, and no lock lasted over 3.9 s.

## Not built

- **Probing as soon as the other group is heard.** It would save about 125 ms.
- **A budget for stream messages in a commit.** Claims that were held back would have to hold every cancel too, or one could pass them. [The commit that it would split](bugs/stress-kb21-mass-expiry.md) takes a third of a second.
