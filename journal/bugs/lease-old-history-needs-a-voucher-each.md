# After one handover, each old header needs a voucher

**Open.**

**Found by** an independent test on real peers. It is a cost, and every answer was right. **Still open.**

**How it shows.** One working member of a group was replaced. Python's `fetch_order` for an order with 1,500 earlier fills then took 19 s, where it had taken 0.8 s. The command line's statement went from 0.3 to 5.8 s.

**Cause.** A header counts by its signatures only while all three signers hold their seats ([entry 252](../252-the-chronicle.md)). Two used to be enough, so this cost began with the second handover, and now begins with the first.
For any other header a client asks the present members, with one read for each height. Python has 64 of those under way in each group, and remembers the answers only until it is closed.

**Eased.** Python now trusts a header that a vouched one names as `previous`, as Rust does. For 900 fills in a quiet group, three reads each took 903 to 929 vouchers before, and 40 to 52 after. On a shared machine they went from 10.4, 6.8 and 6.3 s to 6.3, 2.0 and 2.0 s, against 0.3 s with no handover.
That gains little in a busy group, where other commits lie between an account's.

**What would fix it.** One read that vouches for many headers, or a path from each header to a root that present members have signed. Neither is built ([entry 390](../390-every-call-timed.md)).
Going back to two present signers would not do: a retired key and a liar can lead astray a member that has missed the handover.

**Test.** `test_known_issue_one_handover_costs_a_voucher_for_each_old_header` in `clients/python/tests/test_old_history.py` is expected to fail. It counts the reads for an order with 20 fills, no two in commits that follow each other: none before the handover, and one for each after it.
