# A reset just after an upgrade lost unread FIX fills

**Found by** reading [entry 261](../261-a-reset-sends-unread-reports-again.md).

**How it showed.** With a journal of format 3 or older, a first Logon with ResetSeqNumFlag repeated no report, so a fill that the client had not read was lost.

**Cause.** Those journals do not say what was read, and "not known" was taken for "all".

**Fix.** None counts as read, until the client shows otherwise.

**Cost.** A client whose first Logon after that upgrade resets gets every report since its last reset again, up to 200,000, with PossResend.

**Test.** `a_stored_journal_of_format_3_opens_with_no_report_taken_as_read`.
