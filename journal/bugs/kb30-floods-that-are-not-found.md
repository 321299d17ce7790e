# Three floods are not found

**Open.**

## Found

When the limits on peers, connections and HTTP callers were built (KB30).

## How they show, and why

| Flood | Why it is not found | Test, expected to fail |
|---|---|---|
| A peer makes up 10,000 reads a second | Reads need no key, so they look like those of its clients. They do give way first under load. | `a_peer_that_makes_up_reads_within_its_rate_is_found` in `crates/peer/tests/peers/floods.rs` |
| Over 512 addresses begin handshakes at once, and push out the oldest | Nobody is known until a handshake ends. A peer's own dials are not counted, so links still form. | `a_handshake_outlasts_a_flood_from_many_addresses` in `crates/node/src/net/tests.rs` |
| A proxy on the broker's machine is not listed, and sets no `X-Forwarded-For` | Its calls look like those of a local program. | `a_proxy_on_this_machine_that_is_not_listed_and_names_nobody_is_limited` in `crates/api/src/addresses.rs` |

## Ways that were weighed

None was built. Holding unnamed local calls to one address's limits would let any one caller behind such a proxy shut out all the rest, and would slow every local program. Their actions now share
[bounded room](door-one-caller-shuts-out-all-orders.md), with a reserve for cancels.
