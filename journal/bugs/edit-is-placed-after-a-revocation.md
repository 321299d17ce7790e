# An edit is placed after its key is revoked, or its market halted

**Open.** Found by reading the promises beside rule O11, which allows it.

**How it shows.** An edit waits in its book for the fence. Its key is revoked meanwhile, or its market is halted, and its new order is still placed. The promises say that a revoked key does nothing.

Ending such an edit as it gets its row was not tried. An ioc that [traded after its expiry](ioc-trades-after-its-expiry.md) was of the same kind.

**Test.** `known_issue_an_edit_that_waits_in_its_book_is_placed_after_its_keys_revocation`, in `market`.
