# An overloaded run on forty machines failed its audit

**Fixed,** as far as can be told without its data. [Entry 1352](../1352-forty-machines-under-strain.md#sets-j-l-and-m-past-capacity) has the message. [An overload in the ledger's rig](../1401-an-overload-in-the-ledger.md) gives the same in one seed of 50 on that build, and in none on this one.

**Test.** In `market`, `jams::edits_are_answered_truly_in_an_overload`.
