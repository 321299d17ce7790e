# Runs from outside

Every run of the [extended checker](140-a-checker-that-acts-at-once.md) outside its own tests and two short trials of countersigning. All were on one shared machine,
whose load average was mostly 40 to 90 on 32 cores. The last nine, at 9140e97, are [below](#the-nine-runs-at-9140e97).

| Commit | Seeds | Kind | Broken |
|---|---|---|---|
| 3590609 | 7010, 7011 | Calm | Nothing |
| 3590609 | 7012 to 7014 | Faults and operators | Retries in all three; a revocation in 7014, twice. In 7012 the checker also misread the command line's JSON. |
| 22d3be9 | 7020, 7021, 7024 | The same | Retries |
| 22d3be9 | 7022, 7023, 7025 | Steps of the clocks | A revocation in 7022; stops in 7025 |
| edc7038 | 7030; 7031, 7032 | Calm; faults and operators | Nothing; retries, a revocation and whole balances in both |
| cd32043 | 7040 to 7044 | Faults, operators, a step ahead | Whole balances in 7041 and 7044 |
| 010669a | 7050, 7051 | Faults and operators | Retries in 7051, twice |
| 0461a8a | 7052; 7053; 7054 | One group's clocks back; faults; calm with 80 ms between peers | Stops; nothing; one contest of 200 had no winner |
| 110c9ef | 7055; 7056 | One group's clocks back; faults | Stops; nothing |
| de76c06 | 7051 again, after its fix; 7057 | Faults; as 7054 | Nothing |

## What the later ones found

- **A second path to the wrong retry.** After the first fix one broker still answered two retries as `duplicate`, before its wait was over. The guess is that
  a member which was catching up said that it had no such history, and that this counted as pruned. It was fixed on that guess, which [was wrong](178-a-forgery-taken-for-pruning.md).
- **Rival sweeps that all lost, with no fault.** Three sweeps with three homes were each tried five or six times, and the oldest was refused without queueing.
  Any waiter in a sheltered market killed every sweep that would queue. Now only one that could take the offer does. It had shown once in 200 contests, so the two
  clean runs since prove little; the ledger's own reproduction went from 2 in 60 to none.
- **Stops across two clocks** were only partly fixed. A payer now moves a sweep's stamp back by as much of the home's lead as it can see. It cannot see the
  Open's time on the way, and never moves a stamp forward, so a slow home's sweeps are refused for longer. The manual states both.

## Checks that were narrowed

Two checks were made to allow what the manual came to allow, so their passing is no sign of a fix. "Whole means whole" holds a maker to each
leg, and no longer to the whole sweep. "Stop means stop" allows the two cases above, only in a sweep's other payers, and only where the record shows that the clocks
disagreed. The failing records of 7041, 7044 and 7055 pass under them.

## The nine runs at 9140e97

**Every check passes at commit 9140e97**, in nine runs of `harbourline-check run` with 282,474 actions and 126,408 fills. They ran three at a time on one
shared machine with 32 cores, built with `--profile quick`, and none was repeated.
**That version was not checked on separate machines, with power cuts or packet loss, or at peak load.**

| Seed | Options | Peers | Actions | Fills |
|---|---|---|---|---|
| 7101 | `--operators --one-liar --seconds 100 --rate 30` | 20 | 23,533 | 4,135 |
| 7102 | `--operators --seconds 100 --rate 20 --delay-ms 30 --spread --checkpoint-kib 256` | 20 | 16,332 | 2,449 |
| 7103 | `--calm --seconds 80 --rate 40 --delay-ms 40` | 20 | 21,298 | 3,458 |
| 7104 | `--operators --seconds 100 --rate 15 --assets 10` | 40 | 17,509 | 2,938 |
| 7105 | `--seconds 80 --rate 6 --group-fault group-clocks-back --spread` | 20 | 57,151 | 36,894 |
| 7106 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-back` | 16 | 52,366 | 32,457 |
| 7107 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead` | 16 | 59,763 | 38,252 |
| 7108 | `--one-liar --seconds 80 --rate 30 --checkpoint-kib 64` | 20 | 20,085 | 3,598 |
| 7109 | `--operators --one-liar --seconds 80 --rate 20 --delay-ms 10 --spread` | 20 | 14,437 | 2,227 |

Among their faults were 84 handovers, and 34 times that each disk of a group was emptied in turn. Four groups were replaced whole, and
each time the retired members gave a certified read before the command line was tried against them.

| Check | Operations checked | Result |
|---|---|---|
| answers are proven | 990,585 | ok |
| one history | 2,261,701 | ok |
| once, as signed | 1,739,189 | ok |
| answers outlive restarts | 367 | ok |
| a retry runs once | 10,240 | ok |
| refusals change nothing | 60,226 | ok |
| answers tell all | 3,893 | ok |
| nobody pays nobody | 5,198 | ok |
| true at once | 23,843 | ok |
| whole means whole | 3,503 | ok |
| no receipt lost | 263,356 | ok |
| offers stay fillable | 10,234 | ok |
| gone means gone | 29,058 | ok |
| markets are sheltered | 55 | ok |
| assets conserved | 768,540 | ok |
| no double spend | 765,900 | ok |
| no overfill | 264,111 | ok |
| all legs or none | 352,201 | ok |
| no fill undone | 438,896 | ok |
| nothing after a cancel | 30,325 | ok |
| cancel-all closes all | 125,670 | ok |
| stop means stop | 209,642 | ok |
| offers expire | 519 | ok |
| revoked means revoked | 360 | ok |
| the switch fires | 360 | ok |
| claims in order | 308,071 | ok |
| queues end | 13,610 | ok |
| best offer first | 8,153 | ok |
| one rival wins | 2,601 | ok |
| sweeps are retried | 7 | ok |
| groups are in reach | 129,771 | ok |
| no deadlock | 1,738 | ok |
| limits kept | 431,449 | ok |
| no barred trade | 270,930 | ok |
| no stale read | 55,273 | ok |
| pending at most 10 s | 469,238 | ok |
| no lasting doubt | 8,827 | ok |
| crossed books clear | 48,288 | ok |
| time is not ahead | 541,724 | ok |
| history is whole | 1,794,787 | ok |
| disputes can be proved | 171 | ok |
| handovers as approved | 25 | ok |
| retired keys mislead none | 16 | ok |
| groups keep working | 134,517 | ok |
| the network recovers | 3,114 | ok |

## The last release

**Every check passes in all three runs.** Run B [misses the targets for waits](#waits-in-run-b), and refused 298 actions for overload.

| Run | Commit | Network | Faults applied | Actions | Fills |
|---|---|---|---|---|---|
| A | d2efed9 | Three networks of 40 peers, each on 4 two-core machines for 740 s, with `--checkpoint-kib 256`; clients on a machine of their own, seeds 9701 to 9703 | On each, after 70 s of calm: a power cut of one machine, another that lost its disk, two of all machines; a machine cut off, and cut off one way; a 2-2 split; 3% packet loss on all; a slow disk; a 30 s pause; one clock 5 minutes back for 20 s; all clocks 3 minutes back for 25 s, and a minute ahead for 20 s | 417,836 | 79,734 |
| B | d2efed9 | 240 peers on 40 two-core machines [at peak load](../docs/checker.md#beside-the-peak-load), three times, with trace seeds 9711 to 9713; clients trade for 100 s on a machine of their own | One in each: a machine killed; 2% of peers paused for 30 s; a disk lost in every group | 48,613 | 10,266 |
| C | d2efed9 | 20 peers on one shared machine; `run` with seeds 9601 to 9609 for 150 s, two of them with checkpoints every 64 or 256 KiB, and 9610 to 9614 for 80 s | [Every kind](../docs/checker.md#on-one-machine), with `--one-liar`, in the first eight; none in 9609, which was `--calm`; one [step of the clocks](../docs/checker.md#steps-of-the-clocks) of each kind in the last five | 583,602 | 299,992 |

Run A's outages were the power cuts of all machines, the split, and the 25 and 20 s in which all clocks were wrong. Over 70 s of calm
followed each of those two steps, and no fill was aborted or refused as out of reach during or after them.
Run B's actions and fills are the checker's own. Only `run` notes restarts in its record, so "answers outlive restarts" cannot
arise elsewhere. "Best offer first" has almost nothing to check beside a replay, and "sweeps are retried" had one case in all.
Operations checked, and the result:

| Check | A | B | C |
|---|---|---|---|
| answers are proven | 1,214,684 ok | 141,424 ok | 1,699,389 ok |
| one history | 2,910,337 ok | 333,936 ok | 5,160,221 ok |
| once, as signed | 2,132,748 ok | 240,318 ok | 3,846,876 ok |
| answers outlive restarts | did not arise | did not arise | 1,925 ok |
| no receipt lost | 384,614 ok | 44,374 ok | 551,890 ok |
| offers stay fillable | 21,366 ok | 2,432 ok | 19,742 ok |
| gone means gone | 67,081 ok | 25,495 ok | 60,325 ok |
| markets are sheltered | 296 ok | did not arise | 162 ok |
| assets conserved | 1,034,998 ok | 114,963 ok | 1,825,441 ok |
| no double spend | 1,033,498 ok | 113,973 ok | 1,821,941 ok |
| no overfill | 407,802 ok | 46,406 ok | 580,828 ok |
| all legs or none | 412,298 ok | 50,669 ok | 806,747 ok |
| no fill undone | 414,732 ok | 52,391 ok | 1,007,531 ok |
| nothing after a cancel | 70,436 ok | 6,985 ok | 53,173 ok |
| cancel-all closes all | 102,592 ok | 11,766 ok | 88,796 ok |
| offers expire | 2,619 ok | did not arise | 1,686 ok |
| revoked means revoked | 1,634 ok | 189 ok | 945 ok |
| the switch fires | 1,634 ok | 189 ok | 945 ok |
| claims in order | 396,763 ok | 39,323 ok | 762,487 ok |
| queues end | 70,079 ok | 8,041 ok | 44,880 ok |
| best offer first | 21,217 ok | 4 ok | 16,798 ok |
| one rival wins | 7,388 ok | 1,001 ok | 5,830 ok |
| sweeps are retried | did not arise | did not arise | 1 ok |
| groups are in reach | 219,760 ok | 24,913 ok | 269,515 ok |
| no deadlock | 4,872 ok | 654 ok | 3,913 ok |
| limits kept | 364,410 ok | 39,061 ok | 1,003,888 ok |
| no barred trade | 209,224 ok | 22,171 ok | 635,716 ok |
| no stale read | 112,405 ok | 18,027 ok | 77,310 ok |
| pending at most 10 s | 543,546 ok | 63,823 ok | 1,112,850 ok |
| no lasting doubt | 41,994 ok | 6,243 ok | 16,594 ok |
| crossed books clear | 110,868 ok | 11,810 ok | 89,769 ok |
| time is not ahead | 1,182,847 ok | 135,591 ok | 1,268,090 ok |
| groups keep working | 227,613 ok | 25,270 ok | 290,667 ok |
| the network recovers | 1,473 ok | 993 ok | 4,525 ok |

### Waits in run B

Each replay had 6.8 million actions, nothing unanswered, and no lock longer than 1.4 s. The taker's wait is p50 / p99 in
milliseconds, from one run each on virtual machines whose speeds vary.

| Fault | Before | During | Next 5 s | After | Refused for overload | Audit |
|---|---|---|---|---|---|---|
| A machine killed | 142 / 444 | 163 / **539** | 214 / 658 | 172 / 443 | None | ok |
| 2% paused | 122 / 584 | 130 / 437 | 180 / 880 | 148 / 553 | 202, of which 49 cancels; all but 2 in the next 5 s | ok |
| A disk lost in every group | 144 / 544 | 132 / **536** | 320 / 1,298 | 136 / 506 | 96, of which 43 cancels; all over 5 s after the fault | ok |

**Two runs miss the p99 of 500 ms during a fault, and all miss the 250 ms before it.** The medians are about three times those in
[performance.md](../docs/performance.md), which has no checker beside it and other machines. The cause has not been traced. An earlier build is
[as slow in the same setting](73-the-last-check.md#a-slow-peak).
