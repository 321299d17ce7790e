# A sale at the end of a cut misses the price of an answered bid

**Open.** A tester found it with `record7-sale-at-the-end-of-a-cut-misses-an-answered-bid`, which still fails on format 8.

**How it shows.** Near the end of a cut in a quiet market, a bid at 120 is answered as resting. A gtc to sell at 80 follows, and gets 80.

**Cause.** The keeper takes a bid as saved in an outage only if it arrives late. But a sender that is alone (D18) answers bids at once, so a bid from the outage's last moments runs as if it were new, and takes the later ask. The sender should mark such bids. That was not tried.

**Test.** `known_issue_a_sale_at_the_end_of_a_cut_misses_the_price_of_an_answered_bid`, in `market`.
