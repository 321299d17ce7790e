# Bytes from `prepare` could be admitted for 30 s

**Found by** reading, in [entry 720](../720-where-the-manual-contradicted-itself.md).

**How it showed.** The manual says that every client's action is admitted within about 15 s. A trader who waited that long and signed anew could have both run.

**Cause.** `prepare`, `/v1/prepare` and the page had a validity of their own.

**Fix.** All use the libraries' 15 s.

**Cost.** A signer that needs longer, such as an offline key, must set `admit_by`.

**Test.** `api` `an_order_goes_to_the_group_that_pays`, which had asserted the 30 s.
