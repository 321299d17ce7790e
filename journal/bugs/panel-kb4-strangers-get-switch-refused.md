# A stranger's switches got another trader's refused

**Found by** reading the code (the second half of KB4), and shown by an independent test of the ledger (`panel-kb4-strangers-get-switch-refused`).

**How it showed.** After 32 of a stranger's switches in 2 s, another trader's switch of 200 ms was refused as `overloaded`.

**Cause.** A switch ends a fill at once, where a cancel-all lets it run for 250 ms. That lets a trader keep a book reserved for nothing, so the group rations it. When the ration was spent the group refused every short switch, and every order near its switch's time.

**Fix.** `Rule::SharedHaste`. Nothing is refused. Past the ration a switch allows a fill the same 250 ms. An account that has used the ration in the last 30 s may use only half of it, so one account cannot weaken another's switch.

**Cost.** While 16 or more funded accounts keep the ration spent, a fill that is under way at a switch may still be made in its first 250 ms. Checkpoints have a new section.

**Test.** `market` `switches::a_strangers_switches_get_no_switch_refused_and_make_no_taker_outlive_its_own`, which replaces a test that asked for the refusal, and `known_issue_a_fill_outlives_its_switch_once_many_accounts_have_spent_the_ration`, which is expected to fail.

**Not chosen.** A ration for each account alone. Keys cost nothing, and funds move between them in one commit.

**A slip.** The first form charged the debt after the fills had ended, under rules 3 too. An independent test of upgrades read that a log near the limit might then replay differently. No such log was made; the charge is back in its old place.
