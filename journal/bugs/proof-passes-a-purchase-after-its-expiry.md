# A proof of a limit passed a purchase that was dated after its expiry

**Fixed.** A tester found it by reading. It takes format 7's history, or a keeper with several faulty members.

**How it showed.** `prove limit` said that an ioc had kept to its expiry, though its trade was dated later.

**Cause.** The proof ignored the expiry of an order that never rests, as older formats did once it was admitted. And a late date is excused by a pick that was in time, but a buyer's claim was taken for the pick. That is opened before the book has seen the order (D6).

**Fix.** Every order's expiry counts. The book dates what a buyer takes, so that date is the pick's.

**Cost.** The proof now also fails for an ioc that an older format let trade after its expiry.

**Test.** `a_buyers_claim_does_not_excuse_a_trade_after_its_expiry`, in `market`.
