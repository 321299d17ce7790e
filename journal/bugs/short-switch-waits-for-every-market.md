# One silent group kept a short switch from firing in every market

**Fixed** between markets. Within one market a short switch can still be late, and [entry 621](../621-a-switch-and-the-orders-around-its-time.md) says why.

**Found by** the outside check of format 5, and shown on real peers by an independent test of the known bugs.

**How it showed.** A maker bid in two fenced markets and set a switch of 200 ms, while one market's other group was paused. 400 ms after it was due, an ioc took the bid in the sound market. The owner's held orders were admitted after that time too.

**Cause.** The setting was one end for all markets (J7), and nothing happened until that had its turn.

**Fix.** If it is still held at its time, each market gets an end of its own, which counts the question that the setting asked. The owner's new orders wait for the firing, which refuses them. A session's switch does the same.

**Cost.** Such a firing has a `Stopped` record for each market that goes early, before the one for all. From rules 6 the audit accepts those while the switch is due and has yet to fire.

**Test.** `market` `fences::a_group_that_does_not_answer_holds_up_a_switch_in_no_other_market`. Still expected to fail: `known_issue_a_short_switch_fires_late`.
