# An order outlived its session's switch

**Fixed**, before its release.

**Found by** an independent test of the core, on real peers.

**How it showed.** A session placed an order that waited for funds, or was held up, and then set its switch. The switch fired, and the order then rested and sold 50.

**Cause.** A firing closed only what was escrowed. [Entry 530](../530-a-switch-for-one-session.md) took every order to begin with a setting of its own, as FIX's do.

**Fix.** The group remembers each session's last firing for as long as an order could cite less (O8). An order that it covers, and that does not cite it, is refused as `stopped`. So is one whose switch is due and awaits its turn.

**Cost.** About 60 bytes for four minutes after a firing, and one more lookup for an order meanwhile.

**Test.** `market` `session_switches::it_ends_an_earlier_order_with_no_setting_of_its_own_that_waits_or_is_on_its_way`. The simulator and the outside checker had never set such a switch, and now do.
