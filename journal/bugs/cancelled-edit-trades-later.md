# An edit trades a second after it was cancelled

**Open.** Format 5 has it too.

**Found by** an independent test of the fixes to reductions, 4 times of 4 on real peers.

**How it shows.** A fill holds the old offer while the other group pauses for 1.2 s, so a replacement waits. Its owner cancels it. It is placed 1.1 s later, and sells 9. Reduced to 1, it also sells 9. A cancel-all does stop it. An edit that waits for funds, and is reduced meanwhile, also takes its full size.

**Cause.** An end of a replacement waits until that is placed, and a replacement that crosses claims as it is placed.

**Left to try.** A cancel whose turn has come could mark the replacement as a stop does, and a reduction could lower its size. The audit and the clients must then expect that answer. No attempt has been made.

**Test.** `market` `reductions::known_issue_a_cancelled_edit_still_takes_once_it_is_placed` is expected to fail.
