# `status` calls a working group down

**Found by** an independent test of the operator's tools.

**How it showed.** It did so for an added group whose four members had all moved, and for groups of format 4.

**Cause,** from reading the code. `survey` does not learn an added group's members from the founders, and speaks one wire.

**Open.** No fix has been tried.

**Test.** None.
