# Two sweeps of one owner wait for each other

**Fixed.**

**[Since fixed](own-sweeps-deadlock.md).** They deadlock for a second, and hold their offers meanwhile. Then one fills, and both answers are true.

**Found by** the simulator, at seed 7209697, with no fault. On `cdc15e2d` a racer waits 1,065 ms. It was not tried on real peers.

| Time, in ms | What happens |
|---|---|
| 4,004 | Two homes each escrow a sweep of one owner, for the same offers. The first home's ranks as the older. |
| 4,019 | The younger reserves an offer in the first home, and waits there for funds (S1). |
| 4,034 | The older queues for that offer (C5). |
| 5,046 | Both waits run out. The younger is refused as `insufficient_funds`. |
| 5,174 | The older's second attempt has filled. |

**Cause.** For an offer the older waits for the younger, and for funds the younger waits for the older. `try_funding` has the younger give way only after its whole wait.

**No fix was tried.** The younger could die at once as `contended` whenever `gives_way` holds, and try again later. To refuse it for good at once would be wrong if the older then fails.

**Test.** None. `harbourline sim --seeds 7209697` shows it.
