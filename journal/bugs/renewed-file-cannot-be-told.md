# New files could not be verified after a joining and handovers

**Fixed.**

**Found by** an independent test of listing.

**How it showed.** An asset joined, and each founder replaced two members. New and renewed files then got "cannot tell" offline, even a statement of BTC alone.

**Cause.** The charter was added after the vouchers had been fetched, so its own signers had none. And proofs and statements carried every charter, needed or not.

**Fix.** A file carries only the charters of the assets that it names. They are added first, and get vouchers like any other header.

**Test.** `test_every_clients_files_verify_offline_with_an_added_asset_and_after_handovers` in Python's test_files.py.
