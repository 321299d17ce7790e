# A key with no funds filled history with settings of its switch

**Found by** reading the code (part of KB28), and shown by an independent test of the peers' doors (`door-unfunded-switches-fill-history`).

**How it showed.** One key with no funds set its switch 100,000 times, and every member kept every setting for good.

**Cause.** History drops what an unfunded key sends in vain, but kept these, because the audit needs a setting to justify a later firing. The firings were kept too.

**Fix.** `Rule::PassingSwitches`. Only an account's first request that sets its switch lasts. Later ones pass while it has no funds, and so do its firings. The audit counts the times that each account has been empty. If that has happened since the last setting that it saw, it takes the next firing on trust.

**Cost.** The audit cannot time that one firing. An account that never set a switch, or has had funds since its last setting, is checked as before.

**Test.** `market` `switches::history_keeps_only_the_first_setting_of_a_switch_that_guards_no_funds` and `a_switch_that_was_last_set_with_no_funds_holds_and_audits_once_there_are_some`. `audit` `a_switch_fires_that_was_never_set_or_is_not_due`.

**Not chosen.** A ration, as for grants: clients renew a switch in every group, also where they hold nothing. Letting the first setting pass too: a group could then close the offers of any account that was funded after founding, and pass its audit.
