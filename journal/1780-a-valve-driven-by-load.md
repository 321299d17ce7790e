# A valve that is driven by load

**It is not in the program.** It carried the peak on forty machines, but did worse than 0.7.0 in a surge there, and its last form fails eight tests. The code is [a patch](trials/valve-by-load.patch).

## The problem

[The first valve](1251-a-valve.md) took late commits for load. On forty machines it refused 8% of the peak while the hub's members idled for a third of the time. Brokers heard only "less", guessed how much from their answers' waits, and kept windows narrow by a timer.

## The design

- **The sign is the member's own work.** The driver says how long each turn took by the clock, so waits for a core count. The ledger's thread is timed too. A spell begins only once the busier of the two has had almost no rest over two blocks or more, as CoDel asks for a whole interval. Its figure is the work for each block, with its rise.
- **Two more signs** cover what a member cannot feel: inputs that its blocks leave behind and that are not draining, and late rounds in a row with large blocks.
- **Brokers get the figure,** in `Queued`, and move the window by it, as Swift does with the far host's delay. It goes below zero as the load goes. An answer with no word before it frees the window.
- **Partners' orders share the hub's window.** Each broker keeps a majority vote on each group's partner.
- **Clients ask before they sign from the first word,** and not only once a line has formed.
- **Lanes.** At the member, bars wait with quotes, and reads have a lane that goes with seals. At the broker, bars have a window apart from cancels.

No published scheme fitted whole. Breakwater's server hands out credits, and here any one member may lie. DAGOR's callers learn a level from replies, and a broker sends a quiet group under one order a second. Neither was built.

The patch removes the calm commit and its relearning, the rates and credits by kind, the use of round trips, the smaller blocks after a late commit, and the window's aims, relenting and timer. **It does not have fewer constants than before,** and they were chosen from the runs below. No setting went.

## Figures

The simulator's scenes are [1530's](1530-slow-is-not-out-of-reach.md), each one run. *Early* is the form with 71% and no interval, and *late* the one after the runs on forty machines. Neither has the sign of large blocks, or the later changes to certificates.

| Scene | Figure | The old valve | Early | Late |
|---|---|---|---|---|
| Three times the load | Cancels' p99, ms | 2,724 | 1,487 | 1,692 |
| | Takers' p99, ms | 4,447 | 2,235 | 2,283 |
| | Takers filled | 5,959 | 5,072 | 5,474 |
| The same on fresh seeds, from 1,700, 2,000 and 2,300 a second | Cancels' p99, ms | | | 1,261; 1,719; 3,039 |
| Five times | Cancels' p99, ms | 5,599 | | 2,772 |
| | The last taker turned away, after the surge | 4.4 s | | None |
| The hub at a quarter of its speed | Books down | 5 | None in six seeds | 2 |
| 2,500 a second, which is carried | Quotes not sent | 0 | 0 | 22 |
| 2,800, which is just carried | Quotes not sent | 0 | 961 | 436 |

The early form passed 31 of the 33 tests of overload and failover that we ran, with the two expected failures about narrow windows and the slow hub among them. It refused 79 actions at the 700 a second that a room carries, and still failed the step in distances. **What made it lenient enough for real machines took away its margin in surges.** Two tests of the hub and three of a slow room then failed, with the stall's test, a new one of drawn overloads, and a unit test in which one round of 600 ms starts a spell. Those runs had the changes to certificates too, and we did not separate the two.

On forty machines, one run each, with takers that failed:

| Load | 0.7.0 | This |
|---|---|---|
| The peak | None | None, on a form between early and late |
| Three times the load: during, recovering, after | 51%; 22%; 2%. A lock of 4.7 s | 64%; 56%; 18%. 8.3 s |
| The same on other hosts, twice | | 73%; 83%; 69%. **12.8 s.** And 77%; 89%; 86%. **25 s,** with thousands unanswered after 20 s |
| With smaller blocks after a late round | | 58%; 63%; 39%. 6.8 s |
| With `block_bytes` at 48 KiB, twice | On those hosts 62%; 68%; 15%. 5.4 s | 45%; 13%; 12%. 4.8 s. And 47%; 8%. 3.2 s |
| A hub member pauses: during, after | 3.5%; 0. And 35%; 7% | 18%; 9% |

