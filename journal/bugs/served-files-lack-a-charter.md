# Files from HTTP and Python lacked an added asset's charter

**Fixed.**

**Found by** an independent test of listing.

**How it showed.** A stranger's `verify --offline` called genuine certificates and proofs bad.

**Cause.** Each client wrote its own JSON, and only the command line's had charters and vouchers.

**Fix.** All three write through `CheckedFile::write` ([journal 660](../660-files-that-stand-alone.md)).

**Cost.** The broker checks each file's signatures once more. After a handover a file takes one more read, for which HTTP waits at most 2 s.

**Test.** `test_every_clients_files_verify_offline_with_an_added_asset_and_after_handovers` in Python's test_files.py.
