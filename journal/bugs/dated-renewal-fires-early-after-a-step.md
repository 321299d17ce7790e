# A switch fired after timely renewals, when its group's clocks stepped ahead

**Fixed** for `prepare`. **Open** for a Rust or Python client that lives on, as it was in format 6.

**Found by** an independent test of the answers.

**How it showed.** All clocks of a group stepped 2 minutes ahead, which it makes up at double speed (G5). A switch of 10 s was renewed over HTTP every 8 s of the group's time, and fired.

**Cause.** A renewal [counts from its date](held-renewal-puts-off-a-switch.md). That came from the group's last answer and the time since, at single speed, so it was seconds too early.

**Fix.** `prepare` reads the group before it dates an arming. Its caller trusts that broker for the date anyway.

**What is left.** A library's date can be early by the age of the group's last answer. So while a group catches up, a switch is safe only if it is renewed within about a quarter of its span. We have no proof that this cannot be fixed.

| Option | Why it was left |
|---|---|
| Extrapolate at double speed | Every date would be late by that age, so a broker that holds a renewal back would gain it. |
| Read before each renewal | A broker could hold back that read instead. |
| Renew again at once if the acknowledgement is later than the date allows | The likeliest fix, since a broker gains nothing by it. It has not been built. |

**Tests.** Python's `test_double_speed.py` has one for `prepare`, which fails without the fix, and the expected failure.
