# A checker that acts at once, and changes members

**Problem.** The outside checker passed the released program while many promises were broken. Its traders never acted on an
answer, its faults never changed a member, and it emptied only two disks of a group. It was extended from the manual alone, by
someone who did not read the peers' source.

## What it found

| Commit, seeds | Promise | What happened | What came of it |
|---|---|---|---|
| 3590609, 7012 to 7014 | A retry gets the first answer | When the wait ran out first, HTTP answered a retry as `duplicate` with `might_run: false`, while the first try was pending or had filled. 7 to 15 in each run, and only under faults. | Fixed: it is `unknown`. |
| 3590609, 7014; 22d3be9, 7022 | A revoked key does nothing more | An acknowledged revocation lost to a grant signed 20 ms before it, and the key rested an order. Headers arrive with different ages, so the later stamp was 30 and 56 ms lower. | Fixed: a revocation counts up to 500 ms after its stamp. |
| 22d3be9, 7025 | Stop means stop | With one group's time 3 s behind, a sweep stamped by another home filled after that group had acknowledged cancel-all. 4 cases. | See [the last runs](141-runs-from-outside.md). |
| edc7038, 7031 and 7032 | Whole balances show no fill by halves | The maker of two legs of one sweep saw one leg without the other, in 2 of 737 reads. | The promise was narrowed to each trade and the account's own sweeps, and the check with it. |

The first three needed two things at once: a hasty client, and a fault or a delay. Both calm runs before them passed.

## Choices

**Rules over the whole record, not verdicts from scenes.** A scene only makes the situation. "Stop means stop" looks at every stamped
order and every cancel-all, and "true at once" at every balance that was read. The stop across two clocks was found that way: the scene
was written with one group in mind, and a sweep with its home elsewhere was merely among its orders.

**Countersigned answers stay out of the old checks.** Their heights are in no history, which would have needed a special case in most
checks. They are their own kind of reply, the client posts again in the background, and one check compares the two.

**Stamps follow the manual, not the machine's clock.** All peers and clients share a clock here, so that would have been easier, and would
have hidden both faults of stamps.

## Wrong guesses

- **The first test of retired keys tested nothing.** It passed, but the revived members' logs showed that they learnt of all four
  handovers 10 ms after starting. They now dial themselves in place of other groups, and the report says whether they gave a certified
  read (`RetiredSpeak`). Each firm and trader also has its own genesis file, since a shared one shares the roster file.
- **A delay does not turn countersigning on at once.** With 80 ms added just after the start, no answer was countersigned in 22 s. The
  peers go by the least round trip of the last 15 to 30 s. Hence `--countersign`.
- **Sieges stopped arising** once sweeps waited in line at their home, and the check then said "did not arise" and passed. They now
  come from two homes.

## Sealed orders

The liars that trade use a test network's first trader, which the checker's networks lack. So this was tried once by script, at 010669a, with the
command line on `harbourline dev`. One member of the paying group lied, each seat in turn, with 8 tries for each lie and seat.

| Victim's order | Fills against `jump` and `jump-late` |
|---|---|
| ioc, which is sealed | 64 of 64 |
| The same as gtc, which is not | 0 of 48 with the liar in seats 0 to 2; 16 of 16 in the spare's |

Against `last-look` in the maker's group both filled 32 of 32, so nothing there shows that the liar acted.

## Not done

No bugs were planted to measure the new checks; each only catches a doctored record. Nothing ran on many machines or at peak load.
