# What the hub pays for

**The aim** was to halve what a working member of the busiest group pays for an action, since [those three are the bottleneck](1100-forty-machines-on-the-standard-load.md). **It was missed.** Two changes took 7% off ([1111](1111-misses-and-salts.md)), and a trial halves the streams that an overloaded hub orders ([1112](1112-the-second-copy-waits.md)).
This is the account that says why, and the bound on each idea that was not built.

## Method

Real peers on three shared Zen 5 cores, with the standard load's flags and `--sites 3`, at 4,000 to 7,000 actions a second. Hops were 80 ms, so that a commit has 120 to 290 requests. At the peak on 40 machines it has about 800 inputs.
Nothing here could hold 60 groups, so the hub had 5 to 11 partners. More partners make proofs and words a larger share. Counts come from `trials/hub-account.patch`. Time is by `perf` with frame pointers, in the profile `quick`.

## Records and bytes

For each *request* to the hub, which has about 1.8 actions. These are from one run with 11 partners, with words on.

| Records | Number | Bytes |
|---|---|---|
| `Salt` | 8.65 | 173 |
| `Account` | 2.20 | 103 |
| `Admitted` | 1 | 216 |
| `Escrowed`, `Closed`, `Completed` | 2.53 | 180 |
| `Filled`, and its shares | 0.52, 0.47 | 127, 86 |
| `Claimed`, `Tape`, `Gone`, `Depth` | 0.60 | 78 |
| `Sent`, and the rest | 1.33 | 249 |

The one book already says its entries and replies in one record for each partner and commit. Only a fill's own steps have a record each, and those are evidence in certificates.

| Ordered | Bytes |
|---|---|
| Seals, at 488 each, and their parts | 323, 44 |
| Plain requests | 83 |
| Streams, of which 97 are proof | 309 |
| Words, without their records | 32 |

| One member sends | Bytes | Of which proof |
|---|---|---|
| Its blocks, to two mates | 632 | |
| A third of all blocks, to the spare | 287 | |
| Certificates of streams, by two routes | 248 | 84 |
| Words, a third of them with the same records | 184 | 59 |
| Answers | 253 | 134 |
| Opened seals, back to their brokers | 53 | |
| **All** | **1,660** | |

So a stream leaves three times. It is ordered once while words work, and two to three times when they do not.

## Processor time

Percent of a working member, before the changes, with 5 partners.

| Cause | | |
|---|---|---|
| The ledger | 31 | Rulings 5.9, placing and cancelling 5.4, streams and the fill protocol 3.5, settling 2.3, granting 1.3, chains of accounts 1.7, decrypting 1.7, client ids about 2.5 |
| Signatures and proofs of inputs | 13 | Each member checks two thirds, which is the least that one liar allows. |
| Sealers and parts | 8.5 | |
| Sockets, TLS and waking | 7.5 | |
| Encoding and hashing records | 6 | |
| All that follows a certificate | 7 | Answers 1.3, opened seals 0.6, the index 0.5, streams 0.5, history's copy 0.9 |
| History's thread | 4.5 | It has a low priority, so it mostly uses idle time. |
| Decoding and intake | 7 | |
| Ordering and the rest | 15 | |

On the 40 machines the kernel had 17% of a hub member and curve arithmetic 17%. No change to records touches either. The allocator had 6%, copying 5%, encoding and decoding 6%, and hashing 5%. No caller of the allocator had over 0.35%.

## Ideas that were not built

Each bound is the sum of the call graph's branches that the idea could remove. None was run with its cost turned off.

| Idea | Time | Bytes sent | Why not |
|---|---|---|---|
| Salts hashed into their leaves | About 2% more than 1111 took | None, or 2% with a salt in place of its hash | It changes every verifier, and shares' indices. |
| One record for all of a commit's steps to a partner, or those records side by side | 2% | 15% | A `Ready` must stay public and provable alone, and the ledger stores a record's index when it writes it. |
| No certificate while words are trusted: the reader asks if it needs one | 1.5% | 15% while trusted | It adds a round trip to each fault. On 40 machines 22 to 78% of certificates were needed. |
| An opened seal's key in place of its request | 0.3% | 2.5% | A gateway does not keep the seal. |
| Fan-out by the spare | 3% | 18% | The spare is at least a hop behind, which every answer would pay. |
| History not compressed at first | 2 to 3% | | It saves idle time, and doubles the writes that the log's syncs compete with. |
| One fill for all of a commit's picks with a partner | About 8%, half of what fills cost | Perhaps 20% | Every certificate would be a share's, and one refusal would abort strangers' trades. |

Together they would reach about 0.75 of the start. We had expected the one book to hide a large waste, since it was never tuned. It had only cache misses, worth 3%.
We had also expected bytes to matter more. With large packets, a hub's machine sent four times the median machine's bytes, and its tunnel took 0.21 of a core against 0.17.

**So half needs the hot asset in several groups.** The one book makes that simpler than it was. A sender already keeps its entries, awaited rulings and questions for each keeper apart, and a bid is in one market. So part *k* of the asset could be the sender for its own keepers, with no change to books or fills.
What is new is a trader's balance in several parts: a certified transfer between parts, sums over parts in reads and audits, and stops, keys and client ids that reach every part. An earlier trial with four parts and no transfers bounded the busiest group at 0.54 to 0.60, where the next asset became the limit.

Two cheaper things remain. The counts that guide a release build (`scripts/train`) are from before the one book, so its code is built without them. Huge pages gave the hub 0.725 of a core against 0.756, in one pair of runs on 40 machines.
