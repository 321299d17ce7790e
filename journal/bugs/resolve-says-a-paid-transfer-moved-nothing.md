# `resolve` said that a paid transfer had moved nothing

**Fixed.**

**Found by** a tester, with `clients7-resolve-says-a-paid-transfer-moved-nothing`.

**How it showed.** A transfer's answer was lost. Once its group had forgotten it, another account's client resolved its id and raised `Forgotten`. The program signed anew and paid twice.

**Cause.** The client searched its own account's history, and took a miss for proof. An id is a hash, and nothing in it shows whose it is. The request that 0.6.0 resolved named its owner.

**Fix.** A miss counts only in the history of the account that the action was signed for. A session remembers that for its own last 65,536 actions, JavaScript's store keeps it, and `resolve` takes it as `account`. With none of these, the client also searches the group's history for the id, and otherwise says `cannot_tell`. A certificate's file is fetched the same way.

We thought of choosing an action's number so that its id shows the owner. Seals and the tape show ids, so that would name the owner to everyone.

**Cost.** A new Python process that resolves an old action of its own account, which never ran, must now name that account to hear `Forgotten`.

**Test.** Python's `test_a_miss_in_one_accounts_history_says_nothing_of_anothers_action`. JavaScript's `faults.test.js` expected `forgotten` from a client that knew only the id, and now gives the account.
