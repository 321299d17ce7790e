# An order that waits with no place can be passed

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests.

**How it shows.** A sweep of two legs waits for the funds that its owner's cancel frees. A later ioc takes its bid meanwhile. With one leg it keeps a place, and fills.

**Cause.** A place was for one market.

**Fix.** A sweep keeps a place for each leg that its home pays for (J9). [290](../290-who-may-go-before-a-claim-that-waits.md) says why an order that has yet to own its funds can have none.

**Test.** `market` `ending_limits::a_sweep_of_several_legs_keeps_its_places_while_it_waits_for_funds`.
