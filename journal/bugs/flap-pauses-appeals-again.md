# A partner whose link flaps keeps fills in doubt past 10 s

**Fixed in format 5, whose [marks](../300-appeals-by-marks.md) need no pause.** It came with [the pause of appeals](core-healed-split-holds-escrow-on-few-cores.md).

**Found by** an independent test of that fix (`flap-pauses-appeals-again`).

**How it shows.** A group has 5,120 fills in doubt, and gets its quorum back. The link from its partner comes up for 150 ms every 4.9 s. The last fill ends 14.4 s after
the healing. With that link simply down it takes 1 s.

**Cause.** Each full batch that the partner acknowledges pauses the appeals for 5 s more (P8). That shows that our stream drains, but the fills end by the partner's.

**Tried.** Only the first answer paused the appeals. The script then took 4.8 s, and the test below passed. But the case that the pause is for got worse: 15,360 fills
in an even split, with 16 peers on one core of a busy machine.

| | Seconds until no fill is open, in alternating runs |
|---|---|
| With renewals | 11, 13, 28 |
| With one pause | 35, 34, 12 |

If the streams have not drained when the pause ends, every fill appeals alone, and that takes the time which the streams need. A starved machine is likelier than a link that
flaps one way at that pace, so the renewals stay. A bound on the sum of a fill's pauses would have the same cliff.

**Not tried.** Ending a pause once the partner has been silent for 2 s or so, which tells the two cases apart. It needs a timer for each link, in the checkpoint.

**Test.** `commit` `a_partner_whose_link_flaps_holds_up_no_appeal`.
