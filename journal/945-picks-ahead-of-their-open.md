# Picks that come ahead of their Open

## The problem

A keeper that pays for a sweep's leg picks bids as it locks the funds. Their group must set them aside at once, since a ruling that ends
one may follow. But if a third group is the home, the picks can come before the fill's Open, or with none ever.

## Options

| Option | Why not |
|---|---|
| The keeper picks only when the sender asks | Two more commits for every sweep that sells. |
| The sender reads no further replies until the Open comes | One sweep would stop all of that keeper's markets for up to 2 s. |
| File the picks under the fill, with a stand-in for its Open | An over-faulted keeper could name the next fill of a sound group, which would then settle against the stand-in. |
| Free them only after 2 s, as designed | The keeper may take the lots back sooner and pick them again. That fill would come out short, and put the market down. |

## What we chose

Picks are set aside in a *batch*, by fill and keeper, of which nothing else knows. They join the fill only as it is granted, and are checked against
the real Open then. The keeper says `Unswept` before it picks the same lots again, and a batch that no grant has used in 2 s is freed. The keeper's own
asks go the same way, so one piece of code grants on both sides, and only the group that makes a leg refuses it.

One time dates a whole grant, and it can be no earlier than any payer's lock. So a sweep cannot be dated back to its pick, as
[other fills are](956-a-late-grant-is-dated-at-its-pick.md). If a picked offer has expired by the grant, the attempt dies and is retried.
