# Each expiry of a held offer scanned every open fill

**Found by** [a profile of a stalled hub](../427-what-a-hubs-host-waits-for.md).

**How it showed.** A backlog of fills made each commit slower, which fed the backlog.

**Cause.** To find the fills in which expired offers claim (O11), the ledger looked at every leg of every fill, at each such expiry and at each of their timers.
It also did not look at all for an offer that expired behind more than one commit can close. That one's claim ran on, and could take what was offered after its expiry.

**Fix.** The offer's own list of fills gives them, on both paths, and each timer names its fill.

**Test.** The third case of `market` `an_arriving_offer_does_not_take_what_is_offered_after_it_has_expired`. The time was not measured again. The profile's other scan, for the claims that an end must wait for, still walks the waiting claims once in each pass.
