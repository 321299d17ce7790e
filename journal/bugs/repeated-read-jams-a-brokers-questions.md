# A repeated read jammed all reads of one group at a broker

**Found by** the whole test suite: `test_seatless.py` failed in two runs of two, and then in four of eight by itself. It needs no fault.

**How it showed.** While takers kept a group busy, every read of it through one broker was refused as `overloaded` after 1.8 s, for as long as the takers went on. A new market could not be looked up, and `market open` could not see its own approval.

**A wrong guess.** The message was that of a look-up that had timed out, so we first [gave the look-up more time](new-name-has-three-seconds.md). A trace of the session showed the refusals.

**Cause.** A client repeats a slow read, and each copy takes room in the broker's window for questions. One answer frees only what was sent up to the first copy, and a later answer frees the rest. [The valve](../1251-a-valve.md) stopped takers' and cancels' answers from freeing that window. So once it was full, no read could go whose answer would free it. The probe that mends lost inputs is sent only when the group is silent, and it was not. Quotes could jam in the same way.

**Fix.** Every answer frees the questions that were sent before it, as it did before the valve. And any line that no answer has made room for in 1 s gets the probe. The test then passed in eight runs of eight.

**Tests.** `peer` `answers_to_other_lanes_free_the_room_of_reads_that_got_none` and `a_stuck_line_gets_a_probe_though_other_lanes_are_answered`.
