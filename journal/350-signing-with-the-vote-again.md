# Signing with the vote again, with one ledger

## The problem

Between three sites 80 ms apart a taker's median was 0.65 of `e491091`'s, and had to reach 0.55. This is one light run of `92e3f88`, in ms. A round took 44.

| | Waited | Hops that three commits need |
|---|---|---|
| To and from the client, and the routes | 18 | 0 |
| For the first round to begin | 23 | 0 |
| The order: blocks and votes | 91 | 2 |
| The claim: the wait for the other group's round, blocks and votes | 133 | 2 |
| The grant: the same | 125 | 2 |
| The last certificate | 38 | 1 |
| **All** | **433** | **7, or 280 ms** |

The two crossings wait one round between them if the groups are out of phase, and two if a word just misses a block.

## Options

Only the last was built. The other figures are arithmetic, for a hop and a sync of 42 ms and 6 ms of work for each commit.

| Option | Median | Why not |
|---|---|---|
| Hold each block for the partners' words | 360 to 370 | The slowest partner's execution is then in every round. It gains nothing once that takes 8 ms. |
| Keep quiet groups half a round from the hub | 390 | They take on the hub's longer rounds. |
| Two DAGs, half a round apart; any number | 350; 320 | Twice the rounds, commits and words, and more. |
| Let the maker's group decide | 280 | A home that is cut off from it could never release. That breaks the 10 s. |
| Decide in one step when all four blocks name the same words | | It needs the spare, and all of a hub's 59 partners in phase. |
| **Guess the round at the vote, and carry its requests** | **303 to 347** | Chosen. Its floor is 5 hops, and 1.5 rounds of waiting. |

[Entry 273](273-carried-requests.md) had left that out for three reasons.

- **A second ledger.** The one ledger now runs the guess. It is forked every 2 s, and a wrong guess replays from there. Restoring from a snapshot would cost nothing until then, but takes 0.2 to 1.2 s at a hub, and one pair of twins would impose that on two members at once.
- **A signing domain for guesses.** Its use was to count them only with three present signers. [Entry 252](252-the-chronicle.md) has since made that the rule for every header.
- **Processor time.** A header's signature now rides on a block, so a round takes 6 frames and not 12.

## Where it differs from the first sketch

- **The commit has the carried requests' time.** So admit-by times, expiries and the auditor need no new rule. Streams get a time that is one round old, and never over 200 ms.
- **A round begins after the carried requests.** So a cancel waits for just the claims that it did before, and is a hop quicker too.
- **Requests that must run alone are not a round.** Otherwise an end would take them for its later commit.
- **A round with any other kind of input is not split.** A carried deal would have let members differ on whether the locks exist.

## What it gains

A taker's p50/p99 in ms: 48 peers on a quiet 32-core machine, in three alternating rounds. `decd052b` has this change, and also the end of some scans in the ledger.

| Actions a second | `e491091` | `92e3f88` | `decd052b` |
|---|---|---|---|
| 12,000 | | 456/828, 451/828, 442/1057 | 351/531, 346/535, 342/526 |
| The same, a cancel | | 260/666, 264/667, 245/821 | 205/408, 211/424, 191/376 |
| The same, processor seconds | | 86, 83, 80 | 87, 83, 81 |
| 40,000 | 950/1772, 928/1708, 905/1628 | 635/1700, 759/2306, 687/2527 | 485/1106, 498/2294, 461/1223 |

So it saves no processor time by itself. [Entry 351](351-fewer-frames-between-sites.md) does.

## What a fork costs

The ledger alone at the peak, with 1.2 million traders, on a busy machine. One run each.

| Offers in the busiest group | A fork, and dropping the last | Its ledger's share of a core: without; with |
|---|---|---|
| 167,000 | 5 to 17 ms, and 3 | 14.2%; 17.0% |
| 808,000 | 5 to 23 ms, and 4 | 15.5%; 15.5% |

A quiet group's fork takes 0.4 ms. Indexes of offers and accounts are copied. Pages, and tables that are filed by time, are shared until one is written to.
A correction replays at most 2 s, which is 0.3 s of work at that hub. A member that has a backlog neither guesses nor forks. A fork's memory, and forks with millions of client ids, were not measured.

## Retired keys

A wrong guess, a liar and a retired key are three signatures. Whoever knows of the handover rejects them (T2). One who does not takes the retired key for a present one, for at most a lease.
The manual already says to keep that key secret for one gap, or count it as the group's one fault. That was because the same two keys can make a member that has not heard of the handover sign anything.
So no promise changes, but that pair no longer needs to keep a member in the dark. It gets only a header that the round might have had.

A panel's witness counts with one signer replaced for good, so no step of an appeal is signed early. A pledge is. To use a false one takes that pair, an over-faulted home, and a sweep that is in doubt from before the handover.

## Checks

- `order/model.rs` already checked that what two honest members foresee is what is decided. It now also checks that each has it on disk.
- `tests/prying.rs` and `tests/random.rs` run between sites too, and check that no two sound members sign one wrong header.
- `plant-bugs.sh` plants eleven bugs in R5, and a test found each.
- The ledger's random runs also run with carried requests, beside a fork.

The waking spare's test then failed, and showed three older faults: see [entry 353](353-the-rounds-after-a-fault-again.md).
