# A read left out a settled fill, and did not say so

**Found by** an independent test of the core (`late-sweep-hides-certified-fill`, `slow-clock-hides-certified-fill`). Format 3 has the same code.

**How it showed.** The panel committed a fill while a paying group was cut off. For up to 1.5 s that group gave the maker's old balance as `whole`, with nothing in doubt, and refused her proceeds as `insufficient_funds`.
In one case a slow link had brought a sweep's Open late. In the other the group's clocks had stepped back, so its time ran at half speed.

**Cause.** A group that had not heard a fill's grant took it that no certificate could exist until the fill was 2.5 s old by its own time. But the other groups appeal by theirs.

**Fix.** Under `UnheardGrants` such a fill counts for every account at any age. Reads and short actions wait for it, as they do for a fill that is known to pay them.

**Cost.** In a busy group a read of balances, or of a book in its base group, now waits for the claims that were already sent. While a partner has just gone silent, that is up to 2.5 s.
Three alternating pairs on 48 peers, with 12,000 offers and cancels a second and one reader in the busiest group:

| Median, ms | Before | After |
|---|---|---|
| A read of balances, one room | 26 to 32 | 64 to 71 |
| The same, three sites 80 ms apart | 253 to 515 | 766 to 949 |
| A taker, one room | 68 to 93 | 72 to 75 |
| A taker, three sites | 699 to 1,110 | 704 to 719 |

The highest figures before are of one run on a busy host. No read was provisional, and every audit passed.

It also let keys with no funds [fill the room for waiting](ledger-unfunded-key-fills-waiting-room.md).

And a grant of a key that lacked its bond could end as `insufficient_funds` in place of `bond_needed`, after it had waited. The `cli` test `room` failed so in one run of three.
That is [fixed](ledger-bond-called-insufficient-funds.md).

**Not chosen.** A shorter age, such as 1 s, would cost nothing in calm times and cover both scripts' clocks. But a group's time may leap by 2 s, and a late Open has no bound, so the wrong answer would only be rarer.
Naming such fills at once, without the wait, would make nearly every read in a busy group provisional.

**Test.** `market` `waiting::nor_if_the_panel_was_asked_early_by_this_groups_clock`, under rules 3 and 4.
