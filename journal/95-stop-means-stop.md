# Stop means stop

A cancel-all closed the offers that were in the book when it ran, and nothing else. Three kinds of order got past it:
one that a broker was holding, one that was escrowed and waiting for another group, and one that was simply far down the
list of a large account. Settings were ordered by admit-by time, which says nothing across clients: the HTTP API allowed 30 s
and the command line 15, so a grant outlived a revocation signed after it.

## What "signed before" can mean

The obvious fix is a time of signing in the request. But a client knows a group's time only from certified headers, so its idea
trails by a commit and a journey, and by seconds if a broker holds its first answer back. These were worked through on paper, and only the last was built:

| The stop bars orders stamped before | What goes wrong |
|---|---|
| Its own stamp | A command line whose broker delayed its read of the time stamps its cancel-all 10 s early. The bot's held quotes get through. |
| The time of its commit | A bot that sends cancel-all and new quotes together has them refused: they were signed before that commit. |
| The last header that the signer had seen | Exact, but an idle client's next order is refused after any other client's stop. |
| The commit's time, except in the stop's own session, where a counter decides | Two clients that act within a few milliseconds of each other cannot be ordered. |

So a stamp is a time, a random session and a sequence number: about 12 bytes for each request, and none for each action. A first sketch folded the
counter into a time in microseconds. That needs a clock that never falls across all groups, and one group a year ahead would
have spoilt it for the rest.

The client draws the sequence number when it is called, not when it signs. Otherwise an order that was waiting for the
group's time would count as later than a cancel-all called after it. Drawing a new number for every call would have ended
batching, so the number rises only at a stop or a setting.

Settings compare stamps alone, since there the later signature must win even if it arrives first. A stamp that is far ahead is kept as
signed on arrival, or one client with a fast clock could lock the others out.

Stops are kept for four minutes in a table of their own, and not in the account. Cancel-all goes to every group, and
would otherwise make an account in each.

## Orders that are in a fill

The home may give up a fill at any moment before it is Ready; the model checks already let the deadline come at any time. I first meant
every stop to do that at once. But then an ioc followed by a cancel-all reserves the top of a book for a round trip, at no
cost, as often as one likes. That is the attack which the abort budget exists to stop. I did not measure it.

A cancel-all can afford to wait, because the promise starts when it returns. It gives a fill 250 ms from its start. A switch has
nobody to wait for, so it gives up at once, and the group rations that to once a second with a burst of 30. A budget for each
trader would have been no use, since keys are free.

## What the simulator found

Its check orders calls by the true time, and ignores stamps. Its first failure was its own: it took the `Skipped` record of a
repeated cancel-all for the answer. The second was an old check that had become untrue. A racer's switch fired during its
sweep, and the race had no winner. A racer that is stopped now counts as out, like one without funds, and the stop must be in history.

Then it found a real one, after about 4,900 seeds. I had argued that a commit's time is later than any stamp made before its inputs were sent. It is not: the time is that of the
commit's blocks, and a stop signed at 1,663 ms ran at 1,653. Another client's order from 1,657 got past it. A stop now counts from the later of its commit and its own stamp, and a stamp is believed
up to a second ahead.

## What is left

A request in the first form has no stamp, and a held one cannot be told from a new one. A fill that the maker's group has
already taken to the panel can commit although the home gave up; a cancel-all waits for that, and a switch cannot.
