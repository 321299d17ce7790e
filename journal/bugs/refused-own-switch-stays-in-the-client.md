# A refused switch for a client's own orders is sent with every later order

**Fixed.**

**Found by** a tester, with `clients11-refused-own-switch-stays-in-the-client`.

**How it showed.** After a switch was refused as too long, orders were refused as `stopped`, or outlived a shorter switch.

**Cause.** The client notes the time before it sends the setting, so that orders signed meanwhile are covered. It kept only the latest time, and never took one back.

**Fix.** It keeps each time that is or may be set, and drops one whose setting was refused or cannot run. One with an unknown outcome stays until it has passed.

**Cost.** None to speak of. An order that is signed while the bad setting is still on its way carries it too.

**Test.** `test_a_refused_switch_is_not_sent_with_later_orders`.
