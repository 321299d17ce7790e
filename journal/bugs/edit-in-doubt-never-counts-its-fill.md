# An edit that met a fill in doubt never counted it

**Fixed.** Found by a tester, on real peers, with `door8-edit-in-doubt-never-counts-its-fill`.

**How it showed.** A maker edited an offer of 2, of which 0.9 was in doubt. The edit was answered as cancelled, with 0 filled and 2 remaining, and read so for good after the 0.9 had settled. A bot that placed the remainder again sold 2.9.

**Cause.** No edit waits for a fill in doubt, so its record counts only what has settled, and gives the rest as `reserved`. The client took that count for final.

**Fix.** A read of such an edit adds what the old order has traded since, and names the fills that may add more. The first answer names them too, and in Python its `remaining` leaves their size out. To make the ledger wait would hold the answer, and the funds' release, for as long as the cut lasts.

**Cost.** One more read, and a second walk through history, for just these edits.

That left [two holes](edit-never-counts-a-fill-that-settled-first.md), and the read has since been replaced.

**Test.** `test_an_edit_that_it_keeps_out_counts_it_once_it_settles`.
