# An edit that was placed too small was answered as resting

**Fixed.** A tester's recorded load found it, and `record10-edit-that-its-book-ends-is-answered-as-resting` shows it.

**How it showed.** A cut failed a fill that an edit had counted, so the ledger ended the edit. A buyer took one lot first. The answer said that 6 were resting, with no reason, in the commit that closed it.

**Cause.** Any order that others had taken was answered as of when it came to rest.

**Fix.** Such an edit is answered as it ends, with its reason, and its `filled` has what others took. To leave that out would have said that nothing traded, and a bot would have placed it again.

**Cost.** The answer does not list those trades, since their fills are their takers' and name other accounts. They are all at the edit's own price, so the libraries still give the cost. A read of the order has them.

**Test.** `an_edit_that_was_placed_too_small_is_answered_as_it_ends_though_others_took_of_it`, in `market`.
