# A call at another broker got the owner's private answer

**Fixed.** It is what [an earlier fix](repeated-url-gets-anothers-answer.md) left.

**Found by** an independent test of the clients.

**How it showed.** An owner read at one broker. At about that moment the same URL, nonce included, was called with no pass at a member of the asset's group. It got the balance in 274 of 300 calls, and in none with a nonce of its own. Orders, keys and grants leaked too.

**Cause.** A read's id is its asker's choice, and its answer does not say whose pass it was given for. Peers filed everything about a read under that id alone. So the same fault had four routes.

| Route | Fix |
|---|---|
| A member's own commits hold everyone's answers, and it passed them to any of its clients that waited under the id. | A client gets an answer from there only if the member's gate has let the member itself in, for that id and question. |
| Two sessions at one broker asked under one id, with other passes or other questions. | A broker gives an id to one reader and question. Another is refused as `overloaded`. |
| The answer was held up, by a pause or a slow link, until the broker had forgotten whose the id was. | That table does not age. It has the last 100,000 to 200,000 private reads. |
| A key that was about to expire asked under the id of another key's read. Its stream took that key's expiry. | Expiries are filed by key too. A member keeps each broker's pass, and withholds the answer if any has lost its right meanwhile. |

The first draft closed only the first two. Fetches need nothing, since a broker numbers them itself. An action's answer goes to whoever holds its signed request (A7). The HTTP API shares a stream only among callers with the same pass.

**Not built.** An id could be a hash of the nonce and the pass, or a member could name the pass beside each answer. Either needs no table. The first changes how every client checks that an answer is fresh, and the second cannot be had from a member of format 6.

**Cost.** One hash for each private read, and up to 23 MB at a broker.

**Tests.** In `peer` `privacy`, each of which fails without the fix: `a_stranger_who_asks_under_the_id_of_an_owners_read_gets_nothing`, `an_answer_that_comes_late_goes_to_no_later_asker_under_its_id` and `a_key_that_asks_under_the_id_of_anothers_read_keeps_its_own_expiry`.
