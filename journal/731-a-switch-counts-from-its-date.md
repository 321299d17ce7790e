# A switch counts from its date

**Problem.** A broker that held a dead program's last renewal for 7 s [kept its quotes for 7 s more](bugs/held-renewal-puts-off-a-switch.md), on real peers.

| Option | Verdict |
|---|---|
| Count from every stamp's time | Tried earlier. 13 of 83 ledger tests failed, since a stamp is behind the group's time, by any amount. |
| A new action that names a time | Not built. A group of format 5 drops it, so a client would have to know each group's format. |
| Use `FirstTried`, which means nothing without a client id | **Chosen.** Format 5 takes it and counts from the commit, as before. |

The date is the latest that the group's time can be: its last answer's time, plus all that has passed since that question was put. So no broker can have a switch fire early. It can make it late only by as long as it held a question that the program lived to see answered.

A switch is due at its date plus its span, but no later than with no date. Nor does a date bring an armed switch forward. Otherwise a held renewal could undo another program's later one, and fire the switch of a live account.

At first a date also counted when no switch was armed. That [left quotes with no switch](bugs/arming-succeeds-already-spent.md), so now it counts only in a renewal.

**Cost.** 8 bytes in an arming. If the group's time leaps between a client's last answer and its arming, the leap counts against the span.
The audit keeps two bounds for a switch's time. They differ only if a dated setting follows one that history has dropped (K9).
