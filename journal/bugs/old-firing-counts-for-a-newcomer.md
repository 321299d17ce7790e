# An old firing counts for an asset that joined

**Open.** Found by a tester on real peers, at `d4883830`, in two runs of two.

A trader arms a switch for all assets in three founders, and has an offer in an asset that joined later. The switch lapses in one founder alone, and is then disarmed everywhere. A later arming lapses in another founder alone. The newcomer ends the trader's offers, though no arming lapsed in over half of the founders (L9).

**Cause.** `Accounts::count_firing` keeps a founder's word until it has a majority, and no founder tells a newcomer of a disarming.

**Not chosen:** dropping a word once another tells of a later arming. If that arming never reached the first founder, and a third is down, the newcomer would then keep the offers of a trader who has gone. Today's fault errs toward cancelling. Founders could instead take a word back when they are next armed or disarmed.

It has no test.
