# On a starved core, escrow outlasts a healed split by over 10 s

## Found

By an independent test of the core, with the script `core-healed-split-holds-escrow-on-few-cores`.

## How it showed

15,360 iocs were in doubt in an even split of four groups, with all 16 peers on one shared core. Escrow was free 11 to 23 s after healing. On three cores it took 8.4 s.

## Cause

Read, and counted in a test, but not profiled. If a quorum's promises come before the partner's GiveUp, each fill goes on with its own appeal. A proposal to commit, its acceptances and its Decided each travel alone (P6).

## Fix

None. It is open.

## Test

Expected to fail: `known_issue_fills_go_on_with_their_appeals_after_an_even_split_has_healed` in `crates/commit/tests/engine/impossible.rs`. It counts the messages, since the time depends on the machine.

## Tried, and left

- F9 lets the two end such a fill without the acceptances, but the proposals have gone by then. The script took 23 s with its first form and 16 s without, in one run each on a machine with a load of over 40.
- Holding a proposal back, in case a GiveUp comes, would delay every appeal in a real partition. Not built.
- Bundling proposals to commit needs a new form of acceptance in certificates, which released clients refuse. Not built.
