# A funded order was refused while a replacement waited for a fill

**Found by** an independent test on real peers. It needs no fault.

**How it showed.** A maker with all its funds on offer cancelled one offer and placed it again, while it moved another that a fill held. The new order was refused as `insufficient_funds`, in 5 of 6 tries.

**Cause.** Once its old offer was closing, a replacement kept its whole escrow from the free balance, though the held part was still in escrow. That part either comes back or comes off the new size.

**Fix.** It keeps only the most that it can lack, however those fills end. That is worked out again as each of them ends.

**Not chosen.** Letting the order wait for later replacements too. A maker that never stops moving its quotes would keep an unfunded order from its answer.

**Test.** `market` `endings::a_replacement_keeps_no_funds_that_its_old_offers_fills_still_hold`, and the one after it.
