# Python passed a share's certificate with other positions

**Found by** reading the check beside Rust's.

**How it showed.** `verify_certificate` passed a maker's certificate whose `terms.positions` had been changed. A trade's id is made from its position.

**Cause.** The check compared the fill and the trades with the signed record, and not the positions.

**Fix.** Terms that state positions must equal the record's.

**Cost.** None.

**Test.** `test_a_maker_has_its_own_trades_and_certificate_and_no_other_makers` in `clients/python/tests/test_founded.py`.
