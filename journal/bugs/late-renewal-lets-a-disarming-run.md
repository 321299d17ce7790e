# A late renewal let an old disarming undo a later arming

**Found by** an independent tester, on real peers. It is fixed.

**How it showed.** A bot renewed its switch and then disarmed it, and both requests were held up. Its successor armed the switch for the same time, quoted and died. Both old requests then ran, and the quote traded 10 s into a switch of 4 s.

**Cause.** Two exceptions met. A renewal needs no citation, and a session's own requests go by their numbers. So the renewal made the old session the last setter, and its disarming needed no citation either.

**Fix.** A renewal that has not seen the last setting leaves that height to be cited by whatever else its session sets (O5).

**Test.** `market` `signing::a_late_renewal_does_not_let_its_session_undo_an_arming_that_it_has_not_seen`.
