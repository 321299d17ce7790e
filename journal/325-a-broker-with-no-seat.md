# A broker with no seat

**Problem.** The HTTP API was already an ordinary client of its peer, so it runs with none. But a pass names one peer, so that a custodian who sees it cannot use it elsewhere. A broker that fails over would lose every private read.

| Option | Verdict |
|---|---|
| Name the present peer in `/v1/network`, and have callers sign again | Each failover would end every lasting pass and stream. That peer could also ask anything. |
| A pass for any peer | Every custodian that saw it could read the account's other assets. |
| A key for the broker, named in the pass | A key file and a new field in three clients. |
| **The pass's secret gives a key** | Chosen. |

The caller already tells its broker a secret, whose hash is in the pass. For a seatless broker the pass holds the public key that the secret gives. The broker signs each message over to the peer that carries it, for a minute at most.
So it needs no key of its own, and its peers learn no more than they carry, which is less than a seated broker's peer could.

**Cost.** One signature and two checks for each private read, as for a Rust client's own. Orders carry no pass. It was not timed.
