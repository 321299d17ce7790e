# A short group stops itself with a checkpoint

**Fixed.** A tester found it with `ops10-short-group-dies-of-its-own-checkpoint`. No release has the trigger.

**How it showed.** Two members had 3 MB free, which is room for thousands of cancels, and less than a checkpoint of their 60,000 offers. They stopped 30 s later, and again at each restart. Nobody could cancel.

**Cause.** A short group [asks for a checkpoint every 30 s](group-stays-short-after-a-flood.md), and any failed write stopped a peer. A restart replays the round that asks.

**Fix.** The store leaves out a member's own checkpoint that does not fit, whoever asked for it (K3). It looks before each chunk, and leaves as much free as it has taken, up to 64 MiB, since the log must not meet a full disk meanwhile. The member keeps its log and its older checkpoint.

Not asking was the other way. But any two members can ask, a member does not know the others' free space, and a checkpoint that falls due in the usual way would still have stopped it.

**What it costs.** The log of such a member is not dropped until one fits. A member that is far behind, and has no room for the checkpoint that it has fetched, still stops, since it can do nothing without that.

**Test.** `a_checkpoint_that_would_fill_the_disk_is_left_out_and_the_next_is_saved` and `members_with_no_room_for_a_checkpoint_keep_their_logs_serve_cancels_and_save_a_later_one`.
