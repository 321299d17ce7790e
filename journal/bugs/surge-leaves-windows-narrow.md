# Two seconds after a surge, an order can still wait for a narrow window

**Open.** Found when the base of format 8 failed `two_seconds_after_a_greater_surge_waits_are_short_again` on the slower processors. That base changes no rule, but its other round numbers deal every simulated run anew.

**How it showed.** The test allows 500 ms to an action that is sent 2 s or more after a surge. One of its six rates gave 528 ms, and on later commits another gave 658 ms.

**It is no new fault.** Of 48 other rates from 1,100 to 1,899 actions a second, release 0.7.0 gives 556 and 496 ms at two, with a median of 222. The same rates at `da19de48` give at most 357, with the same median. So the test had passed by the luck of its rates.

**Cause.** Each slow order waited about 400 ms in its broker's line, and then took 200 to 250 ms. The members' processors had been idle for half a second by then. A window that the valve has narrowed stays so for 1.5 s after the last input was held back, and starts from nothing if orders were being refused.

**Tried,** each by itself on those 48 rates:

| Change | Median of the longest waits, ms | The worst |
|---|---|---|
| None | 222 | 357 |
| The oldest order goes first, also while orders are refused | 255 | 419 |
| Refusing ends once both lines are empty and have room | 247 | 402 |
| A window is no narrower than its given part, 600 ms after the last holding back | 210 | 779 |

None is better, so none was kept, whatever it might do to the test's own rates. The valve has to be driven by load, and not by these times.

[A valve that goes by load](../1780-a-valve-driven-by-load.md) passed this test in an early form, and failed it in the form that real machines needed. It was not kept.

Later runs over 500 ms had [another cause](../1981-the-tests-of-overload-on-many-seeds.md#the-spare): their broker was a resting spare that was behind. It now sends its clients away from 1 s behind, which is not enough. At `7f91e5e9` one rate of six gives 609 ms, through a spare that runs the surge's last large commits. A limit of 0.5 s cost a tenth of the surge's fills.

**Test.** `known_issue_two_seconds_after_a_greater_surge_an_order_still_waits`, with its rates and its limit unchanged. Few runs show it, so any change may hide it again.
