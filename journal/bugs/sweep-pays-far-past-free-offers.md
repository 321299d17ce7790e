# A sweep paid 150 while lots stood at 101, and the audit passed it

**Fixed.** A tester found it on real peers, with `book7-sweep-passes-free-offers-for-a-far-one`, `book7-waiting-sweep-hides-picks-from-the-next` and `book7-audit-fails-sweep-beside-a-waiting-one`. It needs no fault.

**How it showed.** One sweep had picked, and a second waited for it. A third then paid a far price, past free lots or past the first one's picks. Beside an offer of its owner's, the audit failed the honest history instead.

**Cause.** A sweep looked only at as many offers as covered its size, and then took off what a waiting sweep wanted. Those wants also filled the 256 ties that it looked at. The audit let a sweep pass anything while an older one waited.

**Fix.** [The line](../1510-one-line-for-each-book.md), which also has the cost. A waiting sweep marks what it wants, as any entry does, so the next looks past those lots. It passes no better price, and the audit checks that.

**Test.** `a_sweep_passes_a_tied_offer_for_no_worse_price` in `book`, whose naive exchange also holds each random sweep to that.
