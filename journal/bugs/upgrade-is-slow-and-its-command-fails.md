# An upgrade stops a large book for long, and its command can fail as it succeeds

**Open.** Both were seen from format 6 to 7.

- A group replays its log and exports its state twice. With 2 million offers that [stopped trade for 98 s](../1220-the-one-books-gate.md#the-upgrade), on busy cores. Only format 6 does that, and from format 7 [the pause was 14 s](../1821-the-pause-from-format-7.md).
- `member upgrade`, run while its peer was switching, [failed with "No such file or directory"](../1350-two-tests-that-depended-on-luck.md), though the peer upgraded. Python's fixture ignores that failure.

**Test.** None. The first is a time, and the second a race.
