# One account's lapsing sessions kept everyone from the book

**Fixed**, before its release.

**Found by** an independent test of the core, on real peers.

**How it showed.** An account had 200,000 offers, and twelve of its sessions each let a switch lapse a few times a second. A stranger got no book for 25 s.

**Cause.** Each firing looked through all the account's offers by itself, and a read of the book waited until none was looking.

**Fix.** One pass serves all the firings that came before it began. A read waits only for the firings that came by its own commit, and so for two passes at most.

**Not built.** An index of offers by session costs every order time and memory, and a session's later offers would still be looked through.

**Cost.** A read that had to wait can show offers whose session lapsed during that wait, as the stream of depth does.

**Test.** `market` `session_switches::sessions_that_lapse_one_after_another_keep_nobody_from_the_book`.
