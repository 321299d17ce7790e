# On slow processors, a surge can fill half of what the best rate does

**Open.** Found when a form of [1642](../1642-a-busy-groups-spare.md) failed `at_format_6s_speed::at_three_times_most_takers_fill`.

That test asks that the worst of three rates near 3,000 actions a second fill 70% of what 1,000 a second does. These are the takers that filled, at rates 20 apart. The test's own runs are bold.

| Build | At 940 to 1,060 | At 2,880 to 3,120 | Mean of those |
|---|---|---|---|
| `9b8c96b8` | 503, 485, 515, **418**, 513, 440, 510 | 386, 362, 380, 311, 390, **360, 382, 339**, 264, 357, 353, 354, 255 | 346 |
| With two members that always count as busy | 460, 478, 457, **501**, 505, 449, 463 | 291, 335, 424, 407, 346, **388, 338, 266**, 332, 409, 382, 349, 366 | 356 |

**So the test passes by the luck of its rates.** Its calm run is the worst of seven. Against their median, four of the first row's 13 rates are under 70%, and two are under 55%. Any change that deals the runs anew can fail it.

**Cause.** Not traced. [The valve](../1780-a-valve-driven-by-load.md) is where to look.

**Test.** None shows it. The test above [now takes many runs](../1981-the-tests-of-overload-on-many-seeds.md#takers-that-fill). Since copies are [ordered once](../1980-a-late-group-orders-each-copy-once.md), the mean is about 385, and the worst of 39 runs has 331.
