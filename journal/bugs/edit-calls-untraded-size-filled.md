# An edit called untraded size filled, and dropped it

**Found by** an independent test on real peers (`outside-edit-calls-untraded-size-filled`, `outside-fix-replacement-counts-untraded-size`). It needs no fault.

**How it showed.** An order of 10 BTC ended `closed` with 10.003 filled, when 0.032 was sold. Over FIX, an order with no fill was restated from 1.5 to 0.5.

**Cause.** A replacement counted all reserved size as filled, and an offer that claims one lot is wholly reserved. Clients added that count to `filled`.

**Fix.** A replacement is placed only once no fill holds its old offer, so `counted` is what traded (O3). If it is then not placed, its escrow says nothing of that, so Python's history reads its `Effects` record.

**Left.** A replacement from before format 5 keeps the count that its record gives.

**Test.** Python `test_edits.py`, with a fill that settles, one that is larger than the new size, and one that is aborted.
