# Known sealers

## The problem

Each run of a client drew a new sealer, and a member remembered the last 8,192, at about 500 bytes each. So with 1.2 million traders hardly any was known, and anyone could push out the rest with keys, which are free.

## The client

| Option | Verdict |
|---|---|
| Keep a random seed on disk | The page and one-off commands have no place for it, and it is one more secret to lose. |
| The trading key itself is the sealer | It saves no arithmetic, and gives the key a second use. |
| Derive a sealer for every key | A gateway with thousands of keys would pay four products for each, and members three. |
| **Derive it from the first key that a client seals for** | Chosen. Other keys use the run's random one, which no key's owner can work out. |

Nonces and salts were already keyed hashes of the request, so a sealer that lasts repeats nothing. A seal that hides its key gets the random sealer. Before, it shared one with the same run's covered seals, which tied it to the key.

A client now makes two sealers for a group, which is four products more, once. A key that the client cannot read, such as a browser's own, gets a new sealer in each run.

## The member

It keeps HKDF's three 32-byte keys for each sealer, and not their hashed states. That is 128 bytes with the name, for six more SHA-256 blocks in each seal.

| Who makes room | Verdict |
|---|---|
| The least recently used | A flood empties the table in seconds. |
| The same, among those seen once | The flood sends each twice. |
| Only sealers of funded accounts are kept | Best against a flood, but the keyholder would need the ledger's word, from another thread, and a wrapped seal's account is known only once it has run. |
| **Only one that has been silent for a day or two** | Chosen. While the table is full, newcomers share 8,192 places, as all did before. |

The table has 256 shelves, so that growing or forgetting touches 5,120 entries at most. It takes about 142 bytes for each sealer that it has met, and 190 MB when full. It is not saved: a restart or a new epoch costs 9 µs for each trader again, and so does waking the spare.

## A flood

It cannot make a known sealer unknown, and a test holds 1.2 million through one. It can fill the table, which keeps later traders among the guests for up to two days.

**It still shares the queue with known sealers.** A junk seal costs a busy member about 12 µs, by the profile, and 21 with a new sealer, or 64 with only AVX2. Full blocks of new ones add about 28 ms to a round, or 160. Two ways to do more were not built:

- **Let known sealers pass new ones in the queue.** One seal makes a sealer known, so the flood would use that. A trader's cancel could also pass its own order.
- **Refuse new sealers first under load.** A broker's real traders look the same, and the hub's queue already reaches that level of pressure at the peak.

So a flood of seals meets what any flood does: each peer's rate, and the heaviest senders giving way first.
