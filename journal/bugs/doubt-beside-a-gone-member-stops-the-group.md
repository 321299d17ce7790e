# A member on a damaged disk signs nothing while another is gone

**Open.**

**Found by** a reading of the code.

**How it showed.** Their group stays down until the absent member is back, or an operator deletes `doubt`. `status` says so.

**Cause.** The absent member may alone hold a block that the damaged one signed, and the round cannot end without the damaged one's block (K2).

**Why it is open.** These are two faults. The two that answer say the same whether or not such a block exists. To sign would use up the group's one fault, and the absent member might be a liar that completes a certificate with the first block. So a wait is the only answer that is right in both cases. Nothing was built.

**Test.** `replica` `known_issue_a_member_on_a_damaged_disk_signs_nothing_while_another_is_gone` is expected to fail.
