# Sites at uneven distances, and seats in any order

## The problem

`replay` puts equal seats at one site, but real seats go by key. A broker sent to its own seat, so two orders in three crossed to another site and back.
And with round trips of 20, 80 and 160 ms, a group with a member at each site ran 80 ms rounds, so [words gained nothing](281-words.md).

## What changed

- A spread broker goes straight to each group's nearest member. Detours still use gateways, whose links are open.
- While rounds roll, a member that trails by an eighth of the round trip gives way to the spare, unless the spare is as far. So one rule serves a far member and a liar that is steadily late.
- The beat allows for the farthest member's distance, and every round of a split group takes inputs. That replaces [entry 283](283-inputs-in-every-round.md)'s patch.

A taker's p50/p99 in simulated ms, over four seeds. Both columns have [guesses](350-signing-with-the-vote-again.md). `figures_by_layout` in `crates/sim/src/drill/sites.rs` prints them.

| Layout, with 40 ms hops unless given | Before | After |
|---|---|---|
| Three sites, equal seats together | 310/420 | 315/419 |
| Three, each group one site further on | 366/497 | 299/415 |
| Five, each group at four of them | 444/573 | 399/560 |
| Three, with hops of 10, 40 and 80 ms | 242/627 | 236/489 |

With five sites most pairs of groups have a member with no neighbour, so each crossing takes a hop more. That is the layout's floor.

## What failed

At uneven distances the p99 first rose, to 841 and later to 972. Groups whose spare was at the far site went back and forth between two sets of members.

- A far member keeps up with rounds that do not wait for it, so its complaints lapsed. They now last while it is far.
- A mate that had missed a round got one and a half *typical* round trips for its ping. A far one was so found down four times a second.
- The cause of most of it is in [entry 353](353-the-rounds-after-a-fault-again.md): a slot holder that nobody waited for.

## The cost

A group that has dropped a far member keeps its spare awake, which doubles its frames for ordering. A liar could always get an honest member's slot taken, by delaying its own blocks to that one and complaining. It now needs 14 ms for that, where it needed 84.
