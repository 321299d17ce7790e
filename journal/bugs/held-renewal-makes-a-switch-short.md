# A renewal that was held up made a switch a short one

**Fixed.** A tester found it with `ends10-held-renewal-lets-offers-trade-past-their-switch`.

**How it showed.** A setting for 5 s arrived 4.8 s late, and rightly left the switch's time as it was. An ioc that was sent 500 ms after that time still traded.

**Cause.** The ledger took each setting for the choice of the time. A switch that was chosen so late [waits as a cancel-all does](short-switch-waits-as-a-cancel.md).

**Fix.** Only a setting that moves the time counts, for an account's switch and a session's. It costs nothing.

**Test.** `a_setting_that_leaves_a_switchs_time_as_it_was_does_not_make_it_a_short_one`, in `market`.
