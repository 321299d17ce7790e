# An expired key's open stream went on for up to 12 s

**Found by** an independent test on real peers. It needs no fault.

**How it showed.** A key followed an account, and its grant expired. Its reads were refused from then on, but its stream still showed payments 1.2 s later. The manual had been changed to allow that.

**Cause.** A read opens a stream for 12 s, at the member and again at the broker. A revocation ends both, because both see its record. An expiry has no record, and a broker has no ledger to ask.

**Fix.** A stream now keeps its key and that key's expiry, and shows no commit dated from then on. The member that lets a read in sends the broker the expiry (`MayRead`), and a broker opens no stream for a granted key without it.
A grant that brings an expiry forward does so for that key's open streams, and for reads under way. A read that is let in before the expiry, and answered after it, is withheld. The owner's streams are not touched.

My first fix stopped there, and missed a third hop. The HTTP API has one session for all its callers, so an expired key still got what came for the owner.
The broker now tells its client each key's expiry too (`Expiry`), and the client's library passes no later commit to that key's follower.

**Cost.** For each read by which a granted key follows an account, one small message from member to broker, and one from broker to client. The first also goes for any other read by a key that has an expiry. An owner's reads and all orders cost what they did.

**Not chosen.** These were reasoned, and not built.

| Option | Why not |
|---|---|
| Only the member ends the stream | A broker that is a working member has every commit. Any other goes on getting them while the owner follows there too. |
| The ledger records each expiry, or puts it in a reading | It changes history's format, and every client and the auditor with it. |
| Refuse a follower's read in the last 12 s | It tells a key that still has its rights that it has none. |

**Test.** `peer` `privacy::an_open_stream_shows_no_commit_from_its_keys_expiry_on_at_any_broker`, and the three after it. For the HTTP API, `cli` `privacy::an_expired_key_gets_nothing_of_a_stream_that_the_owner_follows_at_the_same_broker`.
