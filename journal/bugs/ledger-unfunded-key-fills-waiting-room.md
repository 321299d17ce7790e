# A key with no funds got others' orders refused as overloaded

**Found by** an independent test of [the wait for unheard grants](late-sweep-hides-certified-fill.md) (`ledger-unfunded-key-fills-waiting-room`). No release had it.

**How it showed.** One group was paused with a fill open. An empty key's 16,896 orders in its partner waited for that fill, and took all the room. A funded post-only order in a sound market, which had to wait for a price, was refused.

**Cause.** Such a fill may pay anyone, so every order that it could fund waits.

**Fix.** Once half of the room is used, an action that nothing but an unheard grant could fund is refused at once as `in_doubt`, which is true. Rules 4.

**Cost.** During such a flood, a maker that spends proceeds of which its group has yet to hear gets `in_doubt`, and must send again.

**Test.** `market` `waiting::orders_that_only_an_unheard_grant_could_fund_leave_room_for_others_to_wait`.
