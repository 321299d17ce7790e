# A new client waits for groups that its action does not need

**Open.** Its first lease needs answers from over half of all groups (T3). [Entry 251](../251-a-lease-on-the-roster.md) says why the word of its own group is not enough.

**Test.** `known_issue_a_new_client_waits_for_groups_that_its_action_does_not_need` in `sim` is expected to fail.
