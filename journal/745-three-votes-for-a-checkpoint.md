# Three votes for a checkpoint

**Problem.** A member gave up its log for a checkpoint with two signatures. If the other signer then retired, [nobody could take it](bugs/core-handover-leaves-one-holder-stuck.md), and three sound members stayed down.

| Option | Verdict |
|---|---|
| Answer the roll call only with a checkpoint that two stayers have signed | Every handover waits for a checkpoint, and a group with no room for one replaces nobody. It prevents the handover, and does not complete it. |
| Order the two signatures, so that a header dates them | A new record and a new kind of offer. |
| Save with two, and keep the older state until a third comes | The store would hold three checkpoints, and replay from one while it serves another. |
| **Save only with three** | Chosen, and the only one built. |

We had turned the last down, since a liar beside an absent member can then make the log grow. But that liar could as well stop the group, and a short disk refuses orders before it fills.

**The first version starved a slow member.** Two quick members asked for the next checkpoint while the third still encoded, and so dropped the draft that it was about to sign. In `k3_a_transfer_survives_forged_chunks_and_lost_links` nobody saved checkpoint 6, and the member that returned fetched two, on 4 seeds of 8, where it had on none.
A member that waits for votes now asks for no early checkpoint, and doubles the log that it lets pass.

**Cost.** With one member away, a checkpoint waits for the slowest of the other three, and one that a member leaves out is lost to all. The log is then longer for a while.
