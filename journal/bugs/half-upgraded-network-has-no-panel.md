# A network that is half upgraded has no panel

**Open.**

**Found by** an independent test of the operator's tools.

**How it showed.** Two of four groups had upgraded, and traded with each other. When one was paused, the other kept a new fill's locks for as long, though it reached three groups of four.

**Cause.** A quorum counts all founding groups, but only those of one's own format answer a mark.

**Options.** None was built.

| Option | Why not |
|---|---|
| Groups of format 5 answer the marks of format 6. | Format 5 exports no case, so each would forget its answer as it upgraded, and could then give the opposite one. That splits a fill. |
| A quorum of the upgraded groups alone. | Two participants may count different groups as upgraded, and their quorums need not meet. |
| No fills until a format has a quorum. | Neither half could trade meanwhile, with no fault at all. |

So upgrade a quorum of the groups at one time.

**Test.** `market` `known_issue_a_network_that_is_half_upgraded_has_no_panel` is expected to fail.
