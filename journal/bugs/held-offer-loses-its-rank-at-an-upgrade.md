# An offer that a fill holds at an upgrade loses its rank

**Open.** It is [a limit of the design](../957-no-book-outlives-an-upgrade.md) that the manual did not state. The changelog of release 0.7.0 says that offers keep their places.

**How it shows.** An offer that an undecided fill still holds, when its turn comes to enter the new book, enters only once that fill has ended. It is then behind the others at its price.

From format 7, a bid's replacement also ranks by its receipt, which came one exchange after it had come to rest.

Entering such an offer at its rank, with those lots picked, was not tried.

**Test.** None.
