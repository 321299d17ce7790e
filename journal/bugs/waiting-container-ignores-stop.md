# A peer that was process 1 ignored a stop while it waited

**Fixed.**

**Found by** an independent test of the example container.

**How it showed.** A moved peer waited at its start for its twin. It outlived SIGTERM and SIGINT, and took the seat once the twin stopped. The container also lacked the program that upgrades an older disk.

**Cause.** Linux drops a signal to process 1 that has no handler. The peer installed its handlers only after the waits that format 6 had added.

**Fix.** It catches both signals first of all. One ends it at once, except while its disk is open. That replaces the flags that guarded the handover to another program, and `harbourline-format-6` does the same. The container builds that program.

**Left.** A signal in the moment between `exec` and the new program's first lines is still dropped for process 1. The container file was not built, for want of a container tool.

**Test.** `a_peer_that_is_process_1_obeys_a_stop_while_it_waits_at_its_start`.
