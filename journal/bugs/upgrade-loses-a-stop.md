# A stop just before the switch was lost

**Found by** an outside check of format 5.

**How it showed.** A peer got SIGTERM while it said goodbye to its streams, and ran on as the new program.

**Cause.** The handler only noted the signal. The event loop had ended, and `exec` discarded the note.

**Fix.** Once the export is on disk, the handler itself ends the process. A signal from before that is looked for just before `exec`. The next start goes on with the upgrade. Both patches have the fix, but a peer that runs release 0.5.0 itself still needs a second signal.

**Test.** `a_stop_that_comes_just_before_the_switch_is_obeyed`, for three pairs of programs.
