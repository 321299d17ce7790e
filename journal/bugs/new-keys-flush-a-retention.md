# New keys with no funds flush a retention

**Partly fixed:** such keys push nothing out any more, but can keep their allowance spent.

**Found by** a tester, with `ledger8-new-keys-flush-a-retention`.

**How it showed.** A stranger sent 400 requests, each from a new key with no funds. Each began with a setting of the switch or a grant, and went on with 249 orders. The orders were refused and kept for good, and pushed a trade out of a retention of 4 MB.

**Cause.** The audit needs the signed request behind a change of keys or a first switch, so history keeps it whole. That was rationed for each account, and accounts cost nothing.

**Fix.** All owners with no funds share one allowance of 2 MiB, which they earn back in an hour (K9). Past it, a grant or a first setting is refused as `bond_needed`, and the request then passes like any other.

**Other ways that were weighed.** Dropping only the orders would break the request's signature. Refusing a setting that has other actions beside it would leave the flood of bare settings: 250,000 accounts with 64 grants each.

**What it costs.** A stranger can keep the allowance spent. Meanwhile nobody can grant a key or first set a switch in an asset in which they hold nothing. A stranger could already do that for good, by filling the room for 250,000 settings, but this takes only about 50 requests an hour. Accounts with funds are not affected.

Revocations must still run, so they can overdraw the allowance. By arithmetic, one for each grant that it paid for, each in a request of 16, comes to some tens of MB. No more is granted until that has been earned back. While it is spent, a revocation that shares its request with other kinds of action is refused, and must be sent by itself.

**Since then** a retention no longer counts what the allowance pays for, which is 5 MiB for as many requests, and the debt is capped ([1820](../1820-what-a-flood-may-cost.md)). A revocation may share its request with cancels and switches. A switch that is armed may be renewed after an upgrade, whose rows do not say that it was ever set.

**Test.** `new_keys_share_one_allowance_of_history_and_can_still_revoke_once_it_is_spent`.
