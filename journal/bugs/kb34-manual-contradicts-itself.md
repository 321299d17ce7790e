# The manual contradicted itself

## Found

KB34. An independent reading listed every promise of format 3's manual, and found 17 places where two pages disagreed.

## Cause

The summaries, in the README, the list of promises and the clients' pages, gave a rule without the limits that its protocol page had. Later changes reached only one of the two.

## Fix

Each was settled by what the code does. None of the edits changes behaviour.

| # | The pages disagreed on | What holds, and is now said |
|---|---|---|
| 1 | Whether to sign anew after `conflict` | Only if you know that you used a number twice. Python never does, so there it is never safe. |
| 2 | Whether a client ever falls back to plain | No order that can take does. A cancel that is refused for load does, and Python sends plain a take of an offer that is proved gone, which can get nothing. |
| 3 | Whether one member can buy ahead of a sealed order | Not before its place is fixed. [Signing twice](kb27-jump-by-signing-twice.md) is fixed. [A replacement that crosses](kb27-takers-apart-from-cancels.md) is a known issue. |
| 4 | Whom an over-faulted group harms | Its own asset, and the fills that it takes part in. [Forged witnesses](kb5-retired-keys-forge-an-appeal.md) are fixed. The same entry shows that too many on the panel can split any appeal, under any protocol. |
| 5 | Whether a cut-off group's partners release in 10 s | If they reach a quorum of the groups. [No more is possible](record-kb16-cut-off-keeps-locks.md). |
| 6 | What follows a stop | No earlier order rests or takes on a new fill. A later one is accepted if its signer has heard of the stop, since otherwise nothing shows that it is later. [A fill after a switch](panel-kb4-fill-after-fired-switch.md) is a known issue. |
| 7 | Whether a cut-off group can have a second handover | No. [The ledger now enforces that](panel-kb2-seats-approved-together.md). |
| 8 | How long an order's client id holds | A day, or 60 s with `first_tried` in a crowded group. A later try is then refused, so it still runs once. |
| 9 | Whether a repeat gets the first answer | Yes, while history keeps it. Otherwise it is told `pruned` or `forgotten`. An early `offer_gone` is no answer of the ledger's, so its repeat may be refused in other words. |
| 10 | Whether a revocation always runs, and whether clocks bear on stops | It runs unless its own session has since granted the key. No clock decides which orders a stop ends. Stamps' times only order two armings of which neither has seen the other. |
| 11 | The wire's version | 4, and clients of 3 are served. |
| 12 | What `/v1/balances` asks | `Balances` for one asset, and `Holdings` for several. |
| 13 | Whether `verify` needs a network | It asks unless told `--offline`, and needs the answer only for some files whose signers have been replaced. |
| 14 | Whether amounts are rounded | Only by the CCXT class, since CCXT programs expect it. |
| 15 | Whether races, sweeps and stale claims were measured | At full size, last before format 1. The page on performance now says so. |
| 16 | Which is "the first release" | The manual now names each: 0.1.0, and formats 1 to 4. |
| 17 | The longest wait for a block | 250 ms. [The stall of 314 ms](kb22-waiting-for-a-proved-liar.md) is fixed. |

## Cost

None.

## Test

None, since no code changed.

## Tried, and left

Over HTTP, `conflict` has `might_run` false, and on the command line true. The manual's advice is the same for both.
False is as well proved as `never_ran`: a sound group has answered another action under that id, and an id runs once. The command line draws its numbers at random, so there a misfit is no sign of that.
