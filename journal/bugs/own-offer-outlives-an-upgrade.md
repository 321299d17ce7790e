# An own offer that an answer lists as ending outlived an upgrade

**Fixed.**

It could first have shown from format 7 to the next, since no book outlives an upgrade.

**Cause.** Three kinds of word were lost with the book:

| Lost | Now |
|---|---|
| A `Displace`, or a ruling that a bid is aside or has ended for a self-trade, which was still in its stream | Those messages were carried already, and then dropped whole. Their receiver now ends the offers that they name. So does their sender, for its own. |
| The offers that an undecided sweep had passed | The granting group keeps them with the attempt, and exports them as offers that give way, as format 6 did. |
| The bids of a sweep that had settled in the sender, but not in the keeper | `Row::Passed`. They end in the first commit. |

The first needed no row, which was the wrong guess of [980](../980-what-the-one-book-still-lacks.md). Ending every offer that had been passed would have been simpler, but a sender that answered alone has listed none of them.

**The audit** lets an offer from an earlier book end so only if either group's history has it passed.

**Tests.** In `market`, the two that were expected to fail, `upgrades::an_own_offer_that_an_answer_lists_ends_wherever_an_upgrade_parts_its_groups` with 48 cuts, and `doctored::an_upgrade_ends_an_offer_that_no_order_has_passed`.
