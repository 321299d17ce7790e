# A liar could hold a member to an old checkpoint

**Found by** reading, in an independent test of the core. It was not shown on real peers.

**How it would show.** A member fetches a checkpoint that the sound members have since dropped. A liar offers it again and again and sends no chunk, and the member never catches up.

**Cause.** A member takes a newer checkpoint only when the present one has no source, and each offer or new link made its sender a source again.

**Fix.** A member that was given up on is asked again, but counts as a source only once it sends a chunk.

**Cost.** None.

**Test.** `a_member_that_only_offers_again_keeps_no_transfer_alive` in `crates/replica/src/checkpoint/transfer.rs`.
