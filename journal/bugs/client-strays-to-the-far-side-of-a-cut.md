# A cancel failed in a cut, though its group's brokers were listed

**Fixed.**

**Found by** a tester, with `reach8-cancel-fails-though-its-groups-brokers-are-listed`.

**How it showed.** BTC was cut off from the other groups, and a maker reached all 16 peers by URL. It listed its orders in all assets, and its cancel of an ask then failed with "no broker reaches the group".

**Cause.** The read of another asset moved the client to the far side. Further copies went to the brokers that had delivered last, which were all there, at about one a second.

**Fix.** From the third copy on, a copy goes to a member of the job's own group, unless the last one did. The second is chosen as before, so that a busy group's members do not get every copy that is sent for mere slowness.

**Cost.** Such a cancel still takes a few seconds.

**Test.** Python's `test_a_cancel_finds_its_groups_brokers_among_many_that_are_cut_off`.