The suspect is the blocks of 512 KiB after a late round, which make bursts that lose packets. The last row of the surges bears that out. The simulator has no such loss, and it was wrong to drop that bound on its word and one run's.

## What failed, in order

| Trial | Result |
|---|---|
| A budget for blocks by the work per round, with word only of what it left behind | Far worse: cancels' p99 was 6 s at three times the load, and up to 14 s in a room. **We had guessed that the queue would form in the member's lanes.** It forms in its sockets, as turns grow, and streams fill the budget. |
| Word by the work per block | Calm loads were under 50 ms and overloads over 90, so it told them apart. But with its own orders shut out, the hub's rounds still took 400 to 600 ms. Quiet homes went on letting in three times their load. |
| The hub tells its partners' members, who tell their brokers | No gain: 2,589 ms for cancels against 2,635. Two orders for each broker and group, at a quiet group's short round trip, is more than the whole surge. Hence one shared window. |
| Windows of 2 s that double in each round trip | The first shock was most of the harm. Cancels took 2.7 s between sites and 3.6 to 5.6 s in a room, against 1.7 to 2.0 and 1.5 to 1.9 with slower growth. |
| Quotes give way at 70 ms | Good in surges, and it refused 1,634 quotes at a load that the old valve carried whole. |
| Windows narrow by steps alone | Cancels took 2.0 to 3.6 s, against 1.3 to 2.0 if a window falls at once to the rate that was answered. |
| That fall at every first word | A step from 100 to 680 actions a second, which is carried, left waits of 1 s. It now depends on the figure. |
| Streams count against the budget | No better in surges, and with no word to brokers it made a collapse likelier. |
| **On forty machines:** a loop is loaded from 71% busy | It refused 1 to 13% of a peak that 0.7.0 carried. A real hub is 75 to 90% busy there. Hence 86%, and the interval. |
| **On forty machines:** blocks stay at 128 KiB after a late commit | With two slow hosts, 22,000 inputs waited 7 s for two blocks a second, at a member that idled for 40% of the time. That rule is gone. |
| **On forty machines:** only a member's own threads count | With 480 sweeps a second and two slowish members, the quick ones idled while blocks grew to 2 MB and rounds to 1 s. 34% of takers failed, against 6% with the old valve on other hosts. Hence the sign of large, late blocks. |

## Close to capacity

`drill::strain` gives the hub the least speed that carries its load. It then spends 330 to 340 of its 340 kB a second with no fault, and a spare that wakes adds to that. The five faults cost 512, 501, 436, 187 and 7 fills before, and 342, 431, 428, 84 and 6 with a late form of this valve. Runs at 345 kB a second differ by as much.

With no valve, the hub's work for a block reached 3 s. In some such runs it was still 10 s a block 50 s after the load had ended, all of it other groups' messages. So we believe that nothing that only admits can pass those tests. The fault has to cost less.

## What to take from it

- **Start with smaller blocks.** With `block_bytes` at 48 KiB this valve had the best two surges of all. At 128 KiB it collapsed in four of four.
- **How busy a member is does not mark its capacity.** Work per block rises smoothly as batches grow, and real hubs carry their peak at figures at which the simulated one must already act. A member can also be idle in a group that is drowning.
- **The shared window is the clear gain,** and does not depend on the sign. Alone, it took the longest lock beside a hub at a quarter of its speed from 5.2 to 5.7 s down to 3.7 to 4.3, and fills that were let in and failed from about 470 to 54. Try it on the old valve, with the lanes for bars and reads, and with asking before signing from the first word.
- `a_hitch_or_a_slow_spell_makes_no_order_of_the_usual_load_wait_for_room` passes as it first was, if a backlog that drains is no sign. Its model of a member was changed to say so.

## What it left

- A surge's first half second gets in whole. At four times the hub's load and more, cancels take over 2 s.
- After a stall of 5 s the simulated hub, which has a quarter of its time to spare, turns takers away for over 4 s, as before.
- A sweep counts only against its home and that home's main partner. The ledger refuses sweeps toward a group that is behind ([1530](1530-slow-is-not-out-of-reach.md)), but after signing.
- The simulator still charges nothing for sending, and lets a turn's messages leave before its work is paid for.
