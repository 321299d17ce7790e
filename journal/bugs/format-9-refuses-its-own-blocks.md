# A program of format 9 refuses its own blocks

**Fixed.** No release had it.

**Found by** the tests of an upgrade to the next format, once format 8 had begun.

**How it showed.** After the upgrade no group committed anything. A member that restarted halted, saying that its log was of other rules. It was first put down to a starved machine, but failed alike on a quiet one.

**Cause.** A block names its rules in three bits, which hold formats 1 to 8.

**Fix.** They take the unused bit beside them. The build fails if a format does not fit.

**Cost.** None. The bytes of formats 1 to 8 are the same.

**Test.** `the_next_format_takes_over_with_members_away_and_a_group_cut_off`, and its twin with power cuts.
