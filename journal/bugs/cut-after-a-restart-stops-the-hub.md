# A cut, soon after another member's restart, stopped the busiest group

**Partly fixed.** Found by [the outside checker on 40 machines](../1490-the-release-on-forty-machines.md#the-checker-beside-the-load), in two runs of two. A tester then showed it on one busy machine, with `group7-cut-after-a-restart-stops-the-hub`. That script passes on a quiet one with nothing fixed.

**How it shows.** One member of the hub lost power under load, and started again. About 21 s later another was cut off for 6 s. The group was silent for 14 s at half the peak, and for 40 s at the peak. Funds stayed locked for up to 19 s, books stayed crossed, orders were refused as `group_unreachable`, and 865 actions got no answer. Nothing was lost, and the audits passed.

**Causes,** from the members' status each second in a later run, and from reading:

- The first member [had not caught up](hub-refuses-while-a-member-returns.md). It replays its whole log, deaf to its mates, at 1.7 times real time, and then throws that away for their checkpoint. It fetches one answer at a time.
- Once it has all, `wait_for_third` has it wait 3 s for a member that it has heard from, though that one is gone by then.
- After its own stall the hub took all 59 other groups to be out of reach, twice. That [is fixed](own-stall-is-counted-against-others.md), and the run has not been made again.

**Test.** `known_issue_a_member_that_returns_waits_for_one_that_goes_meanwhile`, in `replica`, shows the second cause. Nothing shows the whole.
