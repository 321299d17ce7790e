# Self-trades upset the upgrade from format 7

**Open.** A tester found both, in a market with a delay of 1 s. They need no fault, and lie in format 7's rule that an order ends its owner's older offers. The causes are from reading, and no fix was tried.

| Script | How it showed | Cause |
|---|---|---|
| `book8-passed-bid-outlives-an-upgrade` | A sale was answered as resting, and as ending its owner's bid. After the upgrade the bid was open, and the sale closed. | The keeper ends its ledger while the bid's `Restore` still waits, so the rows show nothing of it. Both offers enter the new book, which ends the later one. |
| `book8-self-trades-hold-a-group-in-its-upgrade` | A quote group that switched first took no requests for as long as one trader crossed its own bids. | `end_if_quiet` needs no errand to be open, but a closing sender opens one for each `Aside`, and they overlap. |

**Test.** None.
