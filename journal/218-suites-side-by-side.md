# Test suites side by side

**Problem.** CI took 27 minutes on 32 cores, and used few of them. `cargo test` ran over 60 programs in turn, then came Python's tests on one core, and then the page's.

| Option | Result |
|---|---|
| `cargo nextest`, a process for each test | Stopped after 10 minutes. The checker's forgery tests share one recorded run, so each of dozens started its own network, on the same port. Two FIX tests compiled and ran the same file at once. It is also minutes to install. |
| `cargo test -p` for each crate, at once | Each selection unifies features differently, and builds the dependencies again: 53 s for two crates. |
| **One build, and its test programs in lanes** | 594 s from a fresh clone, while other work kept the load between 20 and 95. |

The lanes are the tests on real peers, the outside checker, the other crates, Python on four workers, the page, the examples, the library in a new program, and the lints. Programs with real peers still run one
at a time, and all that only computes has a lower priority, since those tests have deadlines. That lane is the longest, at 393 s. Below 16 cores the lanes take turns.
The simulator's long loops of seeds use eight threads, and the soak's two cases are two programs, since each measures its whole heap. No seed, limit or workload changed.

**What running together showed.**

- Python's founded network picked free ports on 127.0.0.1 and let them go. Another test's outgoing connection could then take one, and the network never started. It now has a loopback address of its own.
- A test of upgrades waited for all four members to hold the signed export. On a busy machine three left without the fourth, as V3 allows. It now waits for three, and the fourth is the one that stays down.
- `a_member_jumps_a_plain_gtc_order_only_if_it_is_marked_as_a_quote` failed twice beside other work, and 198 runs on starved cores did not show it. It took any bid that rests for jumped. The second failure's bid had not claimed,
  since the ask's price had yet to arrive, and had ended 51 ms later, before its cancel. The test now counts a bid as jumped if it is still open after a second.
- `a_pruned_log_stops_growing_and_reused_files_hide_their_past` failed in two runs of four beside the other lanes. By reading, a log moves to its next file only once another thread has prepared that, which a busy disk delays.
  The store's tests now run before the lanes, with the disk to themselves as before. Their limits are unchanged.
