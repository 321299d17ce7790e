# A switch for one session

## Problem

After a crash, `cancel_on_disconnect` rested on a second process, the warden (entry 260). Independent tests found five ways past it: a failing restart that held the lock, an outage longer than its 10 s,
a warden that was killed, one that could not read the config again, and a frozen gateway. A dead machine was a sixth. Only the ledger is there in all six.

## Options

All were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Mend the warden: retry for good, watch it, give it heartbeats | Four more mechanisms, and a dead machine is still not covered. |
| The account's switch | It ends other programs' orders, and its renewals hide their deaths. |
| A switch for each signing key | Sessions of existing configs share a key, often the owner's. Offers do not keep their signer either. |
| A short expiry on each order | Each renewal is a replacement, which loses the order's place. |
| A session's switch as a stop, with a `Stopped` record and a bar on late orders | A new record for every decoder. The bar must be remembered, and the gateway must change sessions after a firing, which unorders its own mass cancels. |
| A session's switch that kills offers at its time, as an expiry does | A maker could see an order, and then let a very short one lapse. |
| A session's switch that fires as a cancel-all would | Chosen (O18), and [changed since](531-when-a-sessions-switch-fires.md). |

Every offer already keeps its stamp's session and sequence number, so offers are no larger. Three choices keep the rest small:

- **It names a time, not a span, and the latest holds.** Settings then need no order among themselves, none is ever superseded, and a broker gains nothing by holding one.
- **It leads each request of orders, and those run only while it is set.** So a first order costs no round trip, no order runs unguarded, and nothing is remembered after a firing: a late order brings its own lapsed time.
- **A firing ends only what was signed up to the last setting.** The session can quote again while the firing still waits its turn.

An account with none of the asset cannot set it. History drops such an account's requests, so the audit would later have seen closes with no cause.

## The numbers

It lasts 7 s and is renewed every 2 s, while the session has orders in the group. That leaves 5 s for a stall or a change of broker. A longer life leaves a dead desk's quotes open longer, and more renewals lengthen the account's history.

## Cost

- After a plain crash, orders stay for 5 to 7 s. The warden, when it worked, needed one round trip. A logout, a disconnect and a stop still cancel at once.
- An outage or stall of over 5 s ends a connected session's orders in that group. They are reported as Canceled.
- One more action in each of such a session's requests of orders, and a request every 2 s in each group where it has orders. Other sessions and programs pay nothing.
- The audit checks that no such switch fires early or ends another session's order, but not that it fires.

## Trials

On two groups of real peers, a session kept both its quotes while each of the eight was paused for 10 s, while each was killed, and through a handover. After a kill of the gateway they were gone in 5.1, 6.4 and 7.0 s.

A FIX taker's median and p99 in ms, for 300 IOCs one at a time, in alternate runs:

| Runs of | First | Second | Third |
|---|---|---|---|
| `d29a487`, with `cancel_on_disconnect` | 30/51 | 32/55 | 28/42 |
| This change, with it | 36/68 | 36/60 | 30/56 |
| This change, later, without it | 23/227 | 40/60 | 41/60 |
| This change, later, with it | 36/61 | 42/64 | 36/56 |

The machine was heavily loaded, and only `d29a487` was an optimised build. So these cannot show a cost of a few ms, and the last two rows show no larger one.
