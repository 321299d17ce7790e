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

## Fixed: connections that say nothing

Bare TCP connections from over 512 ranges pushed out a new client that had sent its hello. One that has sent none in 20 ms now goes first. So a flood needs TLS hellos, or over 25,000 connections a second.
The test is `a_new_clients_hello_outlasts_silent_connections_from_many_ranges`.

## Fixed: a local proxy that is not listed

The earlier reading, that it sends the same bytes as a local program, was wrong for proxies as they come. A call from this machine with no `X-Forwarded-For` now shares the unnamed callers' limits if it has a `Host` that is not loopback, speaks HTTP/1.0, or has another header of proxies.
The cost is that a local program which looks so is limited too. On real peers behind nginx with only a `proxy_pass`, none of 4,000 calls in a second was refused before, and 2,498 are now. Direct calls all still pass.
The test is `a_proxy_on_this_machine_that_is_not_listed_and_names_nobody_is_limited`.

## Open

Each proof has two runs in which the peer gets the same bytes at the same times. Any rule acts alike in both.

| Flood | The other run | What bounds it | Test, expected to fail |
|---|---|---|---|
| A peer makes up 10,000 reads a second | Its clients ask for those reads, within their rates. Public reads need no key, and keys cost nothing. So a rule that finds the liar shuns an honest broker. | Each peer has a rate for reads alone, and reads give way first under load. | `known_issue_a_peer_that_makes_up_reads_within_its_rate_is_not_found` in `peer` |
| Over 512 ranges send hellos within one round trip, and push out a new client's | The client has the address of whichever handshake is dropped. A larger table only raises the rate that it takes, and dropping the newest turns the client away at the door. | Open sessions stay, and peers and known clients still link. | `known_issue_a_flood_of_like_handshakes_from_many_ranges_pushes_out_a_new_clients` in `node` |
| A proxy that is not listed passes on just what a local program would send, as a bare tunnel does for a caller who writes `Host: localhost` | A local program sends it. So only a limit on local programs would do, and one caller could then use that up for them all. | Listing the proxy. Its callers' actions share [bounded room](door-one-caller-shuts-out-all-orders.md), with a reserve for cancels. | `known_issue_a_proxy_that_sends_just_what_a_local_program_would_is_not_limited` in `api` |
