# A cut, soon after another member's restart, stopped the busiest group

**Open, and not traced.** Found by [the outside checker on 40 machines](../1490-the-release-on-forty-machines.md#the-checker-beside-the-load), in two runs of two.

**How it shows.** One member of the hub lost power under load, and started again. About 21 s later another was cut off for 6 s. The group was silent for 14 s at half the peak, and for 40 s at the peak. Funds stayed locked for up to 19 s, and orders were refused as `group_unreachable`. Nothing was lost, and the audits passed.

**Likely cause.** The first member [had not caught up](hub-refuses-while-a-member-returns.md), so only two could work. We kept no logs that show its state. If it was ready, then one fault alone broke the promise of 10 s. Either way, the silence outlasted the cut by 8 and 34 s.

**Test.** None.
