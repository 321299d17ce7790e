# An order that waits with no place can be passed

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests. It is open.

**How it shows.** A sweep of two legs waits for the funds that its owner's cancel frees. A later ioc takes its bid meanwhile. With one leg it keeps a place, and fills.

**Cause.** A place is for one market, and is kept only behind an end (J9). An order that waits for a fill's proceeds has none either, nor has a gtc replacement that comes to cross during its delay. Those two have no test.

**What a fix needs.** A place for each leg, from each group that pays. Places in several lines can form rings, which one market's rule for ties does not break.

**Test.** Expected to fail: `market` `ending_limits::known_issue_a_sweep_of_several_legs_has_no_place_while_it_waits_for_funds`.
