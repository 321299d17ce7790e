# A stop does not end an order from a fast clock

**It is open.** A fix was built, and undone.

**Found by** an independent test of the core (`core-stop-forgets-order-of-fast-clock`).

**How it shows.** A signer whose clock was 5.5 minutes fast signed an order and a grant, which were too far ahead to be admitted. The owner cancelled all and revoked the key. 5.5 minutes later the same bytes were admitted: the order traded, and the key was back.
The libraries and `prepare` go by certified time, so it takes `prepare --time` or a program's own requests.

**Cause.** Stops and revocations are forgotten after two admit windows, as long as a request can last by its own stamp. A wrong stamp makes it last longer.

**What was tried.** A funded account kept its latest stop and revocation for good, and every later request had to cite them. That [barred every offline signer for good](core-uncited-orders-stopped-for-good.md), which is worse.

**Why it stays.** A request that cites no height, signed early on a fast clock, has the same bytes as one signed later on a right clock. The ledger must take both or neither.
Remembering requests that came too early does not help, since a broker can hold the bytes until they are in time.
Holding only requests that do cite a height to old stops would work, but those signers have just read the network's time. It would cost each idle client one false `stopped`.
Nor does it help to remember a session's own stops for good. A stop from the same fast clock is admitted as late as its order, so the case needs two signers.
Any longer memory only moves the line: a clock that is fast by more gets through, and signers that cite nothing are barred for that much longer. So no rule of the ledger can fix it. The signer must take its time from the network.

**Test.** `market` `clocks::known_issue_an_order_from_a_fast_clock_outlives_a_stop` and `known_issue_a_grant_from_a_fast_clock_outlives_a_revocation`, which are expected to fail.
