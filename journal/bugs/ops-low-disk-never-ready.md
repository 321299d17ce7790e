# A member on a low disk waits for ever for history that nobody has

**Found by** an independent test of the operator's tools (`ops-low-disk-never-ready`).

**How it showed.** A member wanted history that all had pruned, and had under 1.25 reserves free. After a restart it was never ready. With two such members, `trades` and `statement` failed.

**Cause.** With no room, repair asked nobody, so it never learned that the gap could not be filled.

**Fix.** It asks whatever its room. If nobody has the commits, it gives them up as usual. If it is sent genuine ones and has no room, it drops them, is not ready, and asks again once there is room or after 20 s.

**Cost.** A member with no room is sent one page in vain every 20 s, while another has what it lacks.

**Test.** `peer` `disks::a_member_with_no_room_is_ready_once_no_other_has_what_it_lacks`.
