# A member that returned after a handover never took the checkpoint

## Found

By an independent test of the fixes to ordering, with the script `order-returning-member-refuses-checkpoint-after-handover`, also across an upgrade.

## How it showed

Three sound members ran and the group answered nothing. Two held the same checkpoint, and the third stayed `joining` at height 1.

## Cause

Two fixes blocked each other. A checkpoint that a retired key signed [needs a second present member's offer](order-rival-checkpoint-captures-a-member.md), and only the newcomer could make it. But a member one handover behind [linked with the outgoing key](order-outgoing-member-dropped-too-soon.md), however far back it was.

## Fix

A member that is offered such a checkpoint links with the newcomer until it has that state (`Offers::needs_newcomer`). What makes a checkpoint trusted is unchanged. A liar gains nothing by such an offer: if the outgoing member is honest, the checkpoint's commits are certified, so an honest member that stays has executed them and serves them.

If the member has the state and lacks only certificates, either holder of the seat may be the one that it needs, and a seat has one link. So each gets 5 s in turn, in place of the link that stayed with the outgoing one.

A newcomer knows nothing of what a member signed in an earlier epoch, so its answer does not count for K2 until the ledger has reached its epoch.

## Cost

Up to two more changes of link in a catch-up across a handover, and a wait of up to 5 s for a member that lacks only certificates.

## Test

`a_member_that_returns_after_a_handover_hears_the_newcomers_offer` and `a_member_that_lacks_only_certificates_hears_the_newcomers_offer_too` in `crates/replica/src/tests/handovers.rs`.

## Considered, and left

- Linking with the newcomer until the ledger has executed the handover. Every ordinary handover would move a slower member's link three times.
- Staying with the newcomer while certificates are missing. A liar could then keep two members from the only one that holds them.
