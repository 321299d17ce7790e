# A call at another broker gets the owner's private answer

**Open.** It is what [an earlier fix](repeated-url-gets-anothers-answer.md) left.

**Found by** an independent test of the clients.

**How it showed.** An owner read at one broker. At about that moment the same URL, nonce included, was called with no pass at a member of the asset's group. It got the balance in 1,022 of 4,153 calls, and in none of 2,375 with a nonce of its own. Orders, keys and grants leaked too.

**Cause.** Peers watch a read by its id alone, and send its answer to all who asked under that id.

**Fix.** None. [A draft](../trials/answers-only-for-permitted-readers.patch) has not been verified.

**Test.** Only in the draft.
