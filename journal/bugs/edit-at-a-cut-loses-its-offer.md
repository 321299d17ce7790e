# An edit that is sent as a cut begins loses its offer

**Open.** It came with [the new rule for silence](../1530-slow-is-not-out-of-reach.md). A tester found it with `reach8-edit-at-a-cut-loses-its-offer`.

**How it showed.** An ask was edited as its group's frames began to be lost. An ioc then picked some of the old ask, in a fill that aborted. The edit ended that ask, and was answered `contended`. Release 0.7.0 placed it.

**Cause.** `silent_at` counts its 2 s from the last acknowledgement. If one is on its way, as in any busy market, the edit's fence lapses just before the book goes down, and the edit counts the doomed picks. A test had held this case, until that change put 200 quiet ms before its cut.

**Test.** `known_issue_an_edit_counts_such_picks_if_an_acknowledgement_was_on_its_way`, in `market`, is that test as it was.
