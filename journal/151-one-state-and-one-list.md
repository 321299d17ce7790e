# One state for each action, and one list of what waits

## Problem

An honest group forked. `resume` ran a delayed cancel and then erased its entry in `waiting`, though the cancel had just made that entry anew in order to wait for a fill.
An action's fate came from five tables, and absence from all of them meant "may run". So a resent copy ran again. Moving one line cured that case, but any
other slip between the five tables would have done the same, with no sign until members halted.

## What we chose

**States.** `Actions` is the only writer. Admission makes an action *running*, and every way out takes it from there: to a stage, to the book, or to its answer. A commit cannot end while one is running, so an action that is
dropped stops the peer at once. So does a second answer, or a key that a table has already.

We did not give resting offers a row in that table, as first sketched. An offer's row is its state, and a second one would cost an insertion and a removal for most
actions. Nor do handlers return the next state, since a taker can be answered inside the call that opens its fill.

**Waits.** Eight collections, with their own counters and wake-ups, are now one ordered map from a cause to its line, beside one set of timers. A macro pairs each cause with its
type of waiter, so a caller cannot file a read among the claims. Three things stay outside it. An offer's queue is public, with numbered places. A sweep stands in line for several offers at once. A cancel-all is work in progress.

Requests used to be taken out of their table while they were run again, so a delayed stop among them could not see the others. They now stay in the list.

The one map was dearer than eight that were nearly always empty, as each action looks in it about three times. A count for each kind of cause took back 280 instructions an action.

**Parts.** 38 files were `impl Exchange`, over one struct with public fields. The state is now in parts with private fields. Claims work through a `Desk`, which can reserve
offers but holds accounts and actions read-only. Trades are paid by a `Settlement`. Twenty files still hold `Exchange`'s methods, which lead an action from part to part. One cycle stood in the
way: a claim closes the offers that must give way, and closing refuses queued claims. Serving is now two steps, with the closing between them.

Fourteen random runs gave the same headers before and after, so the regrouping changed no result there.

**Phases.** The sketch had each commit sorted into escrow by account, books by market, sweeps and credits, so that markets could later run in parallel. We named the eight phases
that a commit has, and left its inputs in their certified order. Sorting would change what a request means: a cancel followed by an order that uses its funds, or a stop and the orders after it. It would also let an action pass a
claim that was ordered first. Parallel markets will need a way to find inputs that are independent.

**Invariants.** Summing each move's two sides would only restate `pay`. Instead each commit compares the changed accounts with what they held before, and the change in their escrow
with what the changed offers, takers and bonds stand for by their own rows. Only changes are kept, so nothing is stored or rebuilt. We wanted to assert also that every changed account is in a record, but pooled dust is not.
