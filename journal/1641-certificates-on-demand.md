# Certificates only when words have failed: tried, and not kept

This and [1642](1642-a-busy-groups-spare.md) are `trials/certificates-on-demand.patch`. **Neither is in the program.** "Kept" below means kept in that patch.

## The problem

A group sends a busy partner its members' *words*, which save a round trip, and then the *certificate* of the same records. The reader held each certificate for four round trips, and threw it away if the words had been joined by then. So every stream crossed the network twice. If the reader was slow, the wait ran out, and it checked and ordered both. It then doubted that partner's words for 10 s. The sender also stopped its words when its own links queued. All three rules took slowness for failure, and gave a slow hub more to do.

At 30,000 actions a second, these were a hub member's largest flows, in kB a second (`bytes-by-kind.patch`):

| Ordered | | Sent | |
|---|---|---|---|
| Seals | 2,480 | Blocks | 6,461 |
| Words | 2,065 | Answers, of which proofs are 1,727 | 2,931 |
| Certificates | 1,171 | Certificates | 1,492 |
| Parts of seals' keys | 1,057 | Words | 1,467 |
| Requests | 729 | Opened seals | 515 |

## The options

| Option | Outcome |
|---|---|
| A longer wait | Not built. Any time is too short for some hub, and the bytes still travel. |
| **The sender keeps the certificate back, and the reader asks** | Kept. |
| The reader always asks after three commits | One lost word in a quiet group cost three rounds, and the simulator's test of uneven distances failed. |
| **Three commits in a busy group, and one in a quiet one** | Kept. A needless certificate costs a quiet group little. |

A word now carries the outline of its records. A member that has ordered a word counts *commits*, not time, until those records must have been joined. If they have not, it asks through the message that already began a backup sender. It also asks when it turns a word away. A slow group has fewer commits, so it asks for no more than a quick one.

In a busy group, a certificate that comes by all three routes is ordered once: the members off its usual route let one round pass.

Gone are the timer and its estimate, the 10 s of doubt, the rule that stopped words while links queued, and the priority that let a certificate ride late.

**We also took out the rule that stops words to a group whose replies are late, and that was wrong.** Three words cost an overloaded group more than one certificate. Without the rule, books went down in 6 of 8 simulated overloads, and up to 1,025 fills aborted. With it back, none went down and at most 79 aborted. The runs below are from before it came back.

## What it gains by itself

At the peak on forty machines, in [1640](1640-format-8-on-forty-machines.md)'s second set. Waits are a taker's, in ms.

| Build | Runs | Bytes for an action |
|---|---|---|
| `453f13a7` | 1,356 / 3,576; 1,085 / 2,736; 820 / 1,796 | 3,807; 4,018; 3,601 |
| With this | 915 / 1,903; 810 / 1,640; 1,116 / 2,093 | 3,412; 3,621; 3,777 |

The bytes fall by about 5%, less than the flows above suggest, since 300 to 700 certificates a second are still asked for when a hub member is late or away. The waits differ by less than one build's runs do.

## Why it is not kept

The whole patch ran five times at the peak, and [failed fewer takers](1640-format-8-on-forty-machines.md#the-peak) than the program without it in four of them. But the simulator's overload tests do not pass with it:

| Form | Tests that fail |
|---|---|
| A group is busy from `large_commit_bytes`, which the simulator sets to 0 in half of its members | The costs of an action, and `at_three_times_most_takers_fill` |
| It is busy from half of `block_bytes`, which is the same by default | That second one, `an_overload_puts_no_book_down_and_starts_no_appeal` and `g9_the_spare_stands_in_once_*` |

[The test of takers passes only by luck](bugs/too-few-takers-fill-in-a-surge.md) without the patch. The other two were not traced. Its new tests in `replica` pass, and were not seen to fail without it.

In a collapse the hub orders 400 to 700 certificates a second, and in a good surge about 5. A round is then longer than the gap between a word and its certificate, so the certificate does not see the words coming. Having it wait up to five more rounds (`XC` in `surge-trials.patch`) gave three good surges and one collapse, and failed the simulator's overload test.
