# The checks that were put back

[1860](1860-a-second-reading-of-changed-tests.md) and the round's list of known bugs named checks that had been loosened, and tests that fail now and then. This is what became of each. Every check that is called narrower has a doctored record that it now fails, beside a true one that it passes.

## The outside checker

| Row | What became of it |
|---|---|
| A false flag for an edit that places nothing | **Fixed.** It lacked a halt, a delisting, a session's switch, and a cancel that overtakes the edit. `stopped` now needs a stop that covers the edit, and `not_authorised` a revocation of its very key. |
| `Vetoed` was believed | **Narrower.** "Vetoes have causes" asks for a switch that had fired, a revocation or a halt, and for a bid also the sender's word. |
| A stop's time was believed | **Narrower.** "Stops carry true times" asks for a setting that stood until just that time, and was made at least the market's delay before. The round trip that D13 adds is by the group's own measure, so it is not checked. |
| An edit's 250 ms | **Narrower.** They need an offer of its owner's, and end once an end has left it crossing nothing. If that offer is taken or expires instead, the book does not look again, so the edit waits out the 250 ms. D8 says that it goes on at once. That was found by reading, and is left. |
| `have_causes`, `Barred`, `check_own_offers`, `is_dropped`, `fences.rs` | Already narrowed, in `a6da1cc9`. We read each. |
| The excuses of 1033, 1201 and 1202 | Those for an offer that its owner's order had passed are **deleted**, and any order that ends another is a breach. Those for held lots had gone with the line. The rest follow rules that stand: D5, D12, D14 and D15. |
| An ioc edit may escrow less | **Narrower.** It must escrow just the size that its book gave it. |
| A sender's 4.5 s | **Looser, after a failing run.** All peers were killed 100 ms after a switch fired, and its bid closed 4.85 s after the stop. F6 leaves a group's own stalls out of that wait, and the checker did not. It now leaves out gaps of over 500 ms between commits. |

## The audit and the simulator

| Row | What became of it |
|---|---|
| The audit checks no date | **It does now:** an ask's exactly, and that a bid's is not early. |
| Nor a stop's scope | **It does now.** |
| It allows any wait for hidden lots | Only in format 7's history. Format 8 has no such lots. |
| It allows a book that is down for no reason | Left. History does not show whether a group was out of reach. The outside checker knows the faults, and fails that. |
| It checks no stop's list of fills | **New,** found by a planted bug, and put back for format 8. Its first draft flagged a sweep that had reserved an offer in one book, and still waited in another. The ledger lists such a fill only once it has granted it, and the audit now goes by that too. The stop's answer lists the trade either way. |
| The `losers` check | **Put back,** for the one book. Its first draft flagged seed 261, where a take had overtaken its offer and was then repeated. Only the first sending counts. |
| `check_own_offers` | It had the same mistake, and falsely failed seed 2325. Fixed. |
| No seed draws sites | `--sites` does. Seeds 0 to 299 pass. The two limits that are meant for one site, a racer's 1 s and a stall's 250 ms, are left out there. |
| The judge of races lacks sweeps, switches and quotes | Done earlier in the round. |

## The soak's disks

The rise is the candles. A keeper gains about 50 bytes of them a minute here, for 25 hours (M8), and its log may be six times its ledger.

| Three hours with a member away | Peaks of the largest disk by quarter, in kB |
|---|---|
| As built | 221, 278, 316, 362 |
| Keeping 3 candles in place of 1,500 | 204, 207, 207, 212 |

So the test was wrong, and could fail by chance within its hour. It now measures the ledger less its candles, and the log as a share of its limit. Each has the old bound of a fifth. The old test needed a leak of about 3 kB in half an hour to fail. The new one needs under 2 kB, since the ledger peaks at 9.1 to 10.2 kB in every quarter. The log peaks at 2.7 to 2.9 times its limit.

## Planted bugs

42 of the 46 were found within the first 110 seeds, on `d631d1ef`. That includes all that are in the book.

| Not found | Why |
|---|---|
| `O8-list-no-open-fill` | The audit had stopped checking that list. It does again, and a doctored history shows that. The planted bug was not built anew. |
| `F7-settle-on-first-outcome` | Not in seeds 0 to 2324. It once took 1,134. |
| `O10-refuse-after-an-effect`, `O5-revoke-out-of-order` | Not in 7 minutes on a share of three cores. They once took 1,882 and 422 seeds. We do not know whether the seeds still reach them. |

## The large model checks

All fourteen pass, with up to 21 million states. The ten tests that need older formats' programs pass too.

## Tests that fail now and then

| Test | Cause | Now |
|---|---|---|
| A pass's command printed nothing | The `faketime` program exits with 1 if a killed process of the same id has left its files in `/dev/shm`. The next test kills one such process in every run, and the machine had 68 of those files. Planting one gives just that failure. | The tests load its library, which does not mind. |
| The store's test of packing | A stop waited 5 s for the packer, which has idle priority, and then left its draft. Beside six busy threads on one core, the test failed just so before the fix, and passed after it. | A stop no longer waits for that thread. |
| The assertion that no input misses a block | As [1201](1201-the-checkers-rare-failures.md) had read. | It has a test, which fails with the old line. |
| The checker's run of seed 3 | A sender's 4.5 s, above. | |
| The checker's runs on starved cores | | Its suite ran four times on three shared cores, and broke no limit of time. That is too few to show a rate. |
| The two tests of `succession` | Never traced, and their matching is gone. | Their run passed three times. It was not run 100 times. |
| Python's watch of old orders | Not traced. | |
| Old seeds | [Each was run at its commit](bugs/sim-seeds-that-wait-too-long.md). | |

## Not reached

- The cases that Python's tests lost in the port ([1470](1470-a-second-reading-of-the-last-changes.md#weakened-and-not-restored)), and the five testers' scripts that [1450](1450-the-earlier-testers-scripts.md#weakened) calls weakened. `record5-check` has a successor that counts priority and late switches, in `record9-check`.
- The three failures at full size, which need many machines.
- The four changes to [1460](1460-the-outside-check-of-format-7.md#mistakes-of-the-check)'s checker. By that entry each follows a rule, and the last excuse, for a held ask, has lost its cause. We did not read the code.
