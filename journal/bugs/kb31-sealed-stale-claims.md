# Sealed claims on an offer that was gone cost commits without end

**Partly fixed.**

**Found by** a reading of entry 157 (KB31). The tests of a stale claim's cost all sent plain claims, and the libraries seal theirs.

**How it showed.** With the flood test's claims sealed, all 3,000 were ordered, and the live orders' p99 rose from 46 ms to 59, against a limit of a quarter more.

**Cause.** No peer can read such a claim, so the Rust client follows `Gone` records after three stale ones, and refuses the next itself. It counted all claims on one offer as one race, however late they came.

**Fix.** A claim that is made after its offer was refused as gone counts. The p99 is now 50 ms. The tests of plain claims say so in their names, and the flood test also sends sealed ones.

**Cost.** A client that keeps claiming one dead offer follows its group's `Gone` records for 8 s.

**Test.** `a_client_whose_sealed_claims_prove_stale_soon_refuses_them_itself` and `ten_stale_claims_for_each_live_order_raise_its_p99_by_under_a_quarter`, in `crates/peer/tests/peers/stale.rs`.

**Still open.** A client's first sealed claims on dead offers cost their commits, and so do all that it insists on having ordered. `known_issue_a_sealed_take_of_an_offer_that_is_gone_costs_no_commit` is expected to fail.
A peer that could refuse such a claim could tell which offer it names, and jump a live one ([157](../157-stale-claims-under-seal.md)). Following `Gone` from a client's first take was not built: every taker would draw that feed, and its first claim would still be ordered.

No mark that needs only public facts can fix it. Whoever refuses a claim before its commit must tell it from a live one, by the seal and what it knows of dead offers. A lying member can run that same test as if any live offer were dead, and so learn which one a seal names.
The test would have to need a secret that the maker's group shares for each offer, and gives out only when the offer ends. That is a new threshold scheme and a new form of seal, and was not built.
