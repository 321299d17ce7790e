# Files from HTTP and Python lack an added asset's charter

**Found by** an independent test of listing.

**How it showed.** A stranger's `verify --offline` called genuine certificates and proofs bad.

**Cause,** from reading the code. Only `CheckedFile::write` encloses charters.

**Open.** No fix has been tried.

**Test.** `test_known_issue_a_certificate_file_lacks_an_added_assets_charter` is expected to fail.
