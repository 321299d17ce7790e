# A bid traded after its own group had listed it as expired

**Fixed.** A tester found it with `ends10-bid-trades-after-its-group-lists-it-as-expired`.

**How it showed.** The sender's clocks were 0.9 s ahead, in a market with a delay of 1 s. A read listed no order, and a sale that was signed after that read filled the bid.

**Cause.** The book went by the keeper's clock, and the sender's `End` waited for the delay.

**Fix.** [The book goes by the later clock](../1921-an-asks-last-moment.md), and that `End` brings the sender's time. A pick in the hop before it arrives still binds, and is dated before the expiry.

**Test.** `a_fast_senders_bid_expires_with_no_delay`, in `market`.
