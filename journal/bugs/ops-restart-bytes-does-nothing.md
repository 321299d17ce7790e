# ops-restart-bytes-does-nothing: one member could not shorten its restart

**Who found it.** A second independent test of the operator's tools.

**How it showed.** A member that lowered `restart_bytes` took no checkpoint, though the manual said that this would do.

**Cause.** Two members must ask for a checkpoint, and the manual left that out.

**Fix.** The manual was wrong, and now says so. The rule stays: on one member's word a liar could keep its group at checkpoints without end. So the
script still fails.

**Cost.** None.

**Test.** None, since no code changed.
