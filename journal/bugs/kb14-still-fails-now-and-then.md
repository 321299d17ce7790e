# A failover between sites still fails takers now and then (KB14)

**It is open, and not traced.**

**Found by** running `stress-kb14-pause-refuses` again, and its drill with other seeds.

**How it shows.** In seven runs at `e6c2425` and `d1de8f1`, on a shared machine, 0, 0, 0, 0, 1, 217 and 394 of about 97,000 takers failed. The one was `fill_aborted`. The reasons of the two larger counts were not kept, and the seed of the largest then gave 0, 0, 0 and 1.
Two runs of that seed at `355c9a9` failed none, which is too few to say whether this is new. Their median taker took 719 and 731 ms, against 807 to 827 ms at `d1de8f1`. Which fix costs that is not known.

The drill `failovers_on_long_links_abort_no_fill_that_waits_for_rivals` passes with its own seed. With 8 of 24 others, one to seven fills are aborted.

**Test.** `sim` `known_issue_failovers_on_long_links_abort_a_few_fills_that_wait_for_rivals`, which is expected to fail.
