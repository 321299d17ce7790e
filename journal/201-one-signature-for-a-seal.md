# One signature for a seal

**Problem.** A sealed order cost six checks: two of the envelope, and one by each member once it was open. A plain one costs two. Sealing every gtc order that way would not fit on the hottest member.

| Option, all reasoned | Verdict |
|---|---|
| No signature on the envelope | A copy that is spoilt for one lock draws out the other parts. It also leaves four checks. |
| The trader certifies a sealer's key once | Most keys send few orders, so it saves little, and each record would carry the certificate. |
| Sign under a blinded key | Each member would multiply a point when it opens, which is most of a check. |
| **The trader signs the envelope's digest and a salted digest of the request** | Chosen. Two checks, and 32 bytes more in the record and its two length bytes. |

The price is that the seal shows the signing key, since nobody can check a signature without it. So the older form stays, for brokers and for traders who ask to hide.
It also serves when the locks come late or change, so a client keeps no key to sign again.

The parts and the key come from HKDF-SHA-256, and the body is ChaCha20-Poly1305. The dealing of locks is unchanged.

**Large requests.** An opened request of over 8 actions could be made to wait where all could read it. The limit bounded the work of a block's 256 seals. A seal now says how many of those
256 slots it takes, so the bound is the same and no opened request waits. Padding the body to its work would have cost up to 98 KB for a sweep.

## Sealing by default

- Locks come from two brokers, asked as they are dialled. Asking after the welcome, or holding the answer until the members were confirmed, made the first 38 orders wait up to 380 ms
  more on a 400 ms link, and failed the test of one bad broker in four.
- A broker cannot refuse a sealed claim on an offer that is gone. The Rust client follows the group's `Gone` records after three such offers. Counting every loser of one race made a race start that.
