# A client id with its file's line ending paid again

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** One deposit was paid three times: under its id, under that id with a carriage return after it, and with a byte order mark before it.

**Cause.** An id is any 1 to 64 bytes, and those three look the same.

**Fix.** The ledger refuses a new id as `hidden_character` if it has a control character, one with no width, or a space at either end. So every client has the one rule. It looks the id up first, so one that has already paid still gets its first answer. A cancel is not refused for its id.

**Options.** Refusing in the decoder would make old history unreadable. Refusing in the clients would tell a retry that had paid that nothing was sent. Trimming the id would pay again under each id that format 5 took untrimmed.

**Left.** The ledger keeps only a hash of a paid id. So if format 5 paid under such an id, its clean form is still unused. The changelog says to check for those.

The first list had only the usual characters with no width. An independent test paid again with five others, so it now has all that Unicode calls ignorable.

**Test.** `market` `transfer_ids::an_id_with_its_files_line_ending_or_mark_does_not_pay_again`, which fails without the fix, and `such_an_id_that_paid_before_an_upgrade_keeps_its_answer`.
