# The fence, tried against a buyer

## The problem

In `sim --fairness` the victim always sold. With one book a sale is picked in the commit that opens it, so the check could hardly fail. A buyer's order has to travel to the book. Odd seeds now turn the market round, and that found three faults.

The figures are for seeds 0 to 7, of which four have a buyer. The audit did not yet know sweeps, so the races were scored with the simulator's other checks left out.

## A market with a delay of 0

D10 let that turn the fence off. Format 6 still protected such a market from a member of the offer's own group, by a later commit and by announced claims (J7), and the design deletes both.

| Races that the buyer won | No fence | Fence |
|---|---|---|
| `LastLook`, on the claim's route | 9 of 16 | 16 |
| `LastLook`, off it | 8 of 16 | 16 |
| `HoldClaims` | 8 of 16 | 16 |
| `HoldClaims`, between sites | 13 of 16 | 16 |

Keeping J7's two mechanisms would take about 120 lines and two timers. **A keeper's ends are now fenced in every market** instead. An ask's cancel there takes three commits, as a bid's already did, or 2 s if the sender is away.

## A bid that waits

A cancel that was tipped off reaches the book before the bid that it has seen. The fence lets that bid in. But if the bid then waits, as an edit does for the market's delay, it is the later entry, and D10 had nothing wait for a later one. The buyer lost 4 of 4 races at a delay of 50 ms.

| Option | Verdict |
|---|---|
| Count the keeper's delay from the fence's answer | Both fall due in one commit, and the older goes first. |
| Hold the whole fence until the sender's waiting orders have run | One bid would hold up every ask's cancel, and a maker that moves both quotes would wait for itself. |
| **A fenced end also waits for the holders that its fence let in, unless they wait for another entry** | Chosen. No ring can form. |

## Still open

`TipOffSelfTrading, FarSweep` won 4 of 24 races, against both a buyer and a seller. A sweep with a third home is funded a commit after it opens, and a maker's order that ends its own offer (D8) can get there first. A second account could take the offer as quickly.
