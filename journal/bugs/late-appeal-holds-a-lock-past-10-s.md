# An appeal that waits for a slow partner comes too late

**Partly fixed:** for the group's own stalls. It came with [that wait](../1531-appeals-wait-for-the-slow.md). A tester found it with `reach8-growing-queue-holds-a-lock-past-10-s`.

**How it showed.** A queue built between a fill's two groups, so that acknowledgements came ever later. With a panel group 700 ms away, the seller's funds stayed locked for 10.3 s, where release 0.7.0 took 3.6. With all groups near and two stalls of 1.3 s, it was 11.1 s.

**Cause.** `Patience::left` puts the appeal off until 9 s less four round trips, by the median link. A quorum without the slow partner needs links beyond that median. It also goes by running time, so the group's own stalls add to the 10 s.

**Fix.** A fill's age is counted in group time. With two stalls the script's lock lasts 8.9 s.

**Tried for the far panel.** With the link that a quorum needs in place of the median, the lock still lasted 10.2 s. That was not traced, and the change was not kept.

**Test.** `nor_does_it_if_this_group_stalls_meanwhile`. The far panel has none, since the engine's rig gives all links one delay.
