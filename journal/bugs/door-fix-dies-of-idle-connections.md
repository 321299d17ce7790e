# door-fix-dies-of-idle-connections: idle connections made the gateway exit

**Who found it.** An independent test of what strangers can do at each door.

**How it showed.** 1,100 connections that never logged on used up its open files, and the next rewrite of a journal failed.

**Cause.** Nothing bounded them.

**Fix.** At most 128 wait for their Logon (`lobby.rs`). Past that the address with the most loses its oldest, so a flood pushes out only itself.

**Cost.** None.

**Test.** `idle_strangers_hold_few_sockets_and_push_out_only_their_own`.

**Tried or considered.** Refusing the newest would let 128 idle strangers keep every client out.
