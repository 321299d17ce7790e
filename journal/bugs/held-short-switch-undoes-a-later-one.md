# A held setting of a short switch undid a later one

**Found by** an independent checker of a load under faults, and shown by `held-short-switch-undoes-later`. It was never released.

**How it showed.** A maker set its switch for 1 s. An earlier setting for 3.4 s, of another session, then arrived and ran. The offer traded 1.5 s after the switch was due. An earlier setting for no time could also fire a later one.

**Cause.** Two changes met. Any session may renew a switch for the time that it was set for (O5). And a switch that could fire ahead of earlier orders is first armed for the latest that its turn can come (J7).
A renewal was judged by that armed time, which is the same for all short switches of an account with an open order.

**Fix.** It is judged by the signed time.

**Test.** `market` `endings::a_short_switch_is_renewed_by_another_session_only_for_the_time_that_it_was_set_for`.
