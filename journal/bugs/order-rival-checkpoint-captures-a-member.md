# A sound member took a rival chain's checkpoint

## Found

By an independent test of ordering, recovery and handovers, with the script `order-rival-checkpoint-captures-a-member`.

## How it showed

Two retired keys and one liar ran a group of their own, with other handovers. A sound member logged that lineage as a rival, installed its checkpoint half a second later, and served 10,000 BTC where 11,000 were confirmed.

## Cause

The peer kept a roster, and the replica never saw it. An offer was good if its lineage verified from genesis and its numbers were higher. Reading showed two more forms, against a member whose ledger is in an old epoch: a checkpoint signed by a liar and one retired key, and blocks made up by a liar and two.

## Fix

The replica now knows the present members (`mates.rs`, rule T7).

- A checkpoint counts if its lineage is no rival, and two present members have each signed or offered it. That is asked again during the transfer, since news of a handover may come late.
- Blocks of an epoch with two retired keys are taken only after two members have answered without a checkpoint. A group takes a checkpoint after each handover, so honest members have one to offer.
- If blocks still lead to a rival handover, the member halts before it logs the certificate. Its own log wins over the roster only for a handover that it holds the certificate of, so retired keys cannot halt a member while it replays.

## Cost

One checkpoint for each handover. A member that has not heard of a handover still takes the outgoing key for a present one. A checkpoint that a retired key signed needs two members that hold it, [or a third signature](core-handover-leaves-one-holder-stuck.md).

## Test

In `crates/replica/src/tests/handovers.rs`: `a_rival_chains_checkpoint_is_refused`, `an_empty_disk_takes_neither_a_checkpoint_nor_blocks_on_the_word_of_retired_keys` and `a_member_that_is_led_to_a_rival_handover_halts_at_each_start`.

## Tried, and left

- Taking each old block only once two members have sent it. Members hold different votes and parts for an epoch's last commit, so an honest catch-up could stop there.
- Refusing blocks that approve another replacement. A liar can put such an approval in the true history.
- Never taking such blocks. A network from an earlier release may have no checkpoint since its handovers.
