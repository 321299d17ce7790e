# A flood that history drops anyway pushes out what it should keep

**Partly fixed:** for keys with no funds. A key with funds cannot be told from a busy trader.

**Found by** an independent check of format 6, in which one liar wrote 3.6 MB a second into an honest member's history for 90 s.

**Which lie.** Each of 15 lies ran for 4 s beside a few trades. `jump-burying` wrote 2.8 MB a second, `jump-voiding` 0.1, and the rest about what the trades did. It orders full requests that change nothing, which any client can send too.

**What it does.** With a retention of 6 MB, the three honest members deleted all their history, and had nothing below height 6,560. So it does flush a retention. No promise names a length of time for history, but a stranger could destroy statements and proofs at no cost.

**Cause.** History drops such requests 30 s after their admit-by time (K9). Until then their files counted against the retention. A restart also forgot which small files were still to be thinned.

**Fix.** A file that waits to be thinned does not count, and a note on disk keeps it on the list. In the same scene history rose to 130 MB, fell back to 1 MB, and lost nothing.

At first only 1 GiB was spared, lest a flood fill the disk. That limit is gone: a group that is short of space refuses orders until the flood is thinned, which costs time and no history. The test is `no_size_of_flood_that_waits_to_be_thinned_counts_against_a_retention`. If a disk lacks even the room to thin a file, that file still counts.
Two other ways round it are closed too: [another's name](stranger-fills-history-in-anothers-name.md), and [fetching](fetched-flood-pushes-out-history.md).

**What is left.** What a key with funds sends is kept, since its statement and the audit need it. Placing and cancelling at the group's full rate sends the same bytes as a market maker does, so any rule that bounds one bounds the other. A least age in the retention would only move the harm: the disk would fill, and the group refuse orders. Fees for actions would put a price on it.

A least age, with refusals for the heaviest writers when it is at risk, was built and [measured](../1620-a-least-age-for-history.md). It lost no history in any of four floods. But one trader could then get others' ioc orders refused, and floods of bids or from many keys were not held back, so they would fill the disk. It is kept as a trial. [1820](../1820-what-a-flood-may-cost.md) says why no rule that goes by bytes can do it.

[1961](../1961-what-no-rule-can-keep.md) shows that any rule which refuses nobody must delete by owner, and in proportion to funds. Such a key could also use up a short group's reserve, which [is fixed](funded-cancels-use-up-a-reserve.md).

**Test.** `requests_that_history_is_about_to_drop_push_nothing_out_of_the_retention`, and `known_issue_a_flood_from_a_key_with_funds_pushes_older_history_out_of_the_retention`.
