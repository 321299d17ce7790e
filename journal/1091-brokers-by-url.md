# Brokers by URL, and a key that lies elsewhere

## Who is behind a URL

The client knows brokers by their seats, proved by TLS. A browser has only a URL, often behind a proxy.

| Option | Outcome |
|---|---|
| One URL relays to any peer, as in the trial | Rejected. "Two brokers agree" would be one liar's word. |
| TLS to the peer, inside the WebSocket | Rejected. A larger module, and a broker that cannot read frames cannot hold a caller to the limits of HTTP. |
| Take the seat from the broker's welcome | Rejected. A liar claims an honest URL's seat, answers pings, and hides that one for good. |
| Each URL is one broker, in a made-up group of its own | Built. The claimed seat only addresses passes and guesses the format. |

So a refusal of a read needs two URLs to agree, if there are two. With one honest broker and one mute, a read that is refused ends in a timeout. My first test expected `private` there, and was wrong.

The broker decodes each frame to count its messages as calls. Only slowing a caller who is past its rate was the first plan, but a large frame would then hold its pings and cancels for half a minute. So what has a refusal gets one, and the rest waits.

A seatless broker opens one session at a peer for each caller, so it serves 256 callers for each peer that it uses. Sharing sessions would need it to understand them.

## An asynchronous signer

The core signs in three places: a batch, the same batch again for an older format, and a pass for each read.

| Option | Outcome |
|---|---|
| Sign outside the core, and use `send_signed` | Rejected. It loses batching, the covered seal, waiting for room, and barring in an overload. |
| One lasting pass for all reads | Rejected. It needs renewals and cited heights, and a thief of it reads all. |
| Make each as usual with a blank, and hold it until the signer answers | Built. A held request is like one that waits for locks, so cancels and stops already know what to do about it. |

A vault may answer out of order, so one key's requests to one group leave in the order in which they were made.

## No order twice across a reload

| Option | Outcome |
|---|---|
| Give each order a client id, and send it again after a reload | Rejected. An order that never left would be placed hours later, at a stale price. Random ids can also cost a bond. |
| Write its id down before it is signed, and afterwards only ask | Built. |

The signer's hook is the place for that, since nothing can leave before it returns. An entry goes only when a call has told its outcome. Once the ledger has forgotten the id, `outcome_of` walks the account's own chain: a search by mention would let a liar say "never ran".

## Market orders

A market order is an ioc at the best price plus a slippage. The ledger has no most cost, so a buy by cost is sized for its limit. It can spend up to the slippage less than was given, but never more. A repeat is priced anew, so the ledger calls it another order; the client then compares the first try's other terms.

The command line's check of a typed price runs beside its look-up of the market. My first form gave it 1 s from the start, which a new client between sites would spend on connecting. It now has 1 s from the look-up's end, and then warns and goes on, since an order must still be placeable while the other group is away.
