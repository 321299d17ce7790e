# An edit that still waits as an outage ends loses its turn

**Open.** It came with [the line](../1510-one-line-for-each-book.md). A test of format 7's book showed it.

**How it showed.** An edit waits for its fence while the book is down. A later gtc comes to rest across the bid that the edit wants, and takes that when the book comes up.

**Cause.** Crosses are cleared before the line is scanned, and know nothing of it. Format 7 had such an edit hold in its turn among them.

**Not built.** Offers that cross should leave the book and join the line by their dates, so that one scan clears them. The gtc had its answer and the edit had none, so no answered order is passed.

**Test.** `known_issue_an_edit_that_waits_as_an_outage_ends_has_its_turn_among_the_orders_that_cross` in `book` is expected to fail.
