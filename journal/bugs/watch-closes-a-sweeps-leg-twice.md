# A watch gave a sweep's leg as closed twice

**Fixed.** Found by a tester, on real peers, with `clients7-watch-orders-closes-a-leg-twice`.

**How it showed.** One group that was not a sweep's home paid for two legs, which settled in different commits. `watch_orders` gave the first one twice, with its trades.

**Cause.** The watch remembered the legs that it had told only while another looked open, and only the home shows an unfilled leg.

**Fix.** A filled leg is told in the commit that settles its last trade. The table of told legs is gone.

**Cost.** None.

**Test.** `test_a_watch_tells_each_leg_of_a_sweep_once`.
