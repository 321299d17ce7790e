# A second reading of the recorded load's checker

## The problem

`record9-check` is `record7-check`, ported to format 8. Its author loosened five things after flags that seemed false. An excuse that no promise backs can hide a bug, as one did before. So someone who wrote neither the checker nor the book read the changes against the promises, and judged two fresh records with both versions: 32,000 actions and 23 faults, on `453f13a7`.

## The five excuses

| Excuse | Does a promise allow it? | The check now |
|---|---|---|
| An order that expires in the line need not have run before later ones. | That much, yes: it did nothing. But the expiry is itself [a known issue](bugs/order-expires-in-the-line.md), and nothing counted it. | The excuse needs the expiry to fall within the order's wait. With no fault, that fails the run: 44 times in the two records. |
| A bid that its group answered alone is not in the book, since the book may have ended it. | Only until the group can hear of that. A bid that stayed open and out of the book would break the promise that an offer stays fillable, and was excused for good. Any post-only bid was, whether or not it crossed. | It must have met an ask, and must close within 5 s of the outage's end. No bid failed that. |
| `unknown_client_id` is true if the order is in another market, or an edit is taking the id there. | The first, yes: the request names a market, and asks about no other. The list of refusals now says so. The second, no: the old offer is open in the market that was named, and can still trade. | The second is flagged again. |
| A later edit may seem to pass a reduction, if the order expires before the answer. | Only if the book did run the reduction first. `nothing_to_replace` is then true. The excuse did not ask, and so covered a real passing. | The book's records must show that order. And the refused reduction must have held no trade back. |
| A sweep of several books may pass an older offer at one price. | No. It is [a known issue](bugs/sweep-passes-an-older-offer-at-its-price.md), which is still a broken promise. `record7-check` failed on it. | It fails the run again: 22 times. |

The third and fourth cases did not come up in the two records, so their new checks have not been seen to fire. `--spoil` was not run again. Most runs now fail on the two known issues, unless `--expect` names them.

The other changes are stricter, or follow D8. Above all, a fault now excuses only the groups that it hit.

## What the two records showed

- **An expired bid was in a book read.** An edit's ruling came back 1.4 s after its expiry, since the keeper was paused. It was answered as placed, was in that commit's book, and closed in the next. By reading, `place_as_sized` ends it, but the mark up to which expired offers have left the depth is already past it. It showed once. This and the third excuse above went to those who were mending the ledger's edits.
- **One flag was false,** and its check is corrected. An edit to 3 lots was `already_filled`, where the edit that it replaced still waited and had traded nothing. The offer before that had traded 5, and an edit counts what earlier orders traded.

## Three changes that pass with no change to the product

**The three tries in `an_answer_tells_what_an_order_replaced_or_met_and_a_stop_holds` stand.** The sweep is signed after the stop, so no promise has it refused. The test shows that a client which *is* refused then learns of the stop, and it still needs that once. The promise, that an order from before a stop is refused, is checked earlier in the same test with one try. The guess at why a client had heard of the stop is still unproved.

**`door7-fix-used-up-reduction-gets-no-reject`: the manual was what was wrong.** Release 0.6.0's changelog gave the change from a reject to Replaced, and one row had been left behind. But the script now passes whatever the gateway does. Its successor is `a_new_size_that_fills_have_used_up_takes_the_order_off_the_book`, which wants exactly one report, of Replaced and Filled with OrderQty at CumQty.

**`user7-plain-cancel-is-called-cancelled-first` stands, with a blemish.** The codes are promised to be stable, and the page and the Freqtrade adapter test for this one, so a new code would break programs. The manual's row is now true, and the script allowed either remedy. The name still misleads, and the script no longer checks anything.
