# Cancel-alls for another market stalled a group

**Found by** an independent test under load.

**How it showed.** 16,384 of them, behind their owner's 8,192 iocs, left the group with no answer for over 30 s. The longest gap is now 0.7 s, in a debug build.

**Cause.** Each counted as one unit, but looked at all the owner's takers twice. Each ended at once, so the limit of 256 never applied.

**Fix.** A stop pays for the takers, held offers, waiting actions and replacements that it looks at (B5). With no room it waits as an end, and so counts as under way.

**Cost.** Past 256 they are refused, but a cancel-all for other markets still has room. A second stop of one owner may begin a commit or more later.

**Test.** In `market`: `piles::cancel_alls_do_not_each_visit_a_pile_of_orders_in_another_market` and `piles::shares::a_cancel_all_runs_behind_a_pile_of_them_for_another_market`.
