# ops-damaged-roster-stops-peer: an empty roster file kept a member down

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member with a whole disk did not start.

**Cause.** Any fault in that file was fatal, though a peer can learn all of it again.

**Fix.** A peer or FIX gateway renames a damaged file to `.damaged`, says so, and starts with none. A command still fails, and names the file.

**Cost.** Such a peer starts as one with no roster file does.

**Test.** `a_damaged_file_keeps_no_server_down`.

**It came back with the lease.** The HTTP API began to read that file for each new connection to its peer. Damage while the peer ran made every call fail until a restart, and `/ready`
still said 200. The API now sets the file aside too, and goes without one that it cannot read. The test is `a_broker_serves_on_though_its_roster_file_is_damaged_or_cannot_be_read`.

**With no disk either,** a peer kept the first handovers of its group that it met, though two retired keys and a liar had forged them. It now links with nobody until [other groups confirm its members](../746-what-a-peer-must-learn-at-its-start.md).
Such a peer therefore cannot recover on the small side of a partition, unless it is given a mate's roster file. `status` says so.
The tests are `cli` `a_peer_with_no_disk_or_roster_takes_its_members_from_the_other_group`, on real peers, and `node` `forged_handovers_are_not_confirmed_though_they_come_first_from_a_liar_in_each_group`.
