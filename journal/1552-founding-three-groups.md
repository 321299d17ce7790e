# Founding three groups

**Problem.** Two quorums of three founding groups share one. If that one is over-faulted, it can [split a fill between the other two](bugs/kb5-retired-keys-forge-an-appeal.md). Founding only warned, and a witness cannot be added later. One founding group is as bad, once two assets have joined. Two are safe, since their only quorum is both.

| Option | Why not |
|---|---|
| A quorum of all three | It is safe, but one group that is cut off keeps its partners' funds locked, so it breaks another promise under a commoner fault. Old certificates need the old quorum, so the genesis file needs a mark that no released client can read. |
| Add a witness unasked | It takes four more peers, which only the founders can provide. |
| Refuse, with a flag to insist | Nobody needs the flag but tests, and it would be copied from them. |
| **Refuse, and say to add a witness** | Chosen. |

A test network, and one whose members all have loopback addresses, are still founded with a warning. Whoever can break two members of one group there can break them all. `status` warns in a running network of one or three founding groups.

The test is `no_network_is_founded_in_which_one_group_can_split_a_fill`.
