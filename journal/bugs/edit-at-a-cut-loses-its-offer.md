# An edit that was sent as a cut began lost its offer

**Fixed.** It came with [the new rule for silence](../1530-slow-is-not-out-of-reach.md). A tester found it with `reach8-edit-at-a-cut-loses-its-offer`.

**How it showed.** An ask was edited as its group's frames began to be lost. An ioc then picked some of the old ask, in a fill that aborted. The edit ended that ask, and was answered `contended`. Release 0.7.0 placed it.

**Cause.** The book doubted open picks only while it was down. The edit's fence could lapse just before that, since silence counts from the last acknowledgement.

**Fix.** It doubts them too if the edit's fence has had no answer. So it no longer matters which of the two timers fires first. The new order is placed once those fills have ended.

**Test.** `an_edit_in_a_cut_counts_no_picks_of_a_fill_that_then_aborts`, in `market`, with and without a quiet spell before the cut.
