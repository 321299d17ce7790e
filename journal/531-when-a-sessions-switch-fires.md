# When a session's switch fires

## Problem

[Entry 530](530-a-switch-for-one-session.md) let a firing wait as a cancel-all that came at that moment would, so that a lapse was no quick way out of an offer.
But after an outage that moment is the group's return, and [a bid from 8 s after the switch was due still traded](bugs/dead-sessions-quote-trades-after-an-outage.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Begin the same wait before the commit's inputs | The wait lasts at least one more commit, and the late bid comes in that. |
| Keep the wait, and refuse claims that were placed after the time | A second kind of dead offer, which books and best prices would still list. It would rest on another group's clock. |
| Fire at the time, with no wait | A maker could see an order, and pass it with a setting for the next millisecond. |
| Refuse settings of under 4.5 s | A 7 s setting that a failover has held for 3 s would lose its request's orders. |
| Make the setting wait, and not the firing, as the account's switch does | Chosen. Both kinds now share the rule and the code that fires them. |

Each setting that changes the switch starts the wait anew. If only one that covers more orders did, a maker could move the time on by a few milliseconds again and again, and stop when it sees an order.

## Cost

- A switch that was set long before now keeps its time, so an order that was placed just before that time can miss the offer. The account's switch and an expiry do the same (J7).
- A setting that comes with under 3.5 s to go, plus the delay for cancels, makes the switch wait for that setting's turn. A broker that holds one back until then gains that wait, and no more.
- Both kinds share a commit's room for firings. The rest count as fired.
- The audit still does not check that a session's switch fires.
