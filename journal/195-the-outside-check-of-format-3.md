# The outside check of format 3

Two passes of [the checker](../docs/promises.md), on one shared machine with 32 cores and a load average of 25 to 140. The second pass is in [the manual](../docs/checker.md#results).
They found one fault in the product and two in checks.

## The first pass

| Commit | Seed | Kind | Broken |
|---|---|---|---|
| 877e424 | 8101 | Operators, one liar | **Retired keys mislead none**, in one read of four |
| 877e424 | 8102; 8103; 8104 | Operators, distant sites; calm; one group's clocks back | Nothing |
| 877e424 | 8111 | The first trial of `--private`, calm | Six proofs of a cancel. The harness asked as a stranger, and only an owner may. It now gives the owner's key. |
| 877e424 | 8112 | Private, operators | Nothing |
| With the fix below | 8101 again; 8105; 8113 | As before; 150 scenes a second and 40 nibblers; private, with groups cut off during handovers | Nothing |

## Handovers that nobody had heard of

In seed 8101 a group was cut off for 14 s, and three of its seats changed hands meanwhile. A newcomer then asked the other groups who its members were. They had pinned only the first handover,
and said so truthfully. So three retired keys still held seats in its eyes, and it believed their old balance. Its roster file showed epoch 1, where the other three newcomers' showed more.

The promise was "retired keys deceive nobody who can reach another group", and no stated limit covered this. Earlier passes had not met it: it takes a cut of the very group that is being replaced.

| Option | Why not, or why |
|---|---|
| State it as a limit | It is a wrong answer under a partition alone. |
| The ledger chooses no replacement until other groups acknowledge the last | The whole fix, but it needs a new message and new state in every group. Not tried. |
| **`member approve` first asks the other groups' peers** | Chosen. No format changes. One unheard handover spoils nothing (T2), so it asks only about the last one. |

It waits for two members each of half the other groups. That is a judgement: all would let one dead group stop every handover, and one could be on the same side of the cut.

What is left: approvals for several seats that were all given before the first changed hands; a client that hears only the other half; and operators who sign consents by other means.
The cost is that a group which has had a handover gets no other while it is cut off, even if the last one is years old.

## Two checks that were wrong

**An ioc that ran out of time.** In seed 8201 of the second pass, "best offer first" said that an ioc had come up short of a free offer. Both groups' commits showed otherwise. Its claim reached the maker's group 2.3 s late, while that
group was fading. There it cancelled an offer of its own owner, and was granted all 11 lots of other offers. The fill was then aborted, past its deadline of 2 s. The ioc before it was refused as `fill_aborted`, but
one that has cancelled an own offer cannot be refused (O10), so it completed with nothing.

The check had always passed over a refused ioc. It now also passes over one that cancelled an own offer, was answered past the deadline, and was not in a calm time. The same record passes; the run was not repeated.
The trader is told the truth, but not the cause: `unfilled` reads as if the book had been empty.

**A wait that follows a setting.** In seed 8223, "markets are sheltered" said that an ioc got nothing after 1.4 s, short of the manual's 1.5 s. That wait is 1.5 times `claim_wait_ms`, which the run had drawn
as 800 ms, and the manual did not say so. Now it does, and the check reads the genesis file. With the default it is unchanged.

The pass did not find the stall that c28b403 mends, though it had 243 spells of lying before that commit.

## What the checker had not seen

- **Privacy.** It founded only test networks, which serve everything. `--private` founds a real one. Every reply to an outsider is searched for the 32 bytes of each account, in the text and in all that
  decodes as base64, so a new kind of record needs no new rule. A viewing key's replies show that the search finds them. It found no leak, and no wrong refusal. Real networks take no injected fault, so privacy has not met a liar here.
- **Lasting client ids.** The check still let an id run again after a minute, and no retry came that late. Now none may, and one in eight is retried after all the run's faults.
- **Still unseen:** a client's own seal, a cancel's wait for claims, streams, and overload.

## A check in the simulator

Its liveness check had come to excuse any action of a key other than the owner's that ended as `private`. Peers that refused a granted key would have passed. It now excuses only a key with no standing grant, in a private network.

## The results, as the manual gave them

These are 20 runs of `harbourline-check run` on format 3, at the commits below, with 569,953 actions and 212,036 fills. **Eighteen passed, and seeds 8201 and 8223 each failed one check.** Both checks were
[then changed](195-the-outside-check-of-format-3.md#two-checks-that-were-wrong), and the records passed. Seed 8201 had shown a real fault, which format 4 [fixes](bugs/record-kb3-aborted-ioc-unfilled.md), and that check is strict again. None was repeated. They ran up to three at a time on one
shared machine with 32 cores, built with `--profile quick`.
**Formats 3 and 4 have not been checked from outside on separate machines, with power cuts or packet loss, or at peak load.** [An earlier one was](141-runs-from-outside.md#the-last-release).

| Commit | Seed | Options | Peers | Actions | Fills |
|---|---|---|---|---|---|
| 54c8d72 | 8201 | `--operators --one-liar --seconds 100 --rate 30` | 20 | 21,346 | 3,779 |
| 54c8d72 | 8202 | `--operators --seconds 100 --rate 20 --delay-ms 30 --spread --checkpoint-kib 256` | 20 | 16,223 | 2,472 |
| 54c8d72 | 8203 | `--private --operators --seconds 130 --rate 20 --checkpoint-kib 256` | 20 | 22,904 | 3,836 |
| 54c8d72 | 8204 | `--operators --seconds 100 --rate 15 --assets 10` | 40 | 16,598 | 2,764 |
| 54c8d72 | 8205 | `--calm --seconds 80 --rate 40 --delay-ms 40` | 20 | 21,305 | 3,562 |
| 54c8d72 | 8206 | `--one-liar --seconds 160 --rate 30 --checkpoint-kib 64` | 20 | 35,098 | 6,335 |
| 54c8d72 | 8207 | `--seconds 80 --rate 6 --group-fault group-clocks-back --spread` | 20 | 57,456 | 37,526 |
| 54c8d72 | 8208 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-back` | 16 | 40,761 | 23,773 |
| 54c8d72 | 8209 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead` | 16 | 52,206 | 33,162 |
| 54c8d72 | 8210 | `--one-liar --seconds 60 --rate 150 --nibblers 40 --assets 4 --checkpoint-kib 512` | 16 | 37,797 | 11,044 |
| 54c8d72 | 8211 | `--operators --one-liar --seconds 80 --rate 20 --delay-ms 10 --group-fault group-cut` | 20 | 14,228 | 2,386 |
| 54c8d72 | 8212 | `--private --seconds 80 --rate 40 --spread` | 20 | 21,991 | 3,989 |
| 54c8d72 | 8213 | `--seconds 80 --rate 6 --assets 4 --group-fault group-clocks-ahead` | 16 | 47,501 | 28,872 |
| 54c8d72 | 8214 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead-for-good` | 16 | 43,656 | 26,318 |
| 421c4e9 | 8221 | `--operators --one-liar --seconds 100 --rate 30` | 20 | 24,065 | 4,342 |
| 421c4e9 | 8222 | `--private --operators --seconds 100 --rate 20 --checkpoint-kib 256` | 20 | 19,740 | 3,500 |
| 421c4e9 | 8223 | `--operators --seconds 80 --rate 20 --delay-ms 10 --spread --checkpoint-kib 256` | 20 | 14,145 | 2,406 |
| 421c4e9 | 8224 | `--calm --seconds 60 --rate 40` | 20 | 24,745 | 5,154 |
| 78cf9ef | 8231 | `--one-liar --seconds 90 --rate 30 --checkpoint-kib 256` | 20 | 22,527 | 4,123 |
| 78cf9ef | 8232 | `--operators --seconds 90 --rate 20 --delay-ms 10 --spread` | 20 | 15,661 | 2,693 |

Single members were killed 116 times, paused 59 times and cut off 177 times. They had 307 spells of lying and 39 clock jumps, and came back on 59 empty and 58 old disks.
Whole groups failed 58 times, and there was one step of the clocks of each kind. There were 185 handovers, and 73 times each disk of a group was emptied in turn.
Of 9 groups that were replaced whole, in 8 the retired members gave a certified read before the command line was tried against them.

| Check | Operations checked |
|---|---|
| answers are proven | 2,134,362 |
| one history | 4,173,836 |
| once, as signed | 3,272,248 |
| answers outlive restarts | 1,234 |
| a retry runs once | 24,107 |
| refusals change nothing | 147,066 |
| answers tell all | 10,050 |
| nobody pays nobody | 11,982 |
| true at once | 48,218 |
| whole means whole | 8,705 |
| no receipt lost | 514,896 |
| offers stay fillable | 27,417 |
| gone means gone | 70,866 |
| markets are sheltered | 98 |
| assets conserved | 1,385,130 |
| no double spend | 1,379,630 |
| no overfill | 529,939 |
| all legs or none | 655,315 |
| no fill undone | 773,398 |
| nothing after a cancel | 64,925 |
| cancel-all closes all | 190,930 |
| stop means stop | 557,918 |
| offers expire | 1,395 |
| revoked means revoked | 723 |
| the switch fires | 722 |
| claims in order | 569,787 |
| queues end | 40,813 |
| best offer first | 19,368 |
| one rival wins | 5,980 |
| dead heats are even | 2,306 |
| sweeps are retried | 10 |
| groups are in reach | 197,768 |
| no deadlock | 3,967 |
| limits kept | 758,200 |
| no barred trade | 467,068 |
| no stale read | 120,130 |
| accounts are private | 48,779 |
| pending at most 10 s | 840,528 |
| no lasting doubt | 18,719 |
| crossed books clear | 108,976 |
| time is not ahead | 1,073,317 |
| history is whole | 3,318,786 |
| disputes can be proved | 380 |
| handovers as approved | 45 |
| retired keys mislead none | 36 |
| groups keep working | 261,948 |
| the network recovers | 6,574 |
