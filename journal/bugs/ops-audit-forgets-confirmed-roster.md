# ops-audit-forgets-confirmed-roster: the audit forgot that the members were confirmed

**Who found it.** An independent test of the operator's tools.

**How it showed.** Seconds after an audit that both groups had confirmed, `audit --asset BTC` failed with EUR down.

**Cause.** It saved the roster with no date.

**Fix.** It dates the roster when a second group has answered.

**Cost.** None.

**Test.** `one_asset_is_audited_with_its_totals_while_another_group_is_down`. It expected the failure; it now expects success, and the failure once
the roster file is gone.
