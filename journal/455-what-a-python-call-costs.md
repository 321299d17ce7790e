# What a Python call costs

With 512 calls at once, Python's one core was the limit: an ioc took about 350 µs, and so did a quote through CCXT. The targets needed 30% less.

**Where it went.** The garbage collector took 38% of an ioc's time and 28% of a quote's, timed by `gc.callbacks`. Profilers hide that, since they charge it to whichever function allocates.
It freed almost nothing. It walked the objects of the calls that were waiting, and those of answers that nobody read. So the aim became fewer objects alive for each call.

| Change | Iocs | CCXT's quotes |
|---|---|---|
| A fill's proof and a certificate's extracts are verified as before, but become Python objects only when read | 0.85 (0.83 to 0.88) | |
| No generator-based context managers around a call, and one wrapper fewer | 0.95 (0.89 to 0.98) | 0.91 (0.86 to 0.97) |
| CCXT's settings are compared at each call, and parsed only after a change | | 0.88 (0.83 to 0.91) |
| A request's ids are worked out once, and its outcomes take fewer passes | 0.87 (0.83 to 0.92) | 0.94 (0.92 to 1.10) |
| A plain future in place of `shield`, for a shared read of a receipt | 0.92 (0.88 to 1.04) | |
| Arguments skip the test for `Fraction`, which goes through an abstract class, and other slow paths | 0.96 (0.91 to 1.08) | 0.99 (0.91 to 1.03) |
| Results are built with fewer closures, generators and dictionaries | 0.93 (0.88 to 1.01) | 0.98 (0.96 to 1.04) |
| CCXT's edit makes no closure, and `info` is written out field by field | | 0.90 (0.86 to 1.02) |
| **All, measured together** | **0.64 (0.61 to 0.67)** | **0.64 (0.63 to 0.67)** |

Each figure is CPU time for a call, as a share of that before the change: the median and range of four pairs of 3 s, with the calls of `bench/rates.py`.
Both of a pair ran at once on one core, so that they met the same noise, at a load average of about 45 on 32 cores. The steps multiply to more gain than the whole shows, so trust the whole.
The gain from the arguments is within the noise. Together, CCXT's iocs came to 0.68, and Python's quotes to 0.77.

Five runs of each in turn gave median rates of 1,918 and then 2,974 iocs a second, and 2,262 and then 3,048 quotes. Single runs varied twofold, which hid every single step.

| Not kept | Why |
|---|---|
| Verifying with the GIL released | A wrong guess. After these changes, the Rust library's own code is 5% of the process's time. Not built. |
| Hiding results from the collector | It needs unsafe code, which the workspace denies. The collector still takes a quarter to a third, so this is the next gain. |
| Changing the collector's thresholds | They belong to the user's program. |
| Caching parsed prices and sizes | The benchmark repeats one price, so it would gain more than users would. |
| Asking for the next page of open orders while the last becomes results ([patch](trials/python-next-page-early.patch), on `6bbfc784`) | For 10,000 orders the idle time fell from about 35 ms to 14, but three pairs showed no gain in the whole: 165 to 210 ms against 170 to 179. |

Reading all open orders or all history is no faster than before. Both spend their time making objects, spread over many functions.
