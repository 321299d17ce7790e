# A cancel by client id reached assets outside its market

**Partly fixed:** one that finds nothing still bars another market's order under that id.

**Found by** a tester, with `clients8-cancel-by-client-id-reaches-other-assets`.

**How it showed.** With GOLD's group stalled, the cancel of a filled BTC/EUR bid failed after 9 s. And a cancel in BTC/EUR that found nothing had a GOLD/EUR order refused, which was on its way under the same id.

**Cause.** After any miss, the cancel goes to [every group that may be a sweep's home](sweep-fills-after-its-cancel-by-client-id.md). A group's refusal bars every try under the id.

**Fix.** A miss that names the ended order goes no further. The rest cannot be mended in the client: only a refusal bars another program's sweep, and the ledger keeps one bar for a name, whatever the market. It would have to keep the market with the bar, and the audit would have to follow. That was not built. Undoing the earlier fix would be worse, since a sweep then fills after its cancel, whereas this order is refused and told so.

**Cost.** A sweep is not looked for if an ended order in one of the market's own groups holds the same id.

**Tests.** Python's `test_a_cancel_by_the_client_id_of_an_ended_order_needs_no_third_group`. The expected failure is `test_known_issue_a_cancel_that_finds_nothing_bars_another_markets_order`.
