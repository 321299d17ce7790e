# Overload refused a switch's renewal like an order

## Found

By a review of the design (KB39).

## How it showed

A member under load refused `CancelAllAfter` as early as an order, so a live maker's switch fired.

## Cause

"Is a cancel" was written in several places, and the one that sheds load left the switch out.

## Fix

`Action::is_protective` is the one class: a cancel, a cancel-all, a revocation, and any setting of the switch. A member's overload and its short disk, the throttles on the way, the API's room and the client's signing apart all use it. A session that is past its rate has a tenth more for these.
Two nearby tests stay apart, since they ask other things: which requests may pass their owner's earlier ones in a queue, and which wait for claims (J9).

## Cost

None.

## Test

`a_switchs_renewal_gives_way_no_sooner_than_a_cancel` in `crates/peer/src/member/overload.rs`; `a_session_that_is_past_its_rate_can_still_cancel_and_renew_its_switch` in `crates/peer/tests/peers/floods.rs`.
