# The audit failed on the first switch of an account from format 2

**Found by** an independent test of the operator's tools (`ops-audit-fails-first-switch-after-upgrade`). No release had it.

**How it showed.** An account had granted a key under format 2. It later armed its first switch with no funds there, traded, and the switch fired. A minute on, the audit failed for good: its orders were "stopped without cause".

**Cause.** History [keeps only the first setting](door-unfunded-switches-fill-history.md) of a switch that guards no funds. The ledger told a first setting by the height of the last, and the upgrade from format 2 gives a height to every account with settings.

**Fix.** It goes by the last setting's session, which only a real setting has.

**Cost.** None.

**Test.** `market` `switches::history_keeps_the_first_setting_of_an_account_that_had_only_granted_a_key_under_rules_2`.
