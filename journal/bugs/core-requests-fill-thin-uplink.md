# A member filled its own uplink with requests, and never caught up

**Found by** a reading of [the fix for slow links](core-thin-link-catch-up-stops-group.md), and then shown in the replica's test network. It was not run on real peers.

**How it showed.** A member came back 10 MB behind, under load, with 2 Mbit/s down and 256 kbit/s up. It stood at height 275 of 6,624 for five minutes after the load had ended. At 512 kbit/s up it gained about five commits a second.

**Cause.** A request lists up to 2,048 blocks that the member holds, which is 64 KiB, and the group's new blocks soon give it that many. Such a request to each of three members took longer to send than the longest wait for an answer,
so repeats queued without end. The time spent in that queue also made the answers as small as they can be.

**Fix.** A repeat lists 128 blocks, and so does a request after an answer that took over half a second. Each quick answer doubles that again. The first page holds the gap, however short its list is.
A member that holds up to 512 lists them all, as before. A page always takes in one whole round, so that a liar's twins cannot make it empty.

The member was then level within a minute of the load's end, also at 128 kbit/s up.

**Cost.** More pages on slow links. With a fast uplink and 2 Mbit/s down, a catch-up took as long as before.

**Test.** `g3_a_member_does_not_fill_a_thin_uplink_with_its_requests` in `crates/replica/src/tests/scenarios.rs`.
