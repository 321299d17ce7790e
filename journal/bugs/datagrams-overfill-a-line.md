# A courier has a full line drop more than it used to

**Open.** [A second reading](../1860-a-second-reading-of-changed-tests.md) found that a test's limit had been raised to match [the new courier](../1740-a-link-chooses-its-way.md).

**How it shows.** Datagrams alone fill a simulated line with a queue of 80 ms. Between 2 and 3% are dropped, where release 0.7.0 had under 2% dropped. A real link leaves such a line to TCP.

**Cause.** Not traced. It came with the window of RFC 9438.

**Test.** `known_issue_a_full_line_drops_over_two_percent_of_datagrams`, in `courier`, has the old limit.
