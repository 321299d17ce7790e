# One trader took all the room for waiting actions

**Found by** an independent test under load.

**How it showed.** After one trader's 64 requests, another's cancel ran and its new quote was refused as `overloaded`, 4 times of 4. Now all 4 rest.

**Cause.** The room had one limit for all owners, and went to whoever came first.

**Fix.** An owner may hold a quarter. In a full room, the owner that holds most loses its newest requests to one that would hold less (B4). A waiting action has changed nothing, so it may be refused.

**Cost.** An action that waits can now be refused as `overloaded` later. One request can still wait for a delay after each of its replacements, at its owner's cost.

**Test.** In `market`: `piles::shares::a_requote_finds_room_to_wait_however_many_accounts_fill_it`, with 1 account and with 64.
