# Late repeats were called private, or never ended

**Found by** independent tests of the clients and of the HTTP API (`door-reposted-transfer-is-private`).

**How it showed.** On a private network, a transfer or cancel that was posted again after a minute with no pass got `private`. After heavy load, late repeats kept timing out. Python said that a forgotten cancel-all had moved nothing, though it had run.

**Cause.** Only orders were looked up by their ids, and only when the walk through the account's history was refused. A walk that outlasted its callers began again with their retries.

**Fix.** The index of history also has transfers' answers, and a cancel's is looked up under its order. A walk that goes past a page looks up 32 of its actions at each step.
Python's walk stops at the last answer that it seeks, and keeps what it found if it meets pruned history. Its `Forgotten` says that a stop or a setting may have run.
In Rust and HTTP, a walk that meets pruned history looks for a kept commit that is older than the action, as Python does. That proves that the pruned part has no answer to it.
Without one, the call ends as `pruned`, and holds up no later walk.

**Cost.** One index entry for each transfer, and one fetch for each action of a long walk.

**Left.** Transfers that format 3 indexed still need a pass. A lookup never shows that there is no answer, so an action that left none needs a pass and the whole walk. A cancel-all leaves none.
Nothing can tell what became of an action that is older than all kept history.

**Test.** `a_forgotten_transfer_or_cancel_needs_only_its_signed_request`, `a_late_repeat_is_answered_though_its_caller_never_waits_for_the_whole_walk`, `an_action_is_forgotten_if_a_kept_commit_shows_that_the_pruned_part_is_older`,
`an_action_that_may_have_its_answer_in_pruned_history_is_told_so_and_holds_up_no_other`, and two tests in `clients/python/tests/test_pruned.py`.
