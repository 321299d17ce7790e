# A third reading of proofs and changed checks

Someone who wrote none of the changes from `d9b706dc` to `c6d9e511` read their verdicts, and the diff of tests, checkers, the audit and the manual. Nothing was built or run, and wholly new tests and checks were not reviewed.
Each promise counts in its earlier, stronger form. [725](725-a-second-reading-of-proofs-and-changed-checks.md) has the reading before.

## Called no bug

| Case | Agreed? | Why |
|---|---|---|
| [A key's balances leave out a newcomer that revoked it](bugs/listing-fails-a-granted-keys-calls.md) | Yes | The release's L8 says just that, and the asset is named. The same holds for its stop. |
| [A session's renewal has no row](bugs/statement-hides-who-cancelled-all.md) | Yes | The release promised that nobody can take a request out of a statement. A renewal changes no order or balance, and its signer has a row. |

## Called open by proof

| Case | Does the proof hold? |
|---|---|
| [A snapshot signs twice](747-announcing-each-vote.md) | **Only beside a liar,** which is two faults. One alone breaks the promise to sign nothing against one's past, and the trial prevented that. So it is open after a failed attempt. |
| [A try just after a refusal](732-sparing-a-barred-try.md) | Yes, since a refusal must come within 10 s. |
| [Asking refuses another's order](bugs/asking-by-name-refuses-anothers-order.md) | **No.** Its file names a right answer that costs only time: to wait out the admit window. The trial did not use a question. |
| [A retry that never arrived](bugs/cancel-of-a-retrys-id.md) | **Only for today's ids.** One that held a hash of its client id could be followed. |
| [A cancel from a fast clock](bugs/new-grant-revives-a-cancel.md) | Yes. |
| [An arming with no date](bugs/held-renewal-puts-off-a-switch.md) | Yes, for format 5's programs. One with a client id, or from `/v1/prepare`, lacks its date **by choice**. |
| [An action under a range's id](bugs/another-action-takes-an-orders-id.md), and [a debtor's 30 s](bugs/debtor-is-refused-an-old-contest.md) | **No.** Each weighs a cost. |
| [A second replacement while cut off](bugs/kb26-cut-off-group-cannot-replace.md), and [one of two groups that reboots a year ahead](bugs/panel-kb18-group-time-thrown-ahead.md) | Yes. |
| [Made-up reads and floods of hellos](bugs/kb30-floods-that-are-not-found.md), and [tiny fees](bugs/kb28-accounts-made-by-fees.md) | Yes. |
| A tunnel that looks like a local program | **Only while those need show nothing.** The broker could ask them for a secret. |
| [Format 5's last groups have no panel](bugs/half-upgraded-network-has-no-panel.md), nor has [a fill that crosses](bugs/upgrade-keeps-locks-until-the-partner-follows.md) | Yes, for a new format that knows only the release's rows. |
| [A latecomer on 0.5.0](bugs/latecomer-with-a-later-time-stays-behind.md) | Yes. It has no expected failure. |
| [A liar has pruned history called away](bugs/ops-absent-archive-skips-trades.md) | Yes. |
| [One asset's auditor needs all opening balances](bugs/ops-upgraded-audit-refuses-named-auditor.md) | **No.** Other groups hold the same file, are not audited, and could vouch for the part. One attempt did fail. |
| [A fok across the upgrade from format 1](bugs/audit-fails-replacement-across-upgrade.md) | **No.** It rests on what our own clients accept. Nothing was tried. |
| [Old pooled withdrawals name no payer](bugs/old-history-keeps-its-faults.md) | **No.** The payers were signed, in `Trickled` records, as that file says. Nothing was tried. |
| Old history's other faults | Yes for guessed accounts, counted edits and thinned proofs, though none has an expected failure. For a trade's two times, an attempt failed. |

[A group that reboots while cut off](bugs/cut-off-restart-takes-no-cancels.md), [old locks](bugs/upgrade-leaves-old-locks-in-use.md) and [the rejected FIX replacement](bugs/fix-rejected-replacement-ends-its-order.md) have neither proof nor attempt, as their files say.

## Loosened

| Check | What it no longer catches | What would put it back |
|---|---|---|
| The checker's causes for an unplaced replacement | After a failing run it accepts `contended` from 750 ms after admission. J9 allows that only if it held up a claim, or was past a limit. | Demand such a claim or limit. |
| The audit of a granted key's gtc | It may complete as `self_trade` with no own offer shown. The audit never checked that cause of a close, and the checker does. | Find that offer in the other group. |
| `groups_that_upgrade_early_end_their_fills_and_serve_their_traders` | Two upgraded groups of four had to trade, and must now refuse. | Nothing. It is a recorded cost. |
| Two tests in `fences` | A silent group holds an end for 2 s, where it was 1. | The same. |
| Three of the replica's tests of handovers | They keep their scenes by waiving a checkpoint's third vote. | Run them under the real rule too. |

Five more were put right after this reading:

- The outside checker had been given the cores alone, after it failed once at a load of 220 on 32 cores, on three of the release's limits too. That failure was not traced. It runs beside the other tests again.
- An expected failure, in which a later ioc passes a replacement, had become a plain test by asserting `contended`. It is back, with its known issue.
- While two groups were parted, "crossed books clear" excused every market of both. It now excuses only the one between them.
- The checker also accepted `contended` whenever a fill held the old offer.
- A caller's slow clock could have a switch fire early over HTTP, and the audit agreed.

## Still looser than the release

- The checker's unplaced replacements, above.
- Its switches may wait for a fence in a market with a plain delay: up to 1 s in calm times, if history shows no answer, and 4.5 s otherwise. That follows [600](600-every-market-is-fenced.md).
- Its "best offer first" lets a match pass a later offer though no claim waits. That follows [601](601-pairing-by-escrow.md).
- The simulator's 10 s excuse a client with no first lease while it may lack half of the groups. That is now no more than T3.

The checker, the audit and the judge of passing also still excuse any claim that takes an offer which gives way. So none would see [that bug](bugs/later-order-takes-offer-that-gives-way.md) come back.
`promises.md` promises no less than the release's, and `fairness.md` differs for the worse only by the fence's 2 s, and the replacement that is ended.

## As strict, or stricter

- The checker's calm times, switches, bars and old repeats. Its probe of stalls was widened after a failing run, but excuses less than the release did. It still gives a fence 1 s, where J7 now gives 2.
- The judge of races. It takes an edit that lost its place for a cancel, but its cap on replacements in parts fell from 1 in 70 to 1 in 1,000.
- The judge of passing, the model's crossing fills, and the audit's matches, further fills, crowds and dated switches.
- `replay_processes`, which counts exactly again. It now sends early cancels, so it does not count what the default leaves out.
- Statements, the last trade, the crowded retry, the jumped quote, proxies, and the two halves of the surge's test.
- The two expected failures that were deleted, for forged handovers and retired signers. Each has a test where its fix is.
- The other expected failures that became plain tests. That of a short cut now searches four lengths.

## The manual

| Page | Change | Verdict |
|---|---|---|
| J9 | "No order waits on without its place." | **Says too much.** [One does](bugs/place-is-lost.md), if the other group was out of reach. The page now says so. |
| O3, J9 | An admitted replacement can end as `contended`. | **Narrowed.** The release said that one which crosses keeps its place. |
| O11 | A read of a book waits for no later stop that spares offers. | **Narrowed** in its words: it may list a stopped offer. It is still newer than its question. |
| M2 | Seven matches go at a time. | The order of escrow then holds only within each. Only [761](761-what-feeds-a-jam.md) says so. |
| P8 | Two over-faulted groups can have a sound one refuse all wider fills. | A new form of the limit that it replaces. It reaches sound assets. |
| API | Prepared bytes last 15 s. | Two pages disagreed. It needs its step in the changelog. |
| J7, V4, F2, P4, P7, C10, S3, A4, T8 | New waits and refusals. | Costs of fixes. |
