# Python called a genuine fill in an added asset forged

**Fixed.**

**Found by** an independent test of listing.

**How it showed.** A reader with only the genesis file got `Forged` from `confirm_certificate`, unless it had called `load_markets`.

**Cause.** A signature of an unknown group counted as a bad one. `verify_certificate` and the command line did the same, for every kind of file.

**Fix.** `unknown_group` in `verify` runs first, for all clients. Offline they then say "cannot tell", and which asset they lack. Online they ask the founders, and say "never joined" only on their word. Python has `CannotTell` for it, and `RetiredSigners` is now a kind of that, no longer of `Forged`.

**Test.** `test_a_genuine_fill_in_an_added_asset_is_never_called_forged` in Python's test_files.py.
