# Checking the one book from outside

## The problem

The outside checker judged priority from each offer's claims, with a model of two half books. Each of that model's waits was an excuse in the checker: a match could pass a later offer, any claim could take one that gave way, and an edit could be `contended` after 750 ms. None of it applies to one book. The new rules were written from [the design](940-one-book-with-one-keeper.md), [its exact rules](946-the-books-exact-rules.md) and the promises. Of the ledger's code only the wire types were read, and one function after a run had failed.

## The options

| Option | Verdict |
|---|---|
| Only what traders see: an offer is on offer from its answer until an end is sent | Kept for runs beside a replay (`priority.rs`). It cannot judge two orders that overlap in time, which is every race. |
| Search for an instant exchange that explains the run, as [the judge](969-judging-the-one-book.md) does | Not built. That suits 14 calls, and a run has thousands, with faults. |
| Replay each book and predict its picks | Not built. The audit does that, and a second copy would break at each change of who waits. |
| **Follow the keeper's `Ran` records, choose nothing, and judge each step against a promise** | Chosen. The keeper's word on *when* is held against the signed requests, both groups' streams and the traders' clock. |

The follower keeps what is *surely* on offer. An offer that the book may have ended by itself can still be picked, but is no longer owed to anyone. So a rule that is left open gives a weaker check at that spot, and no false alarm.

## The rules

Each has a forged record in `crates/checker/tests/outside`. Those in `books.rs` are written by hand, need no peers, and have the true story beside the false one.

| Check | What it demands | Before |
|---|---|---|
| entered as signed | Each entry has the signed terms, once | New |
| books keep real time | An answered order ran ahead of all that were sent later | New |
| picks are on offer | Free lots of a live offer, at its price, and none while down | New |
| picks settle | With no fault every pick settles and no market goes down. Nothing settles that was not picked. | New |
| no offer is passed | Price, then time, for every pick. No cross outlasts its commit. | Excused matches, queues and offers that gave way. A cross had 10 s, which is still checked too. |
| no needless shortfall | Every order gets all that is offered, gtcs and edits too | Only orders that never rest |
| holds are kept | Nobody buys, cancels or goes 5% past what a waiting edit holds | New |
| sweeps hide nothing | An order waits for earlier ties. A besieged ioc always fills in calm times. | Only once a market was sheltered |
| contended is true | Only beside a fault, or hidden lots over 5% away | Any edit, after 750 ms |
| ends wait their turn | The delay, and the fence with all the bids before it. Also for self-trades. | New |
| ends close offers | By the commit that hears of the end | 10 s |
| waits have causes | An entry runs in the first commit in which nothing holds it up | A claim's queue of 1 s |
| no deadlock | Each sweep waits only behind a younger one | Only whole rings, in staged contests |
| answers tell all | An edit counts exactly what its chain settled, or does not stay | What one old order had filled |

The clients have two new scenes, on their own random streams or after the ladder: quotes that move by edits and sometimes cross, and an ioc and a cancel that chase a waiting edit. No run's options changed.

## What now passes that did not

A second reader should judge these. All follow from changes that the design or the changelog lists.

| Now allowed | Why | What bounds it |
|---|---|---|
| A switch's offers close after its time | D13 | The stop must be entered in the first commit after that time, however short the switch. It then closes as any end does, within 4.5 s. |
| An expired bid closes after its group's first later commit | D14 | Its `End` must be sent in that commit, and no pick or trade may be dated at or after the expiry. |
| An edit is placed while a fill holds its old offer | D12 | If that fill fails, the new order must close. |
| An edit places nothing, as `would_take`, `nothing_to_replace` or `group_unreachable` | D12, D18 | A crossing order, an old offer that was wholly picked, or a fault |
| A refused order gives its escrow back by `Closed` | [961](961-one-row-for-every-order.md) | All of its size, with none filled |
| An edit's answer names lots that are in doubt | D12 | As in format 6, it then places nothing or closes. |
| An ioc edit that ends `contended` escrowed less than its answer implies | It was sized by picks that failed | Never more. This is a gap, and was opened after a run failed on it. |
| A sweep waits for the delay, and an ioc for a holder | D8, D15 | It passes an own offer; it would get nothing. Both came with the book's mending, and were added after runs flagged them. |
| A fok is `contended` with no retries | D15 | "contended is true" |
| Beside a replay, a passed offer counts only if an order that was sent later still got some of it | A waiting edit may have held it | Alone, "no offer is passed" is exact. |

`docs/promises.md` changed in one place for the worse. It said that no earlier order takes on a new fill "after a stop". That holds from a cancel-all's answer. After a switch's time, its offers can trade for the market's delay and one exchange, or 2 s.

## What it found

| Find | Run |
|---|---|
| After a one-way cut, a take of a bid that had been answered as saved was told `offer_gone`. The keeper had not noticed the cut. | Seed 1 |
| An edit counted a pick whose fill then aborted. That was known, and showed twice in 9,257 actions. | Seed 11 |
| An owner's take of its own bid, which a sweep had picked, was told `offer_gone`. | Seed 11 |

Those were mended, or reported with the mending under way. Two more are open, from one run at `158a760b`: `run --assets 4 --traders 8 --seed 23 --seconds 50 --rate 12 --spread --delay-ms 20`. The checker was not changed for them.

- A bid was answered as saved during a cut. At the healing it waited in the book, and an edit that had been sent 2 s after that answer ran first and traded. It was not traced further.
- An owner's take passed its own ask and was answered with nothing, just before a cut. The ask did not close as a self-trade, and was replaced 4 s later.

The suite's own seeds 1 and 3 passed by themselves at that commit, but for rules that were then ported. Both failed in a later run beside a second network, on a machine with 150 runnable threads:

- **Racers were told `offer_gone`, and then the winner's fill aborted** in an outage, so the offer stayed open. The book refuses losers at once (D4), where format 6 queued them. That breaks "offers stay fillable" and "one rival wins", and needs only a race at the start of an outage. A loser should get `contended` while the lots are only picked.
- In the same run, books stayed crossed for 10 to 12 s, and two takers of a healing went out of turn. Neither was traced.

Seed 3's failure was the checker's. It counted a sweep's wait from its rival's pick, as an order's is, and not from its arrival (C5).

## Wrong guesses

- That a bid closes when its keeper says that it has expired, as D10 reads. The sender waits for its own `End`, and so for the market's delay. Nothing trades meanwhile. The check was changed before it landed, and follows the `End`.
- That 4.5 s count from when a switch was due. After all peers were killed, the first commit came 8 s later.
- That a waiting order may hold its size of *each* offer. A hand-written story passed an offer and was not caught. Holds are now one budget.
- That an order which traded with its first pick's maker had settled that pick. The lots can come back and be picked again. One run failed so, by our reading; its record was not kept. A failing test now keeps it.
- That a stream's messages are in order of number. They are said again.

## What it does not check

Which offers each leg of a sweep gets when several share a book, the hold of an order whose old offer has traded, and the limits of D24. The audit has the first two.
