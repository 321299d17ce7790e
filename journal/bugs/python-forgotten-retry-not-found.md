# Python called a forgotten retry not found

**Found by** reading, while [the case of a retry that the group remembers](retry-id-is-not-found.md) was fixed.

**How it showed.** An order runs, and a retry under its client id is answered as a `Duplicate`. Once the group had forgotten the retry, `fetch_order` on the retry's id raised `OrderNotFound`, unless this very client still waited for its outcome.
No order has that id, but a program that lost the answer could take it that nothing ran.

**Cause.** The retry is in no account's history, so only whoever holds its request knows its client id. The client took "forgotten, and not in history" for "no".

**Fix.** That case is now `OrderForgotten`, which says to ask by client id. In CCXT it is a plain `ExchangeError`. `OrderNotFound` needs the group's own word on the action, or on its client id.

**Its kind.** Every client's use of a forgotten or undecided fate was read.
- Rust's `prove`, and so the command line and the HTTP API, said "no record that the order ran" (`not_found`) of an order that could yet be admitted. That is now unresolved.
- `Forgotten`, in Rust and Python, spoke only of the one try and did not say so. It now does.
- The FIX gateway answers from its own journal, and signs each order once. The page says only what the one request did.

**Not chosen.** A `Noted` record could put each retry in its owner's history, so that its id would find the first try for good. But a `Duplicate` is given before the key is checked, so a revoked key could lengthen that history for nothing. Retries from before the change would still need the new error.

**Test.** Python `test_last_resorts.py`, which waits until real peers have forgotten the retry.
