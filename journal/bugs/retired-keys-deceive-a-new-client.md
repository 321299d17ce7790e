# Retired keys of two groups deceive a new client in a partition

**Open.** A client with no lease has to take some group's word first. [Entry 251](../251-a-lease-on-the-roster.md) has the argument.

**Test.** `known_issue_retired_keys_of_two_groups_deceive_a_new_client_in_a_partition` in `client` is expected to fail.
