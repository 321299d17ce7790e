# An id that only looked different paid again

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** A transfer was paid again under its own id, once that had been through an editor: with a no-break space for a space, or with its accent decomposed.

**Cause.** The ledger kept an id by its bytes. [An earlier fix](client-id-with-line-ending-pays-again.md) refused only characters that cannot be seen.

**Fix.** The ledger keeps an id by how it looks. [Entry 910](../910-ids-that-look-alike.md) has the options.

**Tests.** In `market` `transfer_ids`, `an_id_that_only_looks_different_does_not_pay_again` and `its_clean_form_does_not_pay_again_nor_the_other_way_round` fail without the fix. `types` `client_id` has the pairs, and a hash of every character's look.
