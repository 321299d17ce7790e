# A cut, soon after another member's restart, stopped the busiest group

**Partly fixed.** Found by [the outside checker on 40 machines](../1490-the-release-on-forty-machines.md#the-checker-beside-the-load), in two runs of two. A tester then showed it on one busy machine, with `group7-cut-after-a-restart-stops-the-hub`. That script passes on a quiet one with nothing fixed.

**How it shows.** One member of the hub lost power under load, and started again. About 21 s later another was cut off for 6 s. The group was silent for 14 s at half the peak, and for 40 s at the peak. Funds stayed locked for up to 19 s, books stayed crossed, orders were refused as `group_unreachable`, and 865 actions got no answer. Nothing was lost, and the audits passed.

**Causes,** from the members' status each second in a later run, and from reading:

- The first member [had not caught up](hub-refuses-while-a-member-returns.md). It replayed its whole log, deaf to its mates, at 1.7 times real time, and then threw that away for their checkpoint. It fetched one answer at a time.
- Once it had all, it waited 3 s for a member that it had heard from, though that one was gone by then.
- After its own stall the hub took all 59 other groups to be out of reach, twice. That [is fixed](own-stall-is-counted-against-others.md), and [on forty machines](../1871-format-8-on-forty-machines-again.md#faults-and-sweeps-at-the-peak) the hub no longer stops, though a lock lasted 11.4 s.

**Fix.** [Entry 1760](../1760-coming-back-under-load.md). The member asks for a checkpoint while it replays, and the others make a fresh one at full speed. It fetches while its ledger runs. Each mate says at once what it knows of the member's past, so one that goes later is not waited for.

**Cost.** More restarts leave a gap in the member's history, which it must fetch before it is ready. A liar can bring about a checkpoint once a minute, where it could once in five.

**What stays.** The script passes on quiet cores, three times in three. It still fails on cores so busy that the hub's members get 0.15 of one each. The member then works after 17 to 21 s, where it took 33, and reads go unanswered for 14 to 22 s, partly while the group commits. That has no test.

A mate that connects and then says nothing at all is still waited for, for 3 s. It cannot be told from one that is paused and holds this member's last block.

**Tests.** Those in `replica`'s `coming_back.rs`, and `a_member_that_returns_does_not_wait_for_one_that_goes_while_it_catches_up`. That replaces an expected failure in which the mate went before it had said anything, and which no rule could pass together with `an_unsent_block_waits_for_the_third_member_who_has_its_twin`.
