# An order's owner was told that only its owner can prove a cancel

**Fixed.** Found by a tester, on real peers, with `ops8-owner-is-told-only-the-owner-can-prove`.

**How it showed.** An offer rested for longer than history was kept. `prove` sent its owner to look for another key.

**Cause.** With no receipt in history, the client took the order for another's, and gave the error of a public proof.

**Fix.** Before it blames the key, it checks that history reaches back to the order's start, and otherwise says that this is no longer kept.

The first form took a search that found nothing for a sign of pruning. So it told a stranger that whole history might be pruned, if the order was from the network's first seconds. Four older tests showed that. It now asks for the first commit, and only for a reader that has a key. Format 1's first commit seems to have no public record, so on such a network another trader's key can still be told that history may be pruned.

**Cost.** A few fetches, for a proof that has failed.

**Test.** `test_an_owner_whose_receipt_is_pruned_is_not_sent_for_another_key`.
