# An open order lost its client id at the upgrade from format 4

**Fixed.**

**Found by** an independent test of the upgrade.

**How it showed.** After the upgrade a read by client id found no order, and a retry placed a second one.

**Cause.** Format 7 files orders' ids [apart](another-action-takes-an-orders-id.md), and the import took the term of a day for the sign of an order. But a crowded group of format 4 gave a dated order the term of a minute.

**Fix.** Once all rows are in, an open id of the short term moves to the orders' names if its action is an offer or a taker. Filing it under both names, as is done for ended ids, would break the rule that an open action has one entry.

**Test.** `market` `crowded_ids::an_open_order_to_which_format_4_gave_the_short_term_keeps_its_id`, which fails without the fix.
