# An edit never counted a fill that settled before its answer, or two edits back

**Fixed.** A tester's recorded load found it, and `record10-edit-never-counts-a-fill-that-settled-first` shows it, also with `--chain`.

**How it showed.** After one cut, the edit of a bid that had traded 4 of 10 read for good as 0 filled, 10 remaining and nothing in doubt. A bot that placed the rest bought 14.

**Cause.** The ledger fixed the count when the fill fell into doubt, and wrote it when the edit had closed. The client added only trades after that record, so one in between was in neither. And a second edit took over the first's count without its doubt, so nobody looked at all.

**Fix.** A count is what has traded and what still may, and both pass down a chain. Given any doubt, a client counts anew from the old orders' own closes ([2040](../2040-a-count-has-two-parts.md)).

**Cost.** An edit of an edit whose count is in doubt is left unplaced. Each link of such a chain takes a read one more walk back through history.

**Tests.** `an_edit_states_what_the_orders_before_it_trade_or_that_this_is_in_doubt` in `market`, and `test_a_chain_of_edits_counts_a_fill_in_doubt_whenever_it_settles`.
