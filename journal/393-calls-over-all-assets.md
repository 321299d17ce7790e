# A call over all assets knows them all, or says that it does not

**Problem.** An independent test stalled one founding group for 7 s. A cancel-all and a revocation then succeeded, but left out an asset that had joined,
and the revoked key paid out 1,000 of it. The look-up gave up after 3 s and its failure was dropped, while the action waited on.

| Option | Verdict |
|---|---|
| Look up first, and fail if that fails | Not built. One group that is away would hold up a stop in all the others. |
| Believe the broker's greeting | FIX and HTTP did this. It is one peer's word, and its six inquiries could all fall in one stall. |
| Act at once where it is known, and look up beside that for as long as the action lasts | Chosen. |

A FIX mass cancel counts its look-up as one more group, so the journal's format is unchanged, and a restart finds the part that is missing. It is widened before each
later request is served. Otherwise its late step in the new asset could cancel an order that came after it.

**A switch that was armed before the asset joined.**

| Option | Verdict |
|---|---|
| Founders hand their switches to the newcomer | Not built. It shows private accounts to another group, and no ledger knows whether an arming meant all assets. |
| Arm when the client hears of the asset | Not built. Its group often does not run yet, so the arming would lapse. |
| Arm ahead of each order there, until one arming is acknowledged | Chosen. A separate watchdog covers the asset only from its next renewal. |

A grant is not carried over. Its daily limit is in one asset, and a right that widens by itself is the worse mistake.

**Costs, counted and not timed.** No order in a covered asset has a new message. HTTP's balances of all assets, and a FIX mass cancel of all markets, each add one read of every
founding group, beside their own work. The command line's lists now look up beside their reads, not before them.
