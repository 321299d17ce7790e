# ops-upgraded-audit-refuses-named-auditor: an older network's opening balances come only whole (no fix)

**Who found it.** A second independent test of the operator's tools.

**How it showed.** On a network founded before format 3, an auditor whom all BTC custodians had named was told that three must name it.

**Cause.** Such a genesis file has one hash of all assets' opening balances. No part can be proved against it, and the whole shows the other assets'
accounts, so it takes leave from every group.

**Fix.** None is possible without a new genesis file, or showing other assets' accounts. The message now says why, and names `--opening`.

**Cost.** None.

**Test.** `known_issue_a_network_founded_before_format_3_has_no_part_for_one_assets_auditor`, which is expected to fail.
