# A sweep's locks still pass 10 s between distant sites

**Fixed in format 5, by [marks](../300-appeals-by-marks.md). Seven changes to the waits had been tried, and none brought it under 10 s.**

**Found by** an independent test of [the wait for a rival](core-sweep-appeals-duel-between-sites.md) (`sweep-duel-outlasts-the-patience`).

**How it shows.** Of seven groups, a sweep's home is cut off and one of its maker groups hears nobody. The other five are a quorum. With round trips of 280 ms, offers stayed reserved for over 10 s in 3 tries of 9, and
for up to 19.8 s. Before that fix it was 8 of 9. On busy cores it also showed at 200 ms, and once at 150 ms. With the home alone cut off, at 300 ms, one run of three took 11.1 s. No fill split.

**Cause**, by reading. The groups that are out keep their turns at the panel, and the deaf one's Prepare still gets promises. An appeal that has not ended when the wait runs out is back in the duel.

**Tried.** The longest hold in seconds, over 24 phases of the ledger's test. A hop includes its commit.

| Change | One deaf, 300 ms a hop | 400 | 500 | 600 | None deaf, 600 |
|---|---|---|---|---|---|
| None | 12.1 | 16.8 | 13.4 | 13.2 | 17.8 |
| Make way for 3 s longer | 12.4 | 23.8 | 12.9 | 29.1 | 12.9 |
| For 10 s longer | 12.5 | 13.6 | 12.9 | 15.3 | 12.8 |
| The backoff grows by about 150 ms a ballot, up to the next press | 14.0 | 12.2 | 12.0 | 14.9 | 13.9 |
| By 300 ms | 13.7 | 12.2 | 16.3 | 15.2 | 14.0 |
| By 300 ms, and past the next press | 11.6 | 12.2 | 16.4 | 19.9 | 15.4 |
| The same by 600 ms | 12.0 | 12.1 | 14.9 | 15.2 | 19.6 |
| By 300 ms, and make way for 3 s longer | 12.4 | 16.9 | 12.8 | 14.1 | 12.7 |

The figures move without a trend, so none was kept. What is likely needed is a turn that passes on when its owner does not propose, which changes the panel's rules.

**Test.** `market` `so_do_they_at_300_ms_if_a_second_of_its_groups_hears_nothing`.
