# A CCXT edit that ran was called unsent

**Found by** an independent test of the fixes to the clients (`ccxt-edit-retry-forgets-that-it-ran`). It came with [the fix](lead-ccxt-edit-retry-says-not-found.md) that was being tested.

**How it showed.** An edit by name ran, and its answer was lost. The link failed again just after the two probes of the retry. That raised `ExchangeNotAvailable`, which says that nothing was signed, while the replacement rested.

**Cause.** The `DuplicateId` of a probe cleared the unknown try in `Tries._note`, and `NamedEdits.run` then forgot it too.

**Fix.** A plain `DuplicateId` settles no other try, for any action: the id's holder may be that try, or may yet be refused and let it run. Only an answer or `AlreadyRan` does.

**Cost.** After a lost answer and a `DuplicateId`, a later try under that id which cannot be signed raises `CutOff` in place of `Unavailable`.

**Test.** `test_ccxt_edit_retry.py` `test_an_edit_that_ran_is_not_called_unsent_if_the_link_fails_after_its_probes`.
