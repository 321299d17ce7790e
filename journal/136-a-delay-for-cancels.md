# A delay for cancels

An order must be opened in its paying group before its claim can leave. A member there that has offers in the other group can send a cancel ahead of the claim. The victim got 10 fills
of 48 in the simulator, and 11 of 20 on real peers. No sealing helps, so a market may choose to make cancels wait. With 50 ms the victim got all 48, and all 20.

These were weighed on paper:

| Where to wait | Verdict |
|---|---|
| Before the request is admitted | A maker could send cancels ahead and void them at the last moment, by using their ids for something else. |
| In the offer, which stays claimable while it closes | The strongest. But a stop would no longer mean that nothing fills, and the auditor and every client would need a new state. |
| **After admission, among the actions that already wait for fills** | Chosen. No record changes, and the auditor needed nothing. |

A cancel that comes with the same request as 255 others must share their place in the line, or each would count the whole request against the bound on waiting actions.

The delay is in the genesis file as a last field that is left out when empty. A field in each market would have changed every released network's id.

Not solved: a maker can arrange in advance for an offer to end unless it acts, by a short expiry, a switch that it keeps renewing, or a replacement that it can still make fail. It then
takes the offer back by doing nothing. A least lifetime for offers would only make that work less often.
