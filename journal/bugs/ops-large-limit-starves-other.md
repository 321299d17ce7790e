# ops-large-limit-starves-other: a huge limit left peers serving nobody

**Who found it.** An independent test of the operator's tools.

**How it showed.** With `connections = 1000000000` every peer was ready and served no client.

**Cause.** The open files were shared in proportion, which rounded the other limit down to 0.

**Fix.** Each keeps a quarter of the room, if it wants that much.

**Cost.** None.

**Test.** `a_huge_limit_does_not_starve_the_other`.
