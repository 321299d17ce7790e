# A handover dropped the outgoing member before its last commit was certified

## Found

By an independent test of ordering, recovery and handovers, with the script `order-outgoing-member-dropped-too-soon`.

## How it showed

With one member down, the other two refused the outgoing one, which held the only third signature. They certified nothing more, and said `ready`.

## Cause

The peer moved its links when the replica had executed the handover. The certificate comes an exchange later.

## Fix

The replica chooses its own links, and keeps the old ones while its oldest uncertified header is of the epoch before the present one (`Mates::relink`).

## Cost

The newcomer connects one exchange later.

## Test

`the_outgoing_member_is_kept_until_its_last_commit_is_certified` in `crates/replica/src/tests/handovers.rs`.
