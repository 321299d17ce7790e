# A granted key can buy an asset that it cannot read

**Open.** A tester saw it, and kept no script.

**How it shows.** A key with grants in BTC and EUR bought GOLD. Its reads of GOLD were then refused as `private`.

**Cause.** Each group keeps its own grants, and an order needs one only in the asset that pays. No fix was tried.

**Test.** Python's `known_issue_a_key_can_read_what_it_has_bought`.
