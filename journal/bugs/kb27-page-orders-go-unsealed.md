# Any member could jump a gtc order from the page or from HTTP (KB27)

**Found by** reading the code, as a stated limit. An independent test had shown the same for FIX (`fix-orders-go-unsealed`).

**How it showed.** A lying member of the paying group bought the only offer ahead of a limit order that was posted plain to another, honest broker. The page posted all its orders so, and its own broker read each twice before it had a place.

**Cause.** A peer seals only what cannot rest. On the wire a plain gtc order means a marked quote, and the HTTP API passed every plain request on as it came. The page had `/v1/prepare` encode its orders.

**Fix.**

- The API's own client seals a request with a gtc order in it, as the FIX gateway's does. `?quote=true` is the mark that the libraries already have, and Python gives it with what it has chosen not to seal.
- The page encodes each order itself, and wraps it in a seal with a sealer's key of its own. It reads the locks and seals anew for each later try, so an order outlasts a handover. Cancels go plain, as in every client.
  WebCrypto gives Ed25519, X25519, SHA-512 and HKDF. [A library](../263-the-pages-ciphers.md) gives the rest: BLAKE3, ChaCha20-Poly1305, and a lock's Montgomery form.

**Cost.** A gtc order that is posted plain takes a sealed order's time, and a slot for each 8 of them, so one address can post about 8,000 a second. Makers who post plain quotes, as Python's `quotes=True` did in format 3, pay that until they add the mark.
An order from the page takes four reads at once in place of `/v1/prepare`, and a browser with X25519.

**Test.** `a_member_jumps_a_plain_gtc_order_only_if_it_is_marked_as_a_quote` in `crates/cli/tests/http_calls.rs`. In `crates/api/web/test`, `no call shows an order before its group has opened it` and the three tests after it,
and `sealing.test.js`, which holds a seal against the shared vector.

**A broker that lied.** The page still had its code and its locks from its broker, which could falsify either and open its orders. Now only [the trader's own program](../262-who-serves-the-trading-page.md) serves the half that trades.
The tests are in `own.test.js`.
