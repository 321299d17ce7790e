# A FIX Logon that reset lost the fills that were sent and not read

**Found by** an independent test that followed the manual, which stated it as a limit under the words "No fill is lost".

**Cause.** A report counted as delivered once it had a number, and a reset dropped all of those.

**Fix.** The gateway learns how far the client has read, and a reset [sends the rest again](../261-a-reset-sends-unread-reports-again.md) with PossResend.

**Test.** `a_reset_sends_again_the_reports_that_the_client_has_not_shown_it_has_read`, and `a_reset_brings_the_fill_that_was_sent_and_not_read_and_none_that_was_read` on real peers.
