# A CCXT edit that ran is called unsent

**It is open, and no fix was tried.** It came with [the fix](lead-ccxt-edit-retry-says-not-found.md) that was being tested.

**Found by** an independent test of the fixes to the clients (`ccxt-edit-retry-forgets-that-it-ran`).

**How it shows.** An edit by name runs, and its answer is lost. The link fails again just after the two probes of the retry. That raises `ExchangeNotAvailable`, which says that nothing was signed, while the replacement rests.

**Cause.** The `DuplicateId` of a probe clears the unknown try in `Tries._note`, and `NamedEdits.run` then forgets it too.

**Test.** `test_an_edit_that_ran_is_not_called_unsent_if_the_link_fails_after_its_probes`, which is expected to fail.
