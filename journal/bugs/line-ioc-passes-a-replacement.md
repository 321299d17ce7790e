# An ioc fell between an offer and its replacement

**How it showed.** A maker moved its ask down to its own bid. An ioc that came meanwhile paid 150, though the maker offered at 100 before and at 99 after.

**Cause.** The other half's ladder counted the maker's own bid, so the replacement was taken to be filled.

**Fix.** A claim waits for a replacement whatever the ladder says (M7).

**Test.** `market` `overtaking::no_order_passes_a_replacement_that_meets_its_owners_other_quote`.

**Two more forms.** A claim also passed if replacements on both sides each stood behind the claim that waited for the other, or if the replacement's claim stood behind a kept place (J9).
A replacement that is older than all ahead of it is now served out of turn in those rings (`no_ioc_passes_a_replacement_whose_claim_stands_behind_a_kept_place`).

**With a fence**, which [every market now has](../600-every-market-is-fenced.md), the ring of [290](../290-who-may-go-before-a-claim-that-waits.md) cannot form: each old offer stays until the other side's earlier ioc has come (`no_ioc_passes_one_of_two_replacements_that_wait_for_each_other`).

**In races** about 1% still had such a gap. Traces showed three ways, which `instant` now tests by their seeds:

| Cause | Fix |
|---|---|
| Two replacements closed their old offers in one order, and were served in the other. | An edit's end also waits for earlier orders that meet its new price. |
| An order missed the old offer, came to rest, and was taken by the replacement. | A new order that meets a place claims, and waits for an ioc replacement too. |
| A replacement's claim was served after answers that came behind it. | It is served as it comes, and waits for no new gtc. |

**Left.** In about one race of 5,000, a replacement's claim stands behind another, and then takes a gtc that missed its old offer.
The expected failure is `instant::known_issue_an_order_falls_between_an_offer_and_its_replacement`.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: a book ends the old offer and runs the new order in one step. The races of `one_book::instant` allow no such result.
