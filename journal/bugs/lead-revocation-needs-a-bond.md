# A revocation was refused for want of a bond

**Found by** an independent test of earlier tests' leads (`lead-revocation-needs-a-bond`).

**How it showed.** Strangers had used up the room for settings of owners with no funds. Such an owner revoked a key whose grant was held up, and got `bond_needed`. Funds came, and the grant ran.

**Cause.** A revocation is remembered in its owner's settings, and an account's first setting takes room.

**Fix.** `Rule::FreeRevocations`. Where it would take a bond, the revocation is remembered with the stops instead, which are free and last four minutes. Its owner has no key to remove.

**Cost.** That memory does not name the key, so the owner's other grants from before it are `superseded` too, and must be signed anew.

**Test.** `market` `room::a_revocation_bars_a_held_up_grant_though_its_owner_cannot_pay_for_room`. `keys_with_no_funds_get_little_room_for_settings_and_leave_nothing_past_it` and `cli` `room` asked for the refusal. They now ask for an acknowledgement that takes no room.
