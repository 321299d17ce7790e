# An edit that had ended was answered as resting

**Fixed.** A tester's recorded load found it, and `record9-edit-that-has-ended-is-answered-as-resting` shows it with no fault.

**How it showed.** A bid that had filled in part was edited up, took one lot, and met its owner's ask. Its answer said that the rest was resting, and gave no reason.

**Cause.** An edit's answer waits for its count, so one that has rested and closed meanwhile is answered as it rested. That was told by whether it had been ruled on. But a sender rules `Rests` for every entry that is done, in case its keeper has not.

**Fix.** An order that its book ends on arrival notes the reason, and is answered with that. It costs nothing.

**Test.** `an_edit_that_ends_at_its_owners_offer_is_not_answered_as_resting`, in `market`.
