# A member that was paused stayed unready for as long again

**Fixed.** A tester found it on real peers, with `ops10-woken-member-stays-unready-as-long-again`. No release had it.

**How it showed.** After a pause of 15 s a member was level with its group at once. For another 15 s it said that it was far behind, failed `/ready`, and turned its clients away. That took a quiet group, or a resting spare.

**Cause.** One [sign of being behind](../1761-behind-by-time.md) is a long round trip, which was believed for as long as it had taken. The answers that lay in the member's sockets during the pause were such round trips, and no later one came to correct them.

**Fix.** A round trip is believed for no longer than answers have been coming without a break. A slow line brings them all the time, and the end of a pause brings them at once. To believe each for a fixed 2 s would have been simpler, but a member whose blocks each take longer than that would be called ready between them.

**Cost.** A line that turns slow all at once is noticed by this sign one answer later.

**Test.** `a_member_that_was_paused_is_ready_once_it_is_level`, in `replica`.
