# An order that cited a future height outlived a stop

**Fixed** for orders and transfers.

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it showed.** A signer cited a height that its group had yet to reach. The request was held until then, and ran though its owner had cancelled all meanwhile. The libraries cite only certified heights.

**Cause.** Every field of a request could be known in advance. So that request had the same bytes as one that was signed after the stop, which must run (O8).

**Fix.** A citation has a mark of its header. [Entry 911](../911-a-citation-has-a-mark.md) has the options.

**Open** for a grant or a disarming that is held until its invented height is four minutes old, and for an arming. A cold key needs such old citations, and a ledger that kept every mark for good would grow by 70 MB a day at 200 commits a second. An arming needs no mark, so that an older watchdog goes on working. Only the account's own key, or for the switch one that it has granted, can sign these.

We have no proof that these cannot be fixed. What was weighed:

| Option | Why it was left |
|---|---|
| An arming must show a mark | A watchdog of format 6 could no longer renew, so its switch would fire at the upgrade. It can be asked once no such client is served. |
| Check an arming's mark only if it has one | Whoever invents a height leaves the mark out. |
| An unmarked arming counts as citing nothing | An old watchdog would be refused for good once another program had set the switch. |
| Keep the mark of each revocation's or setting's own commit, and have an old citation name exactly that | It would do, but each signer must first read that header, and an account's rows and the audit change. |

The expected failures are `clocks::known_issue_an_arming_that_invents_a_height_undoes_a_later_setting` and `known_issue_a_grant_that_is_held_until_its_invented_height_is_old_outlives_a_revocation`. A held disarming goes by the grant's check, and has no test of its own.

**Test.** `market` `clocks::nothing_that_must_cite_a_commit_can_cite_one_that_is_yet_to_be_made`, which fails without the fix.
