# A spare that was behind fetched three copies of what it lacked

**Found by** the simulator's test of a surge.

**How it showed.** Two seconds after the surge, actions whose broker was a spare still waited for up to a second.

**Cause.** A spare with long turns came to ask all three members at once, and each sent the same 114 KB. That made its next turn long, and so on.

**Fix.** While its answers are large, a resting spare asks one member at a time, beginning with the one that it has not asked for longest. A spare that is called asks as before.

**Cost.** A member that does not answer can keep a busy group's resting spare 600 ms further behind.

**Test.** `two_seconds_after_a_greater_surge_waits_are_short_again`. [Entry 532](../532-one-copy-for-a-spare-that-is-behind.md) has the figures.
