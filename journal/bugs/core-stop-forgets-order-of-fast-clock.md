# A stop did not end an order from a fast clock

**Found by** an independent test of the core (`core-stop-forgets-order-of-fast-clock`).

**How it showed.** A signer whose clock was 5.5 minutes fast signed an order and a grant, which were too far ahead to be admitted. The owner cancelled all and revoked the key. 5.5 minutes later the same bytes were admitted: the order traded, and the key was back.

**Cause.** Stops and revocations were forgotten after two admit windows, as long as a request can last by its own stamp. A wrong stamp makes it last longer.

**Fix.** `Rule::LastingStops`. An account with funds keeps its latest stop for good, with the height of the latest by another session. Its latest revocation is kept too, and one height for the earlier ones. The audit holds orders to the lasting stop.

**Cost.** About 100 bytes for each account that has been stopped. A program that signs offline must now cite a height (`prepare --seen`) once its account has been stopped, to grant a revoked key again, and for any grant once two keys have been revoked. A long-idle client may get `stopped` once, however old the stop. A stop by an account with no funds is still forgotten, since anyone can make those.

**Test.** `market` `clocks::a_stop_ends_an_order_whose_signer_had_a_fast_clock` and `a_revocation_bars_a_grant_of_that_key_whose_signer_had_a_fast_clock`. `known_issue_a_stop_by_an_account_with_no_funds_is_forgotten` is expected to fail.

**Not chosen.** Remembering only requests that came too early. A broker can hold the bytes until they are in time, and they are then the same as those of a right clock. One floor for the whole group would refuse offline signers that were never stopped.
