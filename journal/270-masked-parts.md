# Parts go with the vote, under masks

## The problem

Members gave their parts of a seal's key only after its round was decided, since [one vote fixes nothing](bugs/kb27-jump-by-signing-twice.md).
In a busy group nearly every commit holds a seal. So each of a taker's three commits paid one more round and one more sync: 3 of its 13.5 rounds between sites.

The floor for a commit is two exchanges, blocks and votes. Seals should add none.

## Options

| Option | Result |
|---|---|
| Bare parts with the vote | A liar reads the seal with one honest vote, and signs its slot again. |
| Parts in a link message after the decision | Saves the sync and not the hop: 0.82 of the wait in one room in a probe, and nothing between sites. The log would not replay by itself. |
| Threshold encryption | One honest share and the liar's must not open a seal, and three must. That costs curve operations for each seal, and changes every client. Not built. |
| **A mask that two honest, matching votes lift** | Chosen. Seals and clients do not change. |

The rule is J3. The masks are keyed BLAKE3, about a dozen short hashes for each commit.

## Where it differs from the first sketch

- **No names.** The context binds the list of seals, so parts go by position: 48 bytes a seal, not 80, and 179 for the commit. From six seals on that is less than before.
- **Only blocks with seals are checked early.** Whether another block is void is a fact that nobody can change, and no seal's place depends on it.
- **The context names those blocks, not only their seals.** A liar could otherwise put one seal in two void blocks, each of which passes one checker.
- **Two holders open a lock.** Counting each check, piece and part by itself needs a search over a liar's false pieces. A pair needs none.
- **Parts for a commit can only be in later rounds.** The index of blocks with parts, and the tracking of each seal by name, are gone.

## What it gains by itself

A taker's p50/p99 in ms, in three alternating rounds.

| Load | Before | After |
|---|---|---|
| Three sites 80 ms apart, 48 peers, 12,000 actions a second | 759/1706, 737/1497, 764/1540 | 570/1528, 549/1532, 562/1249 |
| One room, 36 peers, 5,000 a second | 72/130, 68/122, 70/116 | 59/105, 58/113, 58/105 |
| One room, 16 peers, 16,000 a second | 87/180, 86/199, 87/179 | 74/157, 78/172, 75/161 |

Between sites a cancel's median fell from 380 to 261 ms. The takers' p99 there hardly moved: at that commit claims that waited for one another set it. Processor time is the same, and syncs fell 14%.

**The cost.** With all four members at work, the third checks all of a block that has seals, where it used to check none.

## How it was checked

`crates/replica/plant-bugs.sh` plants twelve bugs in J3, and a test finds each.

- `tests/prying.rs` runs the real replica against a liar that hears every message at once, and signs twins and void blocks on any parents. Whatever it can decrypt must run, ahead of all that is made later. It cannot see a liar choose between twins that it made before reading, so that has a test of its own.
- `order/model.rs` checks that what two honest members foresee is what is decided. It alone finds "a vote that lacks a slot gives parts": the replica's waits make that schedule too rare for 200 seeds.
- `crates/seal/tests` tries every subset and two orders of true and spoilt parts.
- `sim --fairness` has two more liars, `jump-twice` and `jump-voiding`, in one room and between sites.

A second reading found that the context did not name the slot holders. Once a vote may also foresee a skip ([271](271-one-sync-for-a-wave.md)), "this slot is skipped" and "this seat has no slot" gave one context. It names them now. No test reaches that case.

The masks have had no review by a cryptographer.
