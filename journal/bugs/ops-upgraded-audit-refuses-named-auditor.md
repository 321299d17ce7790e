# ops-upgraded-audit-refuses-named-auditor: an older network's opening balances come only whole (no fix)

**Open.**

**Who found it.** A second independent test of the operator's tools.

**How it showed.** On a network founded before format 3, an auditor whom all BTC custodians had named was told that three must name it.

**Cause.** Such a genesis file has one hash of all assets' opening balances. No part can be proved against it without its neighbours, and the whole shows the other assets'
accounts, so it takes leave from every group.

**Fix.** None is possible without a new genesis file, or showing other assets' accounts. The message now says why, and names `--opening`.

**Tried.** The hash is BLAKE3, which is a tree over chunks of 1 KiB. So a prototype cut the file down to the chunks that hold one asset's keys and amounts, with the hashes of the rest, and that did verify against the genesis hash.
But formats 1 and 2 sort the file by account, so a chunk mixes all assets, and it must be shown to be hashed. Of 10,000 accounts with EUR, the proof for BTC showed the key and EUR balance of:

| Accounts that hold BTC | EUR balances shown |
|---|---|
| 1 in 2 | 10,000 |
| 1 in 10 | 9,737 |
| 1 in 100 | 2,790 |

That is the leak which the refusal prevents. A proof that shows nothing would need a zero-knowledge proof of the whole hash. Taking the part on the custodians' word would let those who are audited choose where the audit starts.

**Cost.** None.

**Test.** `known_issue_a_network_founded_before_format_3_has_no_part_for_one_assets_auditor`, which is expected to fail.
