# A member that missed the upgrade could not find mates that had moved

**Found by** independent tests of the operator's tools and of listing.

**How it showed.** It stayed on the old format for good. Peers with no HTTP, or with a read-only folder as under the example unit, had no roster file.

**Cause.** It looked for its mates only by the genesis and roster files. And only the HTTP API's client wrote the second.

**Fix.** It first asks its own peer, and three of other groups, for handovers. Every peer saves those that it hears of, in its data directory if it cannot write beside its genesis file. For a later group's handovers it fetches that group's charter.

**Cost.** One more thread, which sleeps between handovers.

**Tests.** `a_member_with_no_roster_file_finds_out_the_format_of_mates_that_have_moved`, `a_peer_with_no_http_records_the_handovers_of_founders_and_of_later_groups` and `a_peer_that_cannot_write_beside_its_genesis_file_keeps_its_roster_with_its_data`.
