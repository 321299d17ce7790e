# Reducing an order

A maker who wanted less size had to replace the order, and lost its place. Rule O17 lets it keep that.

| Question | Chosen | Rejected |
|---|---|---|
| What is signed? | The new total size, so a repeat changes nothing, even under a new id. | The amount to take off, which needs a client id. The size to leave open, which after a fill takes off more or less than was meant. |
| When does it run? | When a cancel would (J7). | At once: reducing to one lot would be a cancel that passes earlier claims. |
| What if fills hold more than the new size? | It cancels the order. | Shrinking to what is held: a fill that aborts would leave more resting than was asked for. Waiting for the fills: a new state in every offer, for a rare case. |
| Is it a kind of replacement? | No, the order keeps its id. | An offer that inherits a place has a new receipt, and priority is proved by receipts. |

A waiting replacement counts on its old offer's escrow. A reduction frees some of that, so the replacement's claim on the free balance is raised first. Otherwise a transfer could make it fail, and so withdraw an end.

FIX has no message for this. A replacement that only lowers OrderQty becomes one. `edit_order` in Python and CCXT still gives a new id, as programs expect.

The ledger's random runs, one simulator seed in five and the outside checker all reduce orders. The page's test found that `/v1/prepare` did not take the group from the order's id.
