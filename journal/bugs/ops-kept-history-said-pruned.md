# ops-kept-history-said-pruned: history that one member keeps is called no longer kept (open)

**Who found it.** An independent test of the operator's tools.

**How it showed.** After two key changes, with one member keeping all history, `audit --from`, `trades`, `statement` and `prove` say that it is no
longer kept.

**Cause.** History that only retired keys signed needs two present members to vouch for its header, and "no voucher" is given as "no such history".

**Fix.** None yet. It shares its cause with KB8: members should keep each header's digest when they prune, so that all can vouch.

**Cost.** None.

**Test.** `known_issue_history_of_retired_keys_is_denied_if_one_member_alone_keeps_it`, which is expected to fail.
