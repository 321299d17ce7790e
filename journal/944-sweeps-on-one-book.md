# Sweeps on one book

## The problem

A sweep picks in several books, and often fails. With two halves, its claims queued on offers, and a market that had lost too much time to
failing sweeps was *sheltered*. The design replaces that with one rule: an order waits for the sweeps that have picked what it would rather
have. Its model decided sweeps by an oracle, so it said nothing of sweeps that wait for each other, or of legs that share a market.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Does a waiting sweep hold lots? | If it did, a chain of failing ones would keep offers from takers. If it had no claim at all, younger ones would starve it. | It holds nothing, and runs after waiting orders. Younger sweeps must leave it what it wants. |
| From when do an order's 2.25 s count? | From its arrival, every new order waits that long for a sweep that is in doubt. | From the sweep's pick. |
| One of two sweeps gives lots back | A newcomer could take them while the waiter still waits for the other. | Every waiter holds anew, in order, whenever a sweep ends. |
| Own offers | An order ends them at once. But a sweep that is refused must have changed nothing. | It passes them, and they end if it settles. |
| A sweep that is all in one book | It can be in no ring. | It waits like an order, whatever its age. |

Rivals' lines at the home, retries, precedence, debts and the sharing of offers among legs are the old code, moved.

## What failed

- **A sweep that passed any tie.** A stranger's failing sweep could hide the book, and a granted key's sweep then paid 900 for what was offered
  at 50. An old test of rights caught it. The old bound is back for sweeps: they pass only for a price at most 5% worse.
- **A sweep passed an ioc that its own home had run just before it.** An Open goes at once, and entries at the commit's end. A payer now sends
  its entries first.
- **A waiter slept on after its tied offer expired,** until that was closed, so a later ioc passed it. The audit found that in a random run.
- **A failing sweep shrank its offer's edit,** which is sized once and counted the sweep's picks. An edit now waits for them.

## Results

These are in the ledger's tests, in made-up time.

- 300 racers for an ask or a bid are all answered in three commits, and the first win.
- A sweep of 20 offers over 8 groups takes five commits, or six if several pay, whether it buys or sells. That is as before.
- The old tests of sieges and contests pass unchanged, with their bounds. Every kind of taker fills within seven hops under siege, and one of
  eight rivals wins in each of 400 seeds on the slowest links.
- An open bug no longer shows: on slow links all rivals could lose beside waiting iocs. One now wins in each of that test's 100 seeds.

## What remains

- An order passes a tie at any price within its limit once the tie is 2.25 s old, or if 1,024 orders already wait. Before, the 5% bound held there too.
- A sweep that spans books still passes a tie for up to 5%.
- Sweeps that keep picking an offer for longer than an edit waits can still shrink that edit.
- A sweep of a third home reaches the book only once it is funded. A maker who reads it can end its offer sooner by a self-trade, which has no fence.
  A second account could buy that offer just as fast. Entering what a sweep wants when its Open comes would close the first way only.
