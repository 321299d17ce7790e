# A group that was down hid another group's history in Python

**Found by** an independent test of the fixes to the panel (`pfix-enclosed-pledge-hides-own-history`).

**How it showed.** The panel had decided a fill between BTC and EUR. EUR later replaced two members, and then went down. A maker's `watch_account("BTC", after=0)`, and its lists with `certificates=True`, raised `Unavailable`, though BTC was sound.

**Cause.** The broker adds EUR's pledge to the page, from the panel's decision or from its cache. Python wanted a voucher for every extract with retired signers before it read any, and only EUR could give that one.

**Fix.** A page, a stream, a fate, a fill and an action's answer each name their group. Another group's extract is used only if present members stand behind it, and otherwise counts as left out.
That group is waited for while it keeps vouching, or for 2 s of silence. The check then goes on in the background, so a slow group's voucher serves a later try. Each group has its own turns for vouchers.
The Rust client fetches one group's records at a time, and so has no such page.

**Cost.** While that group is down, a trade's `certificate` may be `None`, and about one page in each `timeout` waits 2 s.

**Test.** `test_another_groups_extract_that_nobody_vouches_for_is_only_missing` in `clients/python/tests/test_members.py`.
