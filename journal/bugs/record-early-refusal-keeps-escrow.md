# A refused sweep's money was still locked for the next order

**Found by** an independent test of clients' records (`record-early-refusal-keeps-escrow`).

**How it showed.** A broker refused a sweep early as `offer_gone`, while another copy had its escrow. The next order for that money was refused as `insufficient_funds`, in 15 of 60 tries.

**Cause.** An action that is short of funds waited only for fills in which the group owed nothing more, and only if they were from an earlier commit. A star's home owes its Gathered, another payer may owe a grant, and a sweep in line has no fill at all.

**Fix.** `Rule::StakedSweeps`. It also waits for each of its owner's sweeps and takes that held escrow when it came, unless that is in doubt. A read of balances waits for the first attempt of such a sweep.

**Cost.** An order that is truly short is refused only when those have ended.

**Test.** `market` `sweeps::an_order_waits_for_the_funds_of_a_sweep_or_take_that_a_broker_may_have_refused` and `a_read_waits_for_a_sweep_whose_home_has_yet_to_gather`.
