# One replacement spent the funds that were set aside for another

**Found by** an independent test of the ledger.

**How it showed.** A fill left a full-size replacement short. It took the funds promised to a second, which closed its offer and placed nothing. Now the second rests.

**Cause.** Placing looked at the free balance and ignored other promises. A promise could also grow past the balance, so that heeding it would have starved the second all the same.

**Fix.** Placing leaves others' promises alone, and a promise grows only into funds that are promised to nobody. What a closing offer gives back is promised at once. `assert_sound` holds each owner's promises to its free balance.

**Cost.** The replacement that fills have left short is the one that places nothing.

**Test.** In `market`: `edits::an_edit_does_not_spend_what_was_set_aside_for_another`.
