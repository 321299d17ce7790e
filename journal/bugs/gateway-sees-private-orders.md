# Another firm saw private orders, as their gateway

**Fixed.**

**Found by** a tester of release 0.7.0 (`liars7-another-firm-sees-private-orders`).

**How it showed.** Four firms held seats in GOLD, and each had a customer bid in BTC/EUR. One of them then had the other three customers' receipts in its memory, with their accounts. It was neither their broker nor a custodian of BTC or EUR.

**Cause.** A request went to its group by way of a gateway in the broker's group, and so did its answers and its opened seal. Only reads and fetches went straight to a member.

**The same kind, found by reading.** A peer checked only one in 16 of the requests that a mate gave it to pass on, and took a mate's word for what a seal had held. So a mate that guessed an account and its number could have the broker copy that action's answers to it.

**Fix.** Where accounts are private, a broker sends every input straight to the member, by every route (A12), and watches those members itself. It takes no mate's word for what became of an input, and checks each request that it passes on. [1590](../1590-past-the-gateway.md) has the options.

**What it costs.** In the simulator at 240 peers, a hub's member has 81 links in place of 62 between sites, and up to 116 in place of 42 in one room. It handles 5 to 8% more frames, and about the same bytes. That has not been timed.

**What stays.** A broker of format 7 uses its gateway until its group upgrades. And every broker that a client uses sees what it carries: a client that lists too few, or whose own fail, turns to other firms' unless it has its brokers by URL, and a broker with no seat picks peers in the same way.

**Tests.** `no_other_member_of_a_brokers_group_sees_its_traders_by_any_route` and `a_mate_that_guesses_a_request_gets_no_answer_from_its_broker` both fail without the fix. `a_gateway_still_carries_a_mates_request_and_its_answer` holds the way that format 7 sends. [A script](../trials/finds/private-orders-cross-formats) trades through all 16 brokers of real peers of both formats, each way round.
