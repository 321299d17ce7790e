# A switch that is not renewed passes an earlier order

**Fixed** in format 7, at the price that the last paragraph names.

**Found by** reading the rule (J7), and then shown in the ledger's tests. It has no fix that keeps the switch's promise.

**How it shows.** An ioc that is placed 2 ms before a switch is due finds the offer gone, in a market with a delay of 200 ms. So a maker that renews at the last moment has a last look at the orders of that moment, once in each period.
The taker's answer is true: the offer had closed when its claim came. J7's title was false, since it said that *nothing* ends an offer ahead of an earlier order.

**Why no ledger can do better.** A switch that is due at T promises two things, as it did in format 4:

1. Unless it is renewed, no offer is open in a commit after T.
2. If it is renewed in any commit before T, no offer closes.

An order is placed in the paying group, and its claim needs some time *d* to reach the maker's. Place it at T − *d*/2. By 2, the maker can still choose then whether to renew. If it does not, then by 1 the claim finds no offer.
So a choice made after the order has passed it. The maker's group cannot make an exception for that order, because at T it has heard nothing of it.

**The options**, each of which gives up one of the two.

| Change | What it breaks |
|---|---|
| A firing stops new orders at once, and closes offers as a cancel-all sent then would | 1. A dead program's quotes could be taken for the delay and up to 3.5 s past its time. |
| The offers close at T, but for claims that their home dates before T | 1, as above. Their funds stay locked as long, and another group's clock decides. |
| A renewal must come a whole delay before T | 2. A renewal that came in time would lose every offer its place. |

**Chosen:** none. The switch bounds a trader's loss, and released programs rely on its time. The release of format 4 stated this limit too, in `docs/fairness.md`.
J7 now names what it covers, and says that an expiry or a switch acts at its own time. A switch still fires no sooner than a cancel-all sent with its setting would have run, so setting it on seeing an order gains nothing.

**Test.** Expected to fail: `market` `ending_limits::known_issue_a_switch_that_is_not_renewed_passes_an_earlier_order`.
`a_switch_keeps_its_time_to_the_last_moment_either_way` beside it holds the two promises.

**In format 7** ([1000](../1000-one-matching.md)) a firing waits for the fence and the delay, as a cancel does. So it passes no earlier order, and [offers trade for that long](offer-trades-after-its-switch.md). Tests in `market`: `ending_limits::a_switch_that_is_not_renewed_passes_no_earlier_order`, `session_switches::one_that_is_not_renewed_passes_no_earlier_order`.
