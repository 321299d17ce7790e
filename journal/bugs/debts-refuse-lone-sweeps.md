# A firm's stale sweeps got its lone sweeps refused

**Found by** a run on 40 machines, in which 67 of 634 sweeps with no rival were refused as `abort_budget`.

**Cause.** A debt barred all of a trader's sweeps from that home. Honest firms run one up when their stale sweeps wait in line for each other.

**Fix and cost.** A debt bars only contested offers, so a debtor can tie up each offer once ([405](../405-a-debt-bars-only-contested-offers.md)).

**Test.** `market` `traces::firms_whose_stale_sweeps_share_offers_still_fill_their_lone_sweeps`, in which 45 of 86 were refused, and `sweeps::a_debtor_ties_up_a_new_offer_only_once_and_fills_where_it_has_no_rival`.
