# door-broker-crashes-the-audit: a broker could crash the audit

**Who found it.** An independent test of what strangers can do at each door.

**How it showed.** `[]` from `/v1/network` made `audit --from --key` abort, and 200 MB of numbers took it past 3 GB.

**Cause.** The answer was read into a JSON tree and indexed. Any answer could have 1 GiB.

**Fix.** Each answer has a type, and at most 4,096 extracts. Only opening balances and commits may pass 64 MiB.

**Cost.** None.

**Test.** A case of `a_broker_cannot_cut_an_audit_short_or_have_a_group_blamed`.
