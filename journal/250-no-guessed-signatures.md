# No guessed signatures, and one set of rules in the replica

## The problem

Under R5 a member signed the header of a round that it had only voted on. A wrong guess, with a liar's signature and one retired key's, was a certificate
of a commit that never happened (`bugs/retired-key-completes-a-wrong-guess`).

## Options

| Option | Verdict |
|---|---|
| Give guesses a signing domain of their own, and count them only with three present signers | Sound, but every client must then know two kinds of certificate. Worth it only if guessing wins at the peak. Not built. |
| Switch R5 off | It leaves 400 lines that nothing runs. |
| Delete it | Chosen. A round with a seal was never guessed, and the libraries seal what takes. |

**The deletion is the one commit `705acb3a`, "Sign a header only once its round is decided".** Revert it for a trial. It also takes out the `Round` record, which only named a guess's blocks.
A trial that keeps guesses must give them their own domain, since a panel's witness still counts with one signer replaced (entry 252).

## What it costs

All in simulated time.

| | With R5 | Without |
|---|---|---|
| Messages for one input, spare awake | 24 | 36 |
| Messages for a wave, spare at rest | 12 | 18 |
| Longest wait for a plain input, 40 ms between members | under 125 ms | 163 ms |
| Records in a commit | | One fewer: 33 bytes, one leaf and one node hashed. Two fewer where accounts are private. |

A sealed taker's wait in `peer`'s `stale.rs`, as median and p99 in ms:

| Beside | With R5 | Without | Without, and no `signature_hold` |
|---|---|---|---|
| Nothing | 35, 46 | 44, 67 | 35, 39 |
| Plain stale claims, refused early | 35, 46 | 34, 47 | 35, 39 |
| The same, all ordered | 32, 38 | 48, 91 | 67, 92 |
| Sealed stale claims | 35, 46 | 53, 89 | 49, 108 |
| The same, all ordered | 36, 47 | 52, 97 | 53, 102 |

I expected a sealed taker to lose nothing. That was wrong: only the first of a fill's three commits holds the seal. These are single runs, and they swing with small changes elsewhere, so the
cause of the floods' doubling is not known. The last column suggests that an idle taker pays for the signatures' wait for a ride, and not for the exchange. It was not kept, since it was timed on nothing else.
Two floods no longer meet that test's bound, and are an expected failure.

The drill `censors_do_not_slow_an_appeal` failed on some later commits, and passed on others. I ran it at eight other delays from 34 to 46 ms, with censors and without. The longest wait is either under 7.1 s, or 8.4 to 9.8 s.
It was the longer one in 1 of those 16 runs at `e491091`, and in 4 at `f6689ca9`, three of them with no censor. So the step is older than this change, and is not the censors'. Its cause was not found.

On real peers, `b9fb0234` was timed against `e491091` in three alternating pairs. It has this deletion and the lease, but also the ledger's other fixes, so the figures bound their cost and do not isolate it.

| Taker's median and p99, ms | `e491091` | `b9fb0234` |
|---|---|---|
| One room, 5,000 a second | 67/128, 66/116, 66/114 | 68/120, 66/120, 65/114 |
| A hub, 16,000 a second | 89/185, 87/174, 79/170 | 87/211, 82/195, 97/229 |
| Three sites 80 ms apart, 8,000 a second | 647/1040, 646/1011, 645/993 | 673/1397, 676/1333, 671/1352 |

## Guesses that were already given

Members of formats 2 to 4 sent their guesses to the other three, and a liar may have kept them. Two honest members never guessed alike and wrongly. So a header whose three signers all hold their seats
is the decided one, in any format. Any other now needs the present members' word (entry 252), which a wrong guess never gets. Two uses are left:

- A verifier that has not heard of the handover takes the retired key for a present one. `verify` asks afresh, and says when it could not.
- A panel's witness counts with one signer replaced. A guess is from before the upgrade, so it names no fill that a panel of format 5 judges.

## One set of rules

Blocks no longer vote for rules, and the replica has no old clock rule, old order of authors, old way to count parts, or variants of a commit. One thing had to stay. Rounds start again after an import, in the same
epoch and with the same keys, so an honest member's old block of round 1 would pass for a twin of its new one. The byte that stated the rules therefore stays, as a constant: a block with another is not taken, and two blocks
from either side of the switch are no evidence. Stored evidence keeps its bytes.
