# door-fix-keeps-oversized-fields: rejected orders kept their long fields

**Who found it.** An independent test of what strangers can do at each door.

**How it showed.** 8,000 orders with a ClOrdID of 60 KB left 857 MB of memory and a journal of 458 MB.

**Cause.** A rejection repeats the request's fields, and the last 200,000 reports are kept whatever their size.

**Fix.** A request with a field of over 128 bytes in its body, other than Text, gets a session Reject with the tag, and a Reject repeats no long
field.

**Cost.** Such a request gets a Reject (3), where it got a rejected ExecutionReport.

**Test.** `no_report_repeats_a_long_field`.

**Tried or considered.** Cutting the repeated field would give the client an id that it never sent.
