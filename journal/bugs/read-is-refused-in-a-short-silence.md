# A read was refused after 1.8 s of silence, whatever its timeout

**Found by** the full test suite. Once, a test's first call to a network that had just started got `group_unreachable`.

**How it showed.** With 20 networks starting at once on five cores, 2 of 200 did so. The refusals came after 1.9 to 3.3 s, though the HTTP API waits 5 s for a read. Our wrong guess had been that those 5 s ran out.

**Cause.** A new broker's window for questions is 16 wide, and a client's first question, for the listings or handovers, weighs 40. So its read of the time waited in the broker's line. If the group took 1.8 s over the first question, the line refused the second, and a refusal ends a read. One that had got into the window would have waited.

**Fix.** A broker drops a question that has waited that long for a silent group, and says nothing. Its client asks again, as for any lost read, until its own timeout. So every client gets the fix. An overloaded group's reads are still refused. None of 120 networks then failed, though so few prove little.

**Cost.** A busy broker's reads of a group that is really down fail after their timeout, as a quiet broker's always did.

**Test.** `sim` `reads_that_wait_for_room_outlast_a_silence_of_their_group`.
