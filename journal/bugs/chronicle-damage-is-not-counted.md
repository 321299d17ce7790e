# Damage in the chronicle was not counted

**Found by** an independent test of the operator's tools.

**How it showed.** A flipped bit was mended, and `damaged_files` stayed 0.

**Cause.** The status took that count from history's pass alone.

**Fix.** It adds both.

**Cost.** None.

**Test.** `peer` `damage_in_the_chronicle_is_counted`.
