# A switch fired after timely renewals, when its group's clocks stepped ahead

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** All clocks of a group stepped 2 minutes ahead, which it makes up at double speed (G5). A switch of 10 s was renewed over HTTP every 8 s of the group's time, and fired.

**Cause.** A renewal [counts from its date](held-renewal-puts-off-a-switch.md). That came from the group's last answer and the time since, at single speed, so it was seconds too early.

**Fix.** `prepare` reads the group before it dates an arming. Its caller trusts that broker for the date anyway.

A library that lives on renews once more if the answer's time is past the date by more than twice its round trip, and 50 ms. That answer has told it the time. The call returns after the second, whose failure changes nothing.

| Option | Verdict |
|---|---|
| Extrapolate at double speed | Every date would be late by the age of the last answer, so a broker that holds a renewal back would gain it. |
| Read before each renewal | A trip more for each, and a broker could hold back that read instead. |
| **Renew again if the answer is later than the date allows** | Chosen. It costs nothing on other days, and a broker gains nothing by it. |

The first renewal never brings the switch forward. So a renewal must now come two round trips before the switch is due, in place of one.

FIX, by reading: its switch lasts 7 s, and is renewed every 2 s from an answer that is 2 s old. At double speed it is due 9 s after that answer and renewed after 8, so it holds, with 1 s to spare in place of 5.

**Tests.** Python's `test_double_speed.py` on real peers, where the switch had fired 3.7 s early. In `client`, `a_renewal_is_made_again_if_its_groups_time_has_run_ahead_of_its_date`. All fail without their fixes.
