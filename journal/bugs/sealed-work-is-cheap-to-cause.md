# Sealed work is cheap to cause

**Open.** Both cases are known from the designs' own reasoning, and neither has been run or timed.

- Keys cost nothing, so a flood can fill [the table of known sealers](../1051-known-sealers.md). Later traders then share the guests' 8,192 places for up to two days, and cost a member more.
- A lying member can have [one commit run 262,144 units of sealed work](../1052-seals-in-a-block.md), if every seal holds a sweep. Charging opened seals to the next commit's budget would bound that.

**Test.** None.
