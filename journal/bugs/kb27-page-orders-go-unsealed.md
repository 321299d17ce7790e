# Any member could jump a gtc order from the page or from HTTP (KB27)

**Found by** reading the code, as a stated limit. An independent test had shown the same for FIX (`fix-orders-go-unsealed`).

**How it showed.** A lying member of the paying group bought the only offer ahead of a limit order that was posted plain to another, honest broker. The page posts all its orders so.

**Cause.** A peer seals only what cannot rest. On the wire a plain gtc order means a marked quote, and the HTTP API passed every plain request on as it came.

**Fix.** The API's own client seals a request with a gtc order in it, as the FIX gateway's does. `?quote=true` is the mark that the libraries already have, and Python gives it with what it has chosen not to seal.

**Cost.** Such an order takes a sealed order's time, and a slot for each 8 of them, so one address can post about 8,000 a second. Makers who post plain quotes, as Python's `quotes=True` did in format 3, pay that until they add the mark.

**Test.** `a_member_jumps_a_plain_gtc_order_only_if_it_is_marked_as_a_quote` in `crates/cli/tests/http_calls.rs`.

**Not chosen.** Sealing in the browser. The broker serves the page's code and prepares its bytes, so that would hide nothing from it.

**Still open.** The page's own broker reads an order before it seals it. `expected to fail: an order that can take is sealed` in `crates/api/web/test/page.test.js` shows that.
