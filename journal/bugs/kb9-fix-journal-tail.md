# kb9-fix-journal-tail: KB9, a lost batch could pass for a torn write

**Who found it.** A reading of the journal's design (entry 171).

**How it showed.** Never on a real gateway. After a power cut the journal's mark could be one batch behind. If the disk had also lost a sector of that
batch, it was dropped as torn though it had been acted on, and a report was repeated or lost. Stale bytes after a crash stopped the start.

**Cause.** The mark was made durable only by the next batch's sync, so what lay past it had to be judged by its looks.

**Fix.** The mark has a sync of its own, before anything leaves. Whatever lies past it was never acted on, and is dropped whatever it looks like. The
judging by looks remains only for reading a journal of format 2.

**Cost.** Each write to the journal takes two syncs, so an order waits for four.

**Test.** `stale_bytes_past_the_mark_are_dropped`, beside `any_flipped_bit_or_lost_end_of_what_was_synced_is_an_error`. The second sync itself shows
only in a power cut, which no test here makes.
