# An upgrade stops a large book for long, and its command can fail as it succeeds

**Partly fixed.** Both were seen from format 6 to 7. The first is open.

- A group replays its log and exports its state twice. With 2 million offers that [stopped trade for 98 s](../1220-the-one-books-gate.md#the-upgrade), on busy cores. Only format 6 does that, and from format 7 [the pause was 14 s](../1821-the-pause-from-format-7.md).
- `member upgrade`, run while its peer was switching, [failed with "No such file or directory"](../1350-two-tests-that-depended-on-luck.md), though the peer upgraded. We did not find the step that fails. But whichever does, the command now looks whether the directory has passed to the staged program's format, and then says that the group has already upgraded. So it does once the peer runs that format, where it said that the program was the wrong one.

**Test.** The first is a time, and has none. For the second, Python's fixture ignored any failure of the command, and now accepts only that one. `test_staging_after_the_switch_says_that_it_is_done` shows the case that is no race.
