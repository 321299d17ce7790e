# A race's losers need not wait

## The problem

A loser [queues](35-queue-or-retry.md) until the maker's group hears that the winner has settled. That is five commits, against a taker's three. Its messages
were never the cost: all racers share one pair of groups, and 30 races added no extracts to the peak's 34,000.

## Options

Only the last was built.

- **Wait at home, as sweeps do.** The home does not know the offer's size until the first answer. With size for a hundred, 99 winners would take five commits.
- **The maker refuses at once, and the home retries if the winner fails.** That gives up the certified order of the queue.
- **The home answers early** (C9). It knows the winner's outcome two commits before the maker's group could tell it. The maker's group says once that the whole offer is
  granted to this home's fills, from some number on. If none of those was late, the home ends every take of that offer, as the refusal would.

A first sketch had the home subtract each winner's lots from a size. A tenth of the racers are book orders, which would then have needed a note on every ordinary fill.

## Why it is safe

A wrong guess here would split a fill: the maker would grant to a fill that the home had forgotten. So the conditions are narrow. Every holder is a fill of these two groups
for which the maker has pledged. Its grant is earlier in the same stream. The home has passed the deadline of none of its fills from the first holder on, so it was Ready for each. Then each has its
certificate, and none of the offer can come back. Lateness is tracked only from the commit in which the rules change, and all earlier fills count as late; otherwise a member that
started from an old checkpoint would disagree with one that replayed. The model check has one fill, so it does not cover this. A ledger test stops the winner just before and just after its grant arrives.

A guarded take is left alone, since members may have countersigned another reason. So between distant sites only late racers gain.

## Figures

Made-up time, as for [sweeps](130-sweeps-as-a-star.md#figures), with `races=one+hundred,race-rate=6`. A taker waits 73 / 109 ms.

| Size suits | First rules, p50 / p99 | Now |
|---|---|---|
| 1 | 84 / 151 | 41 / 101 |
| 100 | 92 / 147 | 60 / 96 |

The races' messages fell only from 21,300 to 17,100, since most racers have claimed before the first answer is back. Races that begin as a member fails
were not timed again; their wait is that of [a failover](65-racers-when-a-member-fails.md).
