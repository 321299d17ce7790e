# A liar was forgiven by changing its address

## Found

By an independent test of the operator's tools, with the script `ops-moved-liar-is-forgiven`.

## How it showed

After a handover to the same key, `status` showed no liar.

## Cause

Any handover of the seat ended the evidence.

## Fix

Evidence counts while the key that signed it holds the seat.

## Cost

None.

## Test

`evidence_outlasts_checkpoints_and_restarts_and_counts_until_the_liar_is_replaced` in `crates/replica/src/tests/scenarios.rs`.
