# door-fix-resends-fill-memory: 183 KB of ResendRequests took 1.5 GB

**Who found it.** An independent test of what strangers can do at each door.

**How it showed.** 2,000 ResendRequests on a session with 10,000 reports took the gateway past 1.5 GB. So did long TestRequests that were never read,
and 1,024 large messages behind a gap took 731 MB.

**Cause.** Each resend was rendered whole at once, and every queue counted items, not bytes.

**Fix.** A resend is a range of numbers that is rendered as the client reads, and a second request widens that range. Unsent messages, messages beyond
a gap and unread events each have a bound in bytes. Past 200,000 held reports only cancels are served.

**Cost.** None.

**Test.** `a_resend_is_made_as_the_client_reads_however_often_it_is_asked_for` and
`a_client_that_reads_nothing_or_leaves_a_gap_costs_a_bounded_number_of_bytes`.
