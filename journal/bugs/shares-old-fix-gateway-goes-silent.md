# Format 3's FIX gateway goes silent at its first share

**It is open.**

**Found by** an independent test of [makers' shares](api-maker-sees-other-makers.md) (`shares-old-fix-gateway-goes-silent`, `shares-old-prove-blames-the-history`).

**How it shows.** The old gateway runs on against upgraded private peers, and one taker hits its offer and another maker's. From then on it reports no fill, and a status request gives 0.100 filled for 0.599. Its orders still rest and trade. The new gateway delivers the missed reports once.
The old `prove` also tells a maker that "the records leave out a fill", where it should say to upgrade.

**Cause.** A broker refuses an old client the history that it cannot read, with a reason that says to upgrade. The old gateway retries any such error for ever, in silence.

**Fix.** None yet. The changelog says to upgrade gateways with the peers.

**Ways that were weighed.** A broker could refuse that session's orders from then on, but not its cancels; the gateway would still give stale statuses. Or private peers could refuse every client of wire 3, which is loud, and also stops takers that work today. Neither was built.

**Test.** `peer` `shares::known_issue_a_client_that_cannot_read_its_share_still_has_its_orders_taken`, which is expected to fail.
