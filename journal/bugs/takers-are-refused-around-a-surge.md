# Takers are refused as a load begins, and for 5 s after a surge

**Open, and not traced.** Found by [an earlier tester's script](../1450-the-earlier-testers-scripts.md#what-got-worse), with one market at three sites on three cores.

**How it shows.** In the first 4 s of a load that the peers can carry, 27 and 4 of about 6,000 takers were refused as `overloaded`. In the first 5 s after a surge, 38% and 26% were not served, and later all were. The build from before [the valve](../1251-a-valve.md) ran beside it, and had none of either. Both keep the promise of 10 s. [Later runs on the final beats](../1480-the-scenes.md#a-market-after-a-surge) were worse: up to 10% at the start, and in one of 18, 79% unserved from 10 to 15 s after the surge, which breaks that promise.

**Likely cause,** by reading. A broker's window starts small and grows by round trips, both from quiet and after it has been narrowed.

**Test.** None.
