# A client id with its file's line ending paid again

**Partly fixed:** not for every id that formats 5 and 6 paid.

**Found by** an independent test of the clients.

**How it showed.** One deposit was paid three times: under its id, under that id with a carriage return after it, and with a byte order mark before it.

**Cause.** An id is any 1 to 64 bytes, and those three look the same.

**Fix.** The ledger refuses a new id as `hidden_character` if it has a control character, one with no width, or a space at either end. So every client has the one rule. It looks the id up first, so one that has already paid still gets its first answer. A cancel is not refused for its id.

**Options.** Refusing in the decoder would make old history unreadable. Refusing in the clients would tell a retry that had paid that nothing was sent. Trimming the id would pay again under each id that format 5 took untrimmed.

**Ids that formats 5 and 6 paid.** The ledger has only a hash of their bytes. So for a new transfer it also looks up about 15 to 40 usual disguises of its id: line endings, a byte order mark, other spaces and dashes, and the other forms of its accents.

**Any other disguise,** such as a Cyrillic letter in a Latin id. A hash tells nothing of texts that are near it, and an id of 20 characters has more look-alikes than can be tried. So format 8 goes by the payment. As it imports the rows of format 5 or 6, it notes each payee, amount and memo. A transfer with the same three gets `retry_too_old`, unless it is dated later. The libraries and the command line then compare its id with the texts in the payer's history, and pay if none resembles it.

That costs a regular payment of that kind a walk through history, or a `first_tried` over HTTP, in a batch, or where history is pruned. The old rows name no payer, so another account's like payment counts too. Only a transfer that would otherwise pay is refused, so a guess at an old payment costs its amount if it is wrong.

**Open** on a network that has passed through format 7, whose rows do not show which ids are older. Taking all of them for old would refuse regular payments on every network that 0.7.0 founded. A client alone would have to walk the payer's whole history for each payment, since that chain leads only back from the present. The expected failure is `known_issue_the_clean_form_of_an_old_id_in_a_rare_disguise_pays_again`.

The first list had only the usual characters with no width. An independent test paid again with five others, so it now has all that Unicode calls ignorable.

**Test.** `market` `transfer_ids::an_id_with_its_files_line_ending_or_mark_does_not_pay_again`, which fails without the fix, `such_an_id_that_paid_before_an_upgrade_keeps_its_answer` and `a_transfer_like_one_of_format_6_is_paid_only_if_it_is_dated_later`. In `client`, `history_shows_a_transfer_that_was_paid_under_an_id_that_only_looks_the_same`.
