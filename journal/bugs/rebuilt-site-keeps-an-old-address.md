# A rebuilt site kept one of its lost addresses

**Fixed.**

**Found by** an independent test that followed the manual's "Rebuild a lost site".

**How it showed.** Two moved members approved each other, and then the others approved both. Every command succeeded, but the second move stayed at two approvals, and the roster kept its lost address.

**Cause.** A handover dropped every consent that its seat had given, as it must when a key retires. But a move keeps the key, so the first move discarded a consent to the second from a member that was still there. [The earlier fix's](two-moved-members-never-rejoin.md) test had given that consent only after the first handover.

**Fix.** A member that moves keeps its consents. Another step in the manual would have worked too, but would leave the trap for any approval that is pending during a move.

**Test.** `market` `a_member_that_moves_keeps_the_approvals_that_it_gave` fails without the fix.
