# fix-slow-reader-loses-missed-fills: a client that read steadily lost 8,000 fills

**Who found it.** An independent test of the FIX gateway.

**How it showed.** A client came back to 25,000 missed fills and read 400 a second. It was cut off after 30 s, logged on with a reset, and never got
the rest.

**Cause.** All held reports got their numbers at the Logon, and went as one write with 30 s in all. A reset gives up what has a number.

**Fix.** A report gets its number only while under 256 KiB of reports wait for the socket (`outlet.rs`), and is held in the journal until then. The 30
s now count from the last byte that the socket took. `TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes at once, since a full send buffer
wakes its writer only when a third has drained, which a slow reader would not manage in 30 s. TCP probes now also find a dead client that asked for no
heartbeats.

**Cost.** A Heartbeat or a refresh can pass held reports. A held report takes a few more bytes of journal.

**Test.** `a_reset_gives_up_no_report_that_was_still_waiting_for_the_client_to_read` and `only_a_client_that_stops_reading_is_cut_off`.

**Tried or considered.** Not reading from a client that is behind would bound its reports too, but its cancels would then wait for 25,000 fills. One
window for all messages would let market data starve the reports, so reports are counted apart.
