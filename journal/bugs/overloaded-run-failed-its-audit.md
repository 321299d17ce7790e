# An overloaded run on forty machines failed its audit

**Open.** It is not traced, and its data was not kept. [Entry 1352](../1352-forty-machines-under-strain.md#sets-j-l-and-m-past-capacity) has the message.

**Test.** None.
