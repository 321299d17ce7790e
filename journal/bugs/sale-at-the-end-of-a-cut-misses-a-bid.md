# A sale at the end of a cut missed the price of an answered bid

**Fixed.** A tester found it with `record7-sale-at-the-end-of-a-cut-misses-an-answered-bid`.

**How it showed.** Near the end of a cut in a quiet market, a bid at 120 was answered as resting. A gtc to sell at 80 followed, and got 80.

**Cause.** The keeper took a bid as saved only if it arrived late. But a sender that was alone (D18) answered bids at once, so a bid from the outage's last moments ran as if it were new.

**Fix.** [A bid is answered as saved only once its book is sure to be down when it arrives](../1720-turns-through-an-outage.md#a-saved-bid-finds-its-book-down). The sender says so in its stream, and waits until what it had sent before is 2 s old.

**Cost.** A bid from the first 4 s of a cut can wait up to 2 s for its answer.

**Test.** `a_sale_at_the_end_of_a_cut_gets_the_price_of_an_answered_bid`, in `market`.
