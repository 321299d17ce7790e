# A fok that is open at the upgrade from format 6 completed with nothing

**Fixed.** A tester found it with `ops7-carried-fok-completes-with-nothing`, from format 6 to 7.

**How it showed.** A fok to buy asked for more than was offered, and a cut held up the refusal until its group had upgraded. It was then certified as completed, with nothing filled and no reason. The check of answers takes that for a forgery, so HTTP and `fate` said `conflict`, and Python's `resolve` said that it might still run. The audit passed it.

**Cause.** For a bid's claim, `note_shortfall` drops `NotEnoughOffered`, since the book's ruling says the rest. A fill that format 6 opened gets no ruling.

**Fix.** A fill that an upgrade has carried over keeps that reason. Rows of format 7 did not have the bug, since they carry the reason for which the order was ended alone.

**Test.** `a_fok_whose_refusal_comes_after_the_upgrade_is_refused`, in `market`, with rows of both kinds. The script was not run again.
