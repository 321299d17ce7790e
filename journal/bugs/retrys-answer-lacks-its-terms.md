# A retry's answer lacked its client id, fee and released size

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** Once, under pruning, for a first try that was 28 s old. That run was not repeated, so this cause is from reading the code, and a mock broker shows it.

**Cause.** If the first answer lists effects, the Rust client takes the terms from the first try's own request. That can be in an earlier commit, and so be pruned first. The answer then went without any terms, also over HTTP.

**Fix.** It then has the retry's terms, which the group has certified to be the same, and against which the answer is checked.

**Test.** `a_retrys_answer_has_its_terms_though_the_first_request_is_pruned`.
