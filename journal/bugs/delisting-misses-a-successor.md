# `market delist` now and then ends the wrong market, and fails

**Fixed.**

**Found by** `test_seatless.py`, which failed now and then at its delisting.

**Cause.** The command looked the name up in its own peer's ledger. That may lag behind its group, and the group behind the other's word that a successor is open. It then moved the old market, found the successor, and failed on purpose.

**Fix.** It first reads its group's listings through the group's order. For a market of that name which its peer does not know to be open, it reads the other group's too, and waits until its peer has heard. A group that gives no answer in 1.5 s is passed over, so a market can still be halted while its partner is down.

Counting every successor that its own group has opened was not chosen: `halt` would then miss the live market while the other group has yet to agree.

**Test.** `test_seatless.py`. The lag cannot be made on purpose in a network that takes no injected faults.
