# New files cannot be verified after a joining and handovers

**Found by** an independent test of listing.

**How it showed.** An asset joined, and each founder replaced two members. New and renewed files then got "cannot tell" offline.

**Cause,** from reading the code. `charters::enclose` adds the old charter after the check, with no voucher.

**Open.** No fix has been tried.

**Test.** None. One that replaced two members of only one founder of three did not show it.
