# An ioc traded after its expiry

**Fixed.** [A tester's check](../1460-the-outside-check-of-format-7.md) found it.

**How it showed.** An ioc traded 271 ms after its expiry.

**Cause.** That expiry bounded only its admission, and the book never heard of it.

**Fix.** Its entry has the expiry, and the book heeds that as it does a gtc's. An ioc whose life is shorter than its way to the book now gets nothing.

**Test.** `an_ioc_does_not_trade_after_its_expiry_though_it_has_waited` in `market`.
