# Planted bugs

A simulator that passes proves little until it is seen to fail. `crates/sim/planted` holds 24 patches, each of
which breaks one rule, and a script that builds each in a copy and runs seeds until one fails.

## First round: 18 of 24

Six were not found in the first 689 seeds, where an unrelated failure stopped the run. Each showed a real gap.

| Missed | Why | Change |
|---|---|---|
| F7, settling a pair on the first outcome | With an over-faulted group the audit ran as on a live network, where it excuses a pair that only one side has settled. Few seeds had a sweep that could succeed over three groups. | The audit is strict there too. Seeds add lone sweeps of offers that nobody else wants. |
| P2, ignoring an accepted value; P2, breaking a promise; F5, conceding after a proposal | These need one participant Ready, the other given up, and both at the panel at once. A partition at a random time seldom does that. | An ambush holds back chosen steps on every route. |
| C5, no wait-die | A deadlock ends after the claims' 1 s wait, and a retry then wins. The count of winners was right. | On a fast network without faults, no racer may wait a second. |
| R4, not checking a member's block | The forging member's junk never decoded, so no signature check was ever needed. | It now also forges a transfer. |

Two of the changes needed a second try.

- The first ambush delayed each message by itself. It found both P2 bugs, but not F5 in 4,000 seeds: a quorum
  of five hides the delay of any three. Holding all of a panel's answers to one ballot alike found it at seed 350.
- C5 was found once in about 3,300 seeds, and in another 5,000 not at all. All raced-for offers were sells, so rival
  sweeps mostly shared a home and reached the makers in one order. With offers on both sides it was seed 93.

The ambush also found a real fault, in the panel's certificate ([51](51-many-small-seeds.md)).

## Second round: 24 of 24

| Bug | First seed | Seen as |
|---|---|---|
| G2, commit on two votes | 39 | A member's ledger differs |
| G2, skip without the anchor | 192 | A member's ledger differs |
| G3, send before sync | 159 | Signs twice |
| K1, sign without asking | 31 | Signs twice |
| K3, checkpoint forgets answers | 1 | A member never catches up |
| R2, skip a lost message | 3 | One leg settles |
| R4, trust a member's block | 39 | A forged signature in history |
| O1, run a repeat | 0 | An action runs twice |
| O1, a trading key transfers | 14 | Not signed by the owner |
| O2, fee rounds up | 0 | Wrong escrow |
| O5, forget an early cancel | 0 | An order runs after its cancel |
| C2, worse offer first | 0 | Priority |
| C3, jump the queue | 0 | Claim order |
| C5, nobody dies | 93 | A racer waits 1.2 s |
| M3, never match | 3 | A crossed book |
| F4, accept any terms | 977 | A price beyond the limit |
| F4, no deadline | 4 | Fills stay open |
| F5, abort on one GiveUp | 25 | One leg settles |
| F5, concede after proposing | 350 | One leg settles |
| F7, settle on the first outcome | 1,134 | One leg settles |
| P1, never appeal | 4 | No answer |
| P2, break a promise | 81 | One leg settles |
| P2, ignore the accepted value | 46 | One leg settles |
| P3, one group decides | 14 | No certificate |

The seeds change with the code. The rarest bugs take about a thousand seeds, so the 120 in `cargo test` are a
smoke test only.

## C5 again

It later went unfound for 7 minutes. Rival sweeps now choose one home and wait in its line, so the drawn races could hardly deadlock. Seeds without faults now add pairs of sweeps
that want the same two offers from different homes, and seed 40 finds it.
