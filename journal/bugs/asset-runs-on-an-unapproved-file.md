# A new asset runs on a file that nobody approved

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** TIN was proposed with a supply of 1,000,000, and again with 1,000. The founders approved the second file, and TIN's members kept the first. A buyer paid for 5,000 TIN, and only the audit objected.

**Cause.** A newcomer takes its own terms from its file, and nothing compared that with what the founders had admitted.

**Fix.** On an empty disk, a member of an added group waits until two members of a founding group name what has joined under its number. It exits if that is not its file. Stopping the ledger when the founders' message came would be too late: the group would have acknowledged messages, and could not start afresh.

At first a member skipped this if two mates had worked. An independent test started a fourth with the wrong decimals, and a payment of 5 that it prepared moved 500.

A wiped member then needed a founding group in reach, which it had not before. Each status now gives the digest of its peer's asset file. Two mates that have worked with the same file will do.

**Cost.** A new asset's peers no longer run before it has joined. A wiped one still needs a founding group if its mates run format 5, which gives no digest.

**Test.** `a_new_group_starts_only_from_the_file_that_the_founders_approved` and `a_wiped_member_of_an_added_asset_needs_no_founding_group`.
