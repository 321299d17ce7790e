# One handover stops a stranger's offline check

**Open, with no fix.** Found by reading what [the chronicle](../252-the-chronicle.md) changed.

**How it shows.** Once one of a file's three signers has been replaced, a stranger who knows that gets "cannot tell" from `verify --offline`. Format 4 took two handovers. Nothing false is said, and the running network or a renewed copy settles it.

**Why there is no fix.** Take a header that a retired key, a lying member and an honest one have signed. Released programs had honest members sign a guess at a commit, which might then never happen.
The other two can add their signatures at any later time. That file has the same form as a genuine one, and neither a header nor a signature says when it was made, or under which rules.
A verifier that asks nobody must give both the same verdict, and format 4's was the wrong one.

A fourth signature would outlast any one handover. But a group works with a member down, so none can be promised, and a header's encoding holds exactly three.

**Test.** `known_issue_one_replaced_signer_stops_a_strangers_offline_check` in `verify` is expected to fail.
