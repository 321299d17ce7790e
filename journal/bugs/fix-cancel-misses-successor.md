# FIX rejected cancels in a successor market

**Found by** independent tests of the gateway and of listings.

**How it showed.** After each start, the first cancel in a relisted market got "tag 55: it is not the order's", and the first mass cancel "the market is delisted". The offer traded.

**Cause.** The gateway took the symbol for the founding market, and looked it up only beside the request.

**Fix.** A cancel or replacement needs no look-up: its symbol must be the name of its order's own market. A mass cancel that a group refuses as delisted keeps its turn, and is signed again once that group has named the successor.

**Considered.** Waiting for a look-up before each request. That holds up the session's other cancels in an outage, and a successor can still open between the look-up and the request.

**Cost.** Two more round trips for the first mass cancel that meets a successor.

**Test.** `crates/cli/tests/fix/successors.rs`, on real peers.
