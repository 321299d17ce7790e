# Format 3's FIX gateway goes silent at its first share

**Obsolete,** since no peer serves a client of format 3 any more. Its expected failure went with that code.

**It now stops with an error, but only after up to a minute.**

**Found by** an independent test of [makers' shares](api-maker-sees-other-makers.md) (`shares-old-fix-gateway-goes-silent`, `shares-old-prove-blames-the-history`).

**How it shows.** The old gateway runs on against upgraded private peers, and one taker hits its offer and another maker's. From then on it reports no fill, and a status request gives 0.100 filled for 0.599. Its orders still rest and trade. The new gateway delivers the missed reports once.
The old `prove` also tells a maker that "the records leave out a fill", where it should say to upgrade.

**Cause.** A broker refuses an old client the history that it cannot read, with a reason that says to upgrade. The old gateway retries any such error for ever, in silence.

**Fix.** The old gateway heeds one answer: after 20 rounds of "that history is not kept" it exits, saying that fills would be lost. The old `trades` and `statement` take the same answer for the end of history, so they must not get it.
A broker tells the two apart by their fetches (`broker/older.rs`). A list asks for 4, 16 or 64 commits. A watch asks for what it lacks, and again every 250 ms. An old `prove` that comes out short is now told to upgrade. The old `verify` already says that a file may need a newer release.

With dd38be1's programs against private peers, the gateway exited after 27 s with one share behind, and after 58 to 61 s where its fetch looked like a list's. Before, it was still running after 150 s. A cancel sent meanwhile ran, and the new gateway delivered all that was missed.

**Cost.** The gateway's other sessions stop with it. An old Rust program that repeats a refused list more than once a second, or a long one within 5 s, is told after three repeats that the history is pruned.

**Still open.** Until it exits, its statuses are stale and its orders are taken. Nothing that a peer can say shortens those 20 rounds.

**Ways that were weighed.**

- Keeping it right. The share is in the account's signed count of records, so a broker can neither rewrite it nor leave it out, and the whole names the other makers. [Forms that it could decode](api-maker-sees-other-makers.md#ways-that-were-weighed) give wrong trade ids.
- Refusing its orders. It puts cancels in the same requests, and sends a group nothing more until the last is admitted, so cancels would wait 15 s.
- Refusing every client of wire 3 leaves its statuses as stale, and stops its cancels.

**Test.** `peer` `shares::a_watch_that_cannot_read_its_share_is_told_that_its_history_cannot_be_had` and the two beside it. `known_issue_a_client_that_cannot_read_its_share_still_has_its_orders_taken` is expected to fail.
