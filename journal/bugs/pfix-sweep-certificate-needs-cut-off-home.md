# A sweep's certificate needed its cut-off home in all groups but one

**Found by** an independent test of [the fix for fills of two groups](clients-panel-certificate-needs-cut-off-group.md) (`pfix-sweep-certificate-needs-cut-off-home`). Format 3 has it too.

**How it showed.** The panel committed a sweep of three groups while its home was paused. The record in the group that gathered the votes gave the certificate.
The other sound group's record did not: HTTP gave 504, `certificate` failed, and Python raised `Unavailable`. The fill itself stood.

**Cause.** The client asked for all the partners' records in one turn, and failed if one did not come. So it never looked inside the partner's Decided, which encloses the home's Open.

**Fix.** The last record of a panel's proof is the Decided that the group went by. It is now fetched before the other partners' records. Python takes its evidence from the HTTP API, which uses this code.

**Cost.** At most one more round trip, for the certificate of an appealed fill.

**Test.** `nor_does_that_of_a_sweep_in_the_group_that_did_not_gather_the_votes` in `crates/peer/tests/peers/panel.rs`. The older test fetched one record a turn, which could hide this. Both now fetch all that is asked for.
