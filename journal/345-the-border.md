# A border between the halves, so that claims need not wait

**Problem.** Between sites a third to a half of all claims waited for a cross, a match or an arriving gtc, and those waits chained to six crossings. [291](291-setting-aside.md) tried to forecast their outcome, and [346](346-no-choice-in-the-third-commit.md) shows why it cannot be left to the third commit.

**Choice.** An order counts from its answer, and in a busy market it is answered only once it is sure to cross nothing (M9). So claims meet no cross, and may pass what is unanswered (M7).

That narrows a rule. A gtc that took on arrival used to count from its receipt, by the groups' clocks, unless a ladder, a ring or a timer let a claim pass it. In the loads below those let 0.1 to 7% of claims pass.
Now it counts from its receipt only against a claim that would go far past it. What a trader can observe is as before: no order passes one that had its answer.

## Figures

From `load`, in made-up time, with 291's loads A, B and C. A cell has the share of takers that waited and their p99 in ms. Three trips take about 730, 730 and 490 ms at the p99.

| | A | B | C |
|---|---|---|---|
| Before | 35%, 1,407 | 57%, 2,034 | 32%, 1,004 |
| Shorter waits: exact ladders | 34%, 1,411 | 55%, 1,859 | 33%, 1,098 |
| That, and end each chain at once, which lets 6 to 16% pass | 30%, 1,272 | 51%, 1,535 | 30%, 854 |
| A border alone | 48%, 2,296 | 65%, 2,342 | 47%, 1,889 |
| Passing alone | 13%, 1,277 | 25%, 1,468 | 12%, 852 |
| Both. Orders that miss each other rest, and are matched | 13%, 1,281 | 31%, 1,577 | 14%, 879 |
| They stay unanswered until their match | 6%, 1,488 | 9%, 1,734 | 4%, 892 |
| The older rests, and the other claims again | 3%, 1,157 | 11%, 1,660 | 5%, 799 |
| The heavier rests, and foks queue less | 3%, 1,163 | 7%, 1,374 | 4%, 762 |
| And no price belongs to both halves at the start | 0.5%, 735 | 0.6%, 805 | 0.1%, 490 |
| **As built**, with a wait for a large gtc that is far better | 0.1%, 732 | 0.4%, 777 | 0.2%, 491 |
| Two other seeds, before | 1,463; 1,497 | 1,962; 1,791 | 1,679; 1,220 |
| The same, as built | 732; 732 | **1,075**; 735 | 490; 490 |

Real peers at three sites, on a quiet machine, as p50/p99 in ms. Each cell is one run, and two give both. The second column also has some later work on frames that the third lacks.

| | `e491091` | No border | Border |
|---|---|---|---|
| Taker | 714/1,159 | 350/568 | 344/471 |
| Taker at 40,000 a second | 921/1,647 | 516/1,155; 481/1,620 | 402/561; 404/581 |
| Quote at that rate | 383/1,186 | 265/765; 225/1,350 | 229/452; 213/469 |
| Cancel, with a new market's defaults | 720/1,073 | 368/672 | 348/490 |
| Taker, with one member of each group paused | 730/1,288 | 402/935 | 376/712 |

## What it costs

- Between sites 5 to 8% of quotes claim, where 3 to 8% did. In one room it is 1.3 to 1.8% in place of 0.5 to 0.7%, so a quote's p99 there is that of three commits: 61 to 72 ms in made-up time, from 43.
- On real peers a run took 5 to 16% more processor time than the second column, and the same at 40,000 a second. How much of that is the work on frames was not measured. `load` counts as many messages as before, since the ladders are gone.
- A gtc that asks is in a fill. If the other group fails just then, its funds are [in doubt](bugs/record-kb16-cut-off-keeps-locks.md) though it crosses nothing. A post-only order is spared that.

## What failed

| Guess | What happened |
|---|---|
| Exact waits could be made short. | The chains are real. At one price the two sides are used up in turn, and each turn costs a crossing. Even with no wait for crosses C's p99 was 841. |
| Orders that miss each other can wait for a match. | New ones joined faster than matches cleared them, and a quote's p99 passed 4 s. |
| The older of the two should rest. | Most lost to an order that had itself lost. With weight, a side's whole backlog wins at once. |
| Prices that neither half has used are free for both. | The one cross at the start of a run held up 2 to 4% of its takers. |
| Claims can wait for every large gtc. | 3 to 8% waited, since in a quiet market every gtc is large. |
| One question in a commit could serve all its quotes. | Not built. Only a claim keeps a sealed gtc ahead of the later claims of its side. |
| An order can simply rest after four misses. | The other group took it for a loser, and let later claims pass it. Its last claim now has the greatest weight. |
| A large gtc can always be waited for. | Its claim stood behind a cross whose match left offers to the waiter. That ring stood for over a second. |

## What is left

- A replacement does not ask, since claims must wait for it. So makers that cross by replacing still make lines wait.
- A lone order in a quiet market does not ask either, so that it keeps its one commit. Matches, rests and rings therefore stay, for that and for partitions.
- `tests/ledger/instant.rs` searches for an instant exchange that explains a race of 12 orders. It found [an old fault](bugs/fok-hides-an-offer.md).
  In 3,000 races, 20 had no such order because a match pairs several offers by price, and about 15 more needed a gtc to take at one moment and rest at another.
