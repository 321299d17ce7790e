# After the retention is raised, pruned history is missing for good

**Fixed.**

**Found by** an independent test of format 6.

**How it showed.** All four members had pruned, and then got a larger retention. Each said for good that it lacked the pruned commits, so the alerts never cleared. Beside one dead member, none that restarted was ready.

**Cause.** A member rightly wants back what it has pruned once it has room, since another may keep it. Nothing told a gap that all had pruned from a loss, but for a nearly full retention. And the others' denials were kept only in memory.

**Fix.** A member *writes off* what lies below its first commit once all three others have denied it, and it is gone on purpose: by its own note, or by the word of two mates if it has lost no file itself. That is kept on disk. It still asks for those commits, but neither counts them as missing nor waits for anyone over them.

| Option | Verdict |
|---|---|
| Never want back what was pruned | Raising a retention is how a second member comes to keep old history. |
| Write off on its own note alone | A larger retention often comes with a new disk, which has no note. |
| Write off any first gap that all deny | That would hide a loss from every disk. |

**What it costs.** If the only member that kept old history is wiped, it now comes back with a higher `first_height` and no alert, since that looks like a new disk. That [lost history](new-key-writes-off-the-only-history.md), and the rule has since changed.

**Test.** `what_all_have_pruned_is_neither_missed_nor_awaited_once_the_retention_is_raised`, and `what_was_pruned_and_written_off_is_known_under_any_later_retention` in `store`.
