# One faulty member kept inputs waiting for 269 ms

**It is open, and not traced.** It is of the same kind as KB22.

**Found by** the simulator, at seed 32004605: once in about 10,000 fresh seeds.

**How it shows.** On links of 10 ms with 20 ms of jitter, one member bloats its blocks, comes back on an empty disk, and then delays its messages. A sound member's inputs wait 269 ms for a block, against a limit of 250.

**Test.** `sim` `known_issue_one_faulty_member_keeps_inputs_waiting_for_over_250_ms`, which is expected to fail. A change that only moves the seed's timing will make it pass, and is no fix.
