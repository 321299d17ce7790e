# A fok that is open at the upgrade from format 6 completes with nothing

**Open.** A tester found it with `ops7-carried-fok-completes-with-nothing`, from format 6 to 7. The code is the same in format 8, where nobody has run it.

**How it showed.** A fok to buy asked for more than was offered, and a cut held up the refusal until its group had upgraded. It was then certified as completed, with nothing filled and no reason. The check of answers takes that for a forgery, so HTTP and `fate` said `conflict`, and Python's `resolve` said that it might still run. The audit passed it.

**Cause.** For a bid's claim, `note_shortfall` drops `NotEnoughOffered`, since the book's ruling says the rest. A fill that format 6 opened gets no ruling.

**Test.** None.
