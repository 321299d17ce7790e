# ops-damaged-roster-stops-peer: an empty roster file kept a member down

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member with a whole disk did not start.

**Cause.** Any fault in that file was fatal, though a peer can learn all of it again.

**Fix.** A peer or FIX gateway renames a damaged file to `.damaged`, says so, and starts with none. A command still fails, and names the file.

**Cost.** Such a peer starts as one with no roster file does.

**Test.** `a_damaged_file_keeps_no_server_down`.

**It came back with the lease.** The HTTP API began to read that file for each new connection to its peer. Damage while the peer ran made every call fail until a restart, and `/ready`
still said 200. The API now sets the file aside too, and goes without one that it cannot read. The test is `a_broker_serves_on_though_its_roster_file_is_damaged_or_cannot_be_read`.

**Still open.** With no disk either, a peer keeps the first handovers of its group that it meets, though two retired keys and a liar have forged them. Its clients have leases of their own.
It could ask over half of the groups first, as they do, but could then not recover in a partition. That was not tried.
`peer` `known_issue_a_peer_with_no_disk_or_roster_follows_the_first_handovers_that_it_meets` is expected to fail.
