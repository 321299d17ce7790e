# A short reference

## The problem

The protocol's pages and those on the checks had 45,800 words. Each fix had added its case to a rule, so O8 had eight clauses, and C5 gave six formulas for a pause. A newcomer could not tell a guarantee from a tuning constant.

## Options

| Option | Verdict |
|---|---|
| Shorten the sentences | They were already too dense, and leaned on words that only the code defined. |
| Merge and renumber the rules | The source and this journal cite the numbers. |
| Generate the schema from the types | Several types have their own encodings, so the generator would need its own test. Not built. |
| **State what holds, its limit and its reason** | Chosen. It takes about 18,000 words, a quarter of them byte formats. |

## What was left to the code

A rule keeps each bound that a trader or operator can meet. It leaves out internal bounds and rare cases, which the source has beside the rule's number. So the reference is enough for a second client, but not for a second ledger.
The last long text is `docs/protocol` at `85f8891`.

| Left out | Where it is |
|---|---|
| Internal bounds | `bounds.rs` in `market`, and `limits.rs` in `commit` and `types` |
| A sweep's pauses on slow links (C5) | [406](406-the-oldest-rival-gets-an-attempt-to-itself.md) |
| Which orders a claim waits for (M6, M7, M9) | [240](240-one-line-for-each-market.md), [290](290-who-may-go-before-a-claim-that-waits.md), [345](345-the-border.md) |
| Ranges of client ids (O9) | [358](358-client-ids-at-the-peak.md) |
| Roles of blocks, and when a round is split (G1, R5) | [271](271-one-sync-for-a-wave.md), [350](350-signing-with-the-vote-again.md) |
| Blocks that nobody has heard of (K2) | [29](29-two-copies-of-one-disk.md) |
| When a member gives its parts (J3) | [270](270-masked-parts.md) |
| The pace of repair (K5), and the window's arithmetic | [382](382-fetching-by-stripes.md), [372](372-a-window-that-answers-earn.md) |
| Which check holds which promise, and the checker's scenes | `crates/checker`, whose checks are named for their promises |

## What comparing with the source found

- The schema's `BrokerMessage` lacked `Newcomer`, so it gave `Crowded` and `Room` the wrong tags. No test reads the schema.
- `SignedMotion` and its domain were not defined.
- `Reduced` was missing from the records that answer an action, and from those that an account's change counts.
- `wave_gap` and `lazy_wait` were offered as settings, though a peer overwrites both.
- The panel was said to be every group. It is the founders.
