# An edit passed an earlier reduction, and the audit failed

**Fixed.** It came with format 8. A tester's recorded load found it, and `record9-audit-fails-an-edit-that-passes-a-reduction` shows it with no fault.

**How it showed.** A maker sent an edit that would take, a reduction and a second such edit, all of one ask, while a buyer came for that ask. The second edit ran before the reduction, and the audit rightly failed the network from then on.

**Cause.** The edits joined the line on arrival, and the reduction behind both. When all three went to the back, they kept that order.

**Fix.** Those that go to the back together do so in the order of their arrival. It costs nothing.

**Tests.** `a_reduction_between_two_edits_that_lose_their_turns_runs_between_them`, in `market`. The book's naive exchange now checks the order of one offer's ends too.
