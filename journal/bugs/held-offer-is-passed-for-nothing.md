# An order passes a held offer, and the holder takes nothing

**Open.** Found by a tester on real peers, four times of four, and by the outside checker ([1201](../1201-the-checkers-rare-failures.md)). It needs no fault.

**How it shows.** An edit that crosses holds the best bid, at 100, while it waits for its fence or the market's delay. A later ioc passes that bid and sells at 96. The edit's old ask is then bought, so the edit places nothing. The bid at 100 was open throughout. With a second key anyone can do this on purpose.

**What bounds it.** No order goes over 5% past held lots (D15), and a hold lasts only for its edit's wait.

**Why it is not fixed.** D12 has later orders pass what is held, and nobody knows yet whether the edit will run. [1012](../1012-hidden-lots-and-crosses.md) has the other ways: every order waits for a holder, which was the jam that the one book ended, or the edit runs as soon as another order wants its lots, which takes an ask back ahead of its fence. A narrower wait, only where passing costs a worse price, was not tried.

**The checker** holds a run to D12, so it does not call this a breach where it has the keeper's commits. Beside a replay it has none, and "best offer first" can.

**Test.** In `market`, `turns::known_issue_an_order_passes_an_offer_whose_holder_then_places_nothing`.
