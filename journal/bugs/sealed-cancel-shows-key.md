# A sealed cancel by client id showed the hidden key

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** With `seal=True`, a Python cancel by client id that took over 250 ms sent its broker a plain request with the account's key.

**Cause.** The client asked for the group's format by posting a cancel of nothing, signed with its own key.

**Fix.** A key that is made for that question signs it. The question then also stays out of the account's history.

**Test.** Python's `test_asking_for_a_groups_format_shows_no_hidden_key`, which fails without the fix.
