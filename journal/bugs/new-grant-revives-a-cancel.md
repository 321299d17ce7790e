# A new grant revived a cancel that its revocation had barred

**Fixed.** Format 8 closed the case of a fast clock, as the last section says.

**Found by** a review of [entry 550](../550-what-a-revocation-bars.md), which had made cancels an exception.

**How it showed.** A key's cancel or cancel-all was held up, and the key was revoked and granted again. The cancel then ran.

**Cause.** A cancel need cite nothing, so it was let through whatever it cited.

**Fix.** It is refused if nothing in it is later than the revocation: its citation, its stamp's time, or its admit-by time less the admit window.

**Why not the citation alone.** A program with no lease can learn no height, and bare HTTP programs cite none in a cancel. They could never cancel again.

**A key that was revoked before its first grant came** kept only that revocation's height, so its old cancel still ran. Every revocation now keeps its time too. The test is `rights::a_revocation_that_came_before_a_keys_first_grant_bars_its_earlier_cancel_too`.

**Left open until format 8, for a fast clock.** Take a cancel that cites nothing, from a clock that is 5 s ahead, 2 s before the revocation. A right clock makes the same bytes 3 s after it, with the key granted again.
The ledger's inputs are the same in both cases. O5 bars the first, and O8 says that the second is not refused for its citation. So one must give, and it is O5, since a cancel is refused last.
[Checking old citations](../1040-checking-an-old-citation.md) does not help, since this cancel cites nothing.
The libraries stamp by the group's time, so they are affected only with no lease.

Each way to bar the first cancel refuses some later one:

| Option | Whose cancel it refuses |
|---|---|
| Believe no stamp, so that a cancel must cite the revocation or be admissible only after it | For 105 s, that of every client of format 6, whose citations have no marks, and of every program that cites nothing. That is just when a bot restarts with its key back, and cancels all. |
| Believe no stamp that is ahead of the group's time on arrival | Every uncited one from a fast clock. It would pass the expected failure, and fix nothing: a broker need only hold the cancel until its stamp's time. |
| Refuse the new grant until the admit window has passed | All of that key's, for two minutes, after a revocation by mistake. It also breaks programs that revoke and grant at once. |
| Refuse the sessions that signed before the revocation | Those of a program that ran throughout. And a session's first request is in no table. |

What ran was a cancel by a key that its owner trusted again.

**Cost.** A cancel that cites nothing, from a clock that is behind, is refused until that clock has passed the revocation.

**Test.** `market` `rights::a_new_grant_revives_nothing_that_waited_in_the_ledger_and_bars_no_later_cancel`.

## In format 8

The first option is taken ([why](../1551-what-a-revoked-key-leaves.md)). A cancel that could have been admitted at the revocation must cite that, whatever its stamp says. If its stamp is later, it is refused as `stale_citation`, and may be signed again.

**Cost.** For under two minutes after its revocation, a key that is granted again may need a second try for a cancel. A batch of cancels is not signed again by itself.

**Tests.** `a_new_grant_revives_no_cancel_from_a_fast_clock` and `a_cancel_need_cite_no_revocation_that_is_older_than_the_admit_window`. The test above had an uncited later cancel run. It now has that refused as stale, and run once it cites.
