# A handover beside a proven liar stopped the group

**Found by** an independent test with lying members.

**How it showed.** With 50,000 offers, the group stopped for 5 s and fills failed, though nobody had given `--allow-pause`.

**Cause.** The liar answered the roll call, and the ledger knows nothing of evidence.

**Fix.** An answer names a seat against which its member holds evidence. If one staying member accuses another, they count for one less, whichever lies. So a false accuser does only what its silence would, and one that is to go does nothing. To leave out each accused would let a liar take two from the count.

**Cost.** A new input, under format 6. On a large ledger the liar must be replaced first, or `--allow-pause` given.

**Test.** `market` `a_proven_liar_does_not_count_as_running_and_cannot_keep_its_seat_by_accusing`.
