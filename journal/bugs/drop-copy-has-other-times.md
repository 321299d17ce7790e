# A FIX drop copy gave a trade another time

**Fixed.**

**Found by** an independent tester, on real peers, in 10 of 10 trades. It is fixed.

**Cause.** When trades got one time, execution reports took it, but the drop copy kept that of the settling commit. Near midnight its TradeDate could differ too.

**Test.** The gateway's test on a private network compares TransactTime in the two.
