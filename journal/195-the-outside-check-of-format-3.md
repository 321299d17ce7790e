# The outside check of format 3

Two passes of [the checker](../docs/promises.md), on one shared machine with 32 cores and a load average of 25 to 140. The second pass is in [the manual](../docs/promises.md#results).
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
