# An ioc that had waited sold at 96, past a bid at 100

**Fixed.** A tester found it on real peers, with `record7-waiting-ioc-passes-a-later-sweeps-pick`. It needs no fault.

**How it showed.** The ioc held some of a bid, and a later sweep picked the rest and failed. An earlier order then took the held lots.

**Cause.** An order waited only for sweeps that had picked before it came, since its holds should have guarded it from later ones. But holds gave way.

**Fix.** [The line](../1510-one-line-for-each-book.md), which also has the cost. Marks are worked out anew by each scan, and no order runs past any pick.

**Test.** `failing_sweeps_and_short_lives_change_no_trade` in `market`.
