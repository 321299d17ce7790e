# Three floods are not found

**Partly fixed.** For the rest, the flood cannot be told from honest use.

## Found

When the limits on peers, connections and HTTP callers were built (KB30).

## Fixed: handshakes from one party's many addresses

Past 512 handshakes, the address with the most lost its oldest. So whoever had one IPv6 /48, or a few IPv4 /24s, could send one from each address and push out everyone else's, a peer's too.
Now the /16 or /32 with the most loses first. An address from which a peer last linked loses last, for one handshake a peer. It costs two more tallies for each handshake past the limit.

The tests are `a_handshake_outlasts_a_flood_from_the_addresses_of_one_range` and `a_handshake_from_a_peers_address_outlasts_a_flood_from_many_ranges`, in `crates/node/src/net/tests.rs`.

## Fixed: a returning client's handshake

A node remembers the addresses of its last 16,384 to 32,768 clients, and adds none during a flood. One handshake from each goes only after all strangers'. A party that connects from all its addresses beforehand has the same standing.
The test is `so_does_one_of_a_client_that_has_been_here_before`.

## Open

| Flood | Why it cannot be found | What bounds it | Test, expected to fail |
|---|---|---|---|
| A peer makes up 10,000 reads a second | Public reads need no key, so it sends the same bytes as an honest broker with busy clients. Keys would not help, since they cost nothing. | Each peer has a rate for reads alone, and reads give way first under load. | `a_peer_that_makes_up_reads_within_its_rate_is_found` in `crates/peer/tests/peers/floods.rs` |
| Over 512 ranges of addresses begin handshakes at once, and push out a new client's | A client has no key, and is one more address. Whichever handshake a rule picks may be its. | Open sessions stay, and peers still link. | `a_clients_handshake_outlasts_a_flood_from_many_ranges` in `crates/node/src/net/tests.rs` |
| A proxy on the broker's machine is not listed, and sets no `X-Forwarded-For` | It sends the same bytes, from the same address, as a local program. | Its callers' actions share [bounded room](door-one-caller-shuts-out-all-orders.md), with a reserve for cancels. | `a_proxy_on_this_machine_that_is_not_listed_and_names_nobody_is_limited` in `crates/api/src/addresses.rs` |

Holding unnamed local calls to one address's limits was not built. It would let any one caller behind such a proxy shut out all the rest, and would slow every local program.
