# The argument for veils

**Not in the product.** [1311](1311-guesses-on-a-copy.md) has the patch, its figures, and what it lacks. A second reader found no fault in the argument on paper.

**Problem.** Between sites a member could sign a commit's header with its vote, and save a hop in two of a fill's three commits. [The last design that did](350-signing-with-the-vote-again.md) made [false certificates possible](640-no-guesses.md): one signature on a wrong guess, a liar's, and a retired key's. So this argument was written, and modelled, before any code.

## The rules (R8)

A *guess* is a header that a member works out when it votes on round r, on the assumption that r commits as it has voted. It guesses only if every earlier round is decided, seats 0 to 2 hold the slots, and its vote is for a block in all three.

1. **A key for one round.** With its block of round r, a member sends both mates a new X25519 public key. The secret comes straight from the operating system. It is never written or sent. It is erased when the member has voted and guessed, or after 1 s. A key counts only in a message of its owner's own link. No block holds one, so none is relayed or fetched.
2. **The context** is the guessed header, the three slots' digests, and the blocks that bring its inputs. A digest covers network, group, epoch and round.
3. **Pieces.** Mate j's *piece* for i is a keyed hash of (i, j, context), under the secret that their keys of round r share. Only i and j can make it.
4. **The veil.** i sends its ordinary signature, encrypted under both mates' pieces for i. With it go its own pieces for the two mates.
5. **After the sync.** None of that leaves before the vote is on disk.
6. **Nothing else changes.** The guess runs on a copy of the ledger, which nothing else reads. The ledger runs only decided rounds, and its headers are signed in plain, as before.

Whoever has all three veiled signatures for one context takes the veils off, and has an ordinary certificate. Clients, the panel and the audit see no difference.

## The claim

**Nobody can ever read an honest member's signature on a header that is not decided.** That is all that R5 gave, so T2, P7 and certificates need no change.

To read i's signature takes the pieces of both mates for i's context. At most one of them is faulty during the round. Call a sound one k.

- If k gave that piece, then k and i have votes on disk for the same three blocks. Two honest votes fix a round (G2; `order/model.rs` checks it on the real rule, with power cuts). The earlier rounds are decided, and the ledger is deterministic. So the guessed header is the decided one.
- If k did not, then only the round's secret of i or k can make that piece. Neither a lasting key, nor a disk, nor a link's keys and recorded traffic give those. So a retired key is of no use, however soon it leaks.

| What else could differ | Why it does not |
|---|---|
| A block is void, and i has not noticed | The context names the blocks that it takes for valid. If their author lies, i and k are the two who check a half each (G1). |
| A forged stream is in the half that i has not checked | It checks every stream before the copy runs it. The first build did not, and a liar could have stopped it. |
| Twins with the same inputs | They give one header, but the slot may be skipped. So the context names the slots. |
| k restarts | It has no key for that round, and gives no piece. |
| k loses its disk | It is then the one fault, and the third member is the sound one. |
| A liar sends k's public key as its own, or one of small order | A piece names both seats in order, so the liar's gives away no other. |
| A partner sees the proofs of a wrong guess, with their salts' hashes | A commit's salts now depend on its time and its number of inputs too, so the true commit has others. |
| The round ends the epoch, or begins a checkpoint | Such a round is not guessed. |
| The round has seals | Only its streams are guessed. They run first anyway (J4), and now get a commit of their own. No seal opens any sooner. |

## What is assumed

- **New: the memory of a member that has stopped.** Suppose that a liar has i guess wrong, in the very round in which k stops between its block and its guess. Whoever then reads k's memory, within the second or from a frozen image, can make k's piece. If k or the liar has been replaced by then, that is entry 640's fault without two faults at once. We see no way to sign with the vote and avoid it: all that k needs to complete the certificate is in k's memory at that moment.
- **As before:** a liar and a retired key can lead a member that is cut off, and has missed the handover, to sign a fork. They can give it round keys too, which adds nothing.
- The copy of the ledger behaves as the ledger does.

## The model

`crates/replica/tests/veils.rs` tries every course of one round: any liar or none, three twins, a late block, restarts and power cuts at each step, keys that lapse, the decision, a handover of any seat with its key, disk and memory, and a second liar once the first has retired. Cryptography is symbolic, and the commit rule is the lemma above.

| Rules | States | With a false certificate |
|---|---|---|
| **All** | 45,207 | **0**, though 5,552 have a wrong guess |
| No veil | 45,207 | 1,834. In 622 it is entry 640's: one guess, the liar and the retired key. |
| Veils from lasting keys | 45,207 | 514 |
| Either piece lifts a veil | 45,207 | 844 |
| The context is the header alone | 45,207 | 36 |
| A guess leaves before the sync | 176,963 | 15,484 |
| The key outlives the guess | 139,540 | 292 |
| A frozen member's memory is read | 55,471 | 136 |

## Where it differs from the first sketch

That sent each mate a random secret over the link, good for two seconds. A link's keys live as long as its connection, so a retired machine and recorded traffic would have given every such secret. A key for each round costs three scalar multiplications, and needs no agreement on when to change it.

It also let any two of three mates lift a veil, so that a group could guess while its spare works. That is when guesses go wrong, so it was left out.
