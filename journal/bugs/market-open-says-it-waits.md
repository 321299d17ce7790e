# `market open` said that it waited for a group that had decided

**Found by** a run of the release on forty machines, and traced by an independent test.

**How it showed.** The last operator to open a halted market's successor was told that it opens once the other group has done the same, which it had.

**Cause.** A successor inherits the halt, and the command waited for the other group's answer only if its own decision was "open".

**Fix.** It waits in both cases.

**Cost.** Up to 1.5 s for the first group's last operator.

**Test.** `the_last_to_open_a_halted_markets_successor_is_told_of_no_wait` in `crates/cli/tests/voting/mod.rs`.
