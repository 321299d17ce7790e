# A stranger's switches got another trader's refused

**Found by** reading the code (the second half of KB4), and shown by an independent test of the ledger (`panel-kb4-strangers-get-switch-refused`).

**How it showed.** After 32 of a stranger's switches in 2 s, another trader's switch of 200 ms was refused as `overloaded`.

**Cause.** A switch ends a fill at once, where a cancel-all lets it run for 250 ms. That lets a trader keep a book reserved for nothing, so the group rations it. When the ration was spent the group refused every short switch, and every order near its switch's time.

**Fix.** `Rule::SharedHaste`. No switch is refused, and one that fires always gives up its fills at once. An account that has used the ration in the last 30 s has only half of it, so one account cannot spend another's share.
Past its share, an account's claims and its switch are kept 250 ms apart. A shorter setting waits for its last claim to reach that age. An order that would claim meanwhile, or that soon before the switch is due, is refused as `overloaded`.

**Cost.** While 16 or more funded accounts keep the ration spent, a trader whose switch is always under 250 ms away can quote but not take, and a setting of under 250 ms can be acknowledged that much later. Checkpoints have two new sections.

**Test.** `market` `switches::a_strangers_switches_get_no_switch_refused_and_make_no_taker_outlive_its_own`, which replaces a test that asked for the refusal, `no_fill_outlives_its_switch_once_many_accounts_have_spent_the_ration`, and the two `past_the_ration` tests.

**A first form** let a fill run for its 250 ms once the ration was spent. It could then be made after the switch had fired, which format 3 never allowed.

**Not chosen.** A ration for each account alone. Keys cost nothing, and funds move between them in one commit.

**A slip.** The first form charged the debt after the fills had ended, under rules 3 too. An independent test of upgrades read that a log near the limit might then replay differently. No such log was made; the charge is back in its old place.
