# Switches that fired amid fills took gigabytes

**Found by** an independent test under load.

**How it showed.** 2,048 settings of 0 ms, amid 4,096 fills, took 1,795 MB on every member and stalled them for 11 s. Now that is 146 MB and 1.0 s, in a debug build.

**Cause.** Only cancel-alls counted against a limit. Each firing kept its own copy of every trade, and each commit copied every stop and counted its orders anew.

**Fix.** An owner's stops share one list of trades, and an order's end lowers their counts. Stops have a budget (B5). A firing cannot be refused, so arming is, once an owner has its share of stops under way (B4).

**Cost.** A switch that has fired 256 times during one stuck fill cannot be armed again until that ends. Cancel-alls still run.

**Test.** In `market`: `piles::stops_amid_fills_make_no_large_commit_or_state` and `piles::shares::a_switch_that_keeps_firing_amid_a_stuck_fill_is_no_longer_armed`.
