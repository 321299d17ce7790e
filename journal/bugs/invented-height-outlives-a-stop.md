# An order that cites a future height outlives a stop

**Open.**

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it shows.** A signer cites a height that its group has yet to reach. The request is held until then, and runs though its owner has cancelled all meanwhile. The libraries cite only certified heights.

**Why the present request has no fix.** Every field of it can be known in advance. So that request has the same bytes as one that was signed after the stop, which must run (O8).

**Tried.** [A ledger](../trials/citing-a-mark.patch) kept an unguessable mark for each recent commit, in place of its hash. To spare released clients, only an order that needed its citation to pass a stop had to show that mark.

| Order | Result |
|---|---|
| Invents a height 10 commits ahead | Stopped, as wanted |
| Signed after the stop, with the mark | Runs, as wanted |
| Signed after the stop as every released client does, with none | Stopped, which breaks O8 for four minutes after each stop |
| Invents a height and an admit-by time 400 s ahead | Runs, since the stop is forgotten by then |

So only a mark in every order would end it, and no program of format 5 could then trade. That has not been built. Those programs cite only certified heights, so their users would gain nothing by the break.

**Test.** Expected to fail: `known_issue_an_order_that_cites_a_future_height_outlives_a_stop`.
