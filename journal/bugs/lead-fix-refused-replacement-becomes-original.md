# The ClOrdID of a rejected FIX replacement still names the order

**It is open.**

**Found by** an independent test of the FIX gateway (`lead-fix-refused-replacement-becomes-original`).

**How it shows.** Replacement B of order A is rejected for want of funds. A status request for B is answered with ClOrdID A and OrigClOrdID B, and a cancel of B cancels A.

**Likely cause.** The gateway files B under the order before the ledger answers, so that requests behind it can name it, and keeps it after the refusal.

**A way to fix it.** Keep B as used, but answer "unknown order" for it. A cancel that was sent behind B must still end the order. Not tried yet.

**Test.** `fix` `known_issue_the_name_of_a_rejected_replacement_still_names_its_order`, which is expected to fail.
