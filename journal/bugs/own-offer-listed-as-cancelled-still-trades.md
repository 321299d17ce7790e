# An offer that an answer listed as cancelled could still trade

**Found by** the outside checker ("answers tell all"), on the day that an offer's end began to wait behind earlier orders. It was never released.

**How it showed.** `own_offers_cancelled` named an offer that others then took, even whole, for the market's delay after that answer.

**Cause.** The order is answered when its fill settles, and the offer's delay only begins then. Every client showed the record's list of offers that gave way as offers that were cancelled.

**Fix.** A client [asks the offer's own group](../249-ask-before-calling-an-offer-cancelled.md), and lists the offer as cancelled once it has closed. One whose end it cannot learn is under `own_offers_ending`.

**Cost.** Such a call waits for the delay, and makes a read for each offer. No certificate waits.

**Test.** `test_own_offers.py` in the Python client, which also tries the command and HTTP. The outside checker holds each broker's list against history.
