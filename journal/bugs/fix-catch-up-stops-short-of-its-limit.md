# fix-catch-up-stops-short-of-its-limit: a gap of 3,700 changes stopped the gateway

**Who found it.** An independent test of the FIX gateway.

**How it showed.** After 1.66 million quotes in 3,744 changes a fill was never reported. The gateway fetched the gap 20 times and exited with all its
sessions.

**Cause.** It left the gap to the client's watch, which holds all of it in memory and gives up at 256 MiB. The gateway took that for pruned history.

**Fix.** `catch_up.rs` walks back keeping only where each page starts, and the pages of the first 32 MiB, and then fetches forward. It keeps its place
through errors, and takes pages of any length, since a broker may cut one short. The watch starts only at the head. The limit of 100,000 changes is
gone, and only denied history counts toward stopping.

**Cost.** A gap is fetched twice beyond its newest 32 MiB. Each start or restart of a watch takes one more read.

**Test.** `a_gap_of_a_gigabyte_comes_once_and_in_order_through_pages_of_any_length`.
