# A revoked key still bars its owner's program

**Fixed.**

**Found by** a tester, with `liars7-revoked-key-still-bars-a-program`.

**How it showed.** A leaked key read the program's session from the account's history, and signed a cancel-all and a disarming in it, with a high number. After the revocation the program's orders were `stopped` for four minutes, and its armings `superseded` for good.
Reading found a third way: a session's switch, set for up to a day ahead, kept the program from setting its own, and then ended its orders.

**Cause.** A session's numbers come before citations, and any key of the account can sign in any session.

**Fix.** A stop and the switch's last setting remember their key. Once that is revoked, only citations order them. The sessions' switches that it has set are due at the revocation. [Entry 1551](../1551-what-a-revoked-key-leaves.md) has the options.

**Cost.** Ten bytes for each remembered stop and each switch. The orders that a FIX session's switch guards end when its key is revoked, and not some seconds later.

**Tests.** `a_revoked_keys_stop_bars_no_order_that_has_heard_of_it`, `a_revoked_keys_disarming_bars_no_arming` and `a_revoked_keys_session_switch_ends_no_later_order_and_bars_no_setting`.
