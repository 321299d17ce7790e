# KB17: two twice-admitted cancels could halt an upgrade from rules 2

**Who found it.** A reading of the converter (entry 150). Five tries on real peers did not show it.

**How it showed.** If two such actions both cited another answer in one commit, no variant of that commit would fit its certificate, and the member
would halt.

**Cause.** Variants changed one action at a time.

**Fix.** They now combine actions, the fewest first, up to the same bound of 4,096.

**Cost.** None, unless the plain replay does not fit.

**Test.** `two_actions_may_change_their_answers_in_one_commit`, on the combining alone. No stored log has the case, and the upgrade of a group that
had already stopped on this fault is still untested.
