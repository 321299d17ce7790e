# Bonds for room

Nine keys could fill a group's 8 million orders with bids of a cent, and 0.16 BTC its 16 million accounts. Honest traders were then refused. The aim is that 1% of an asset, with any
number of keys, cannot do that, and that no offer is evicted. These were weighed on paper:

| Idea | Why not |
|---|---|
| A smallest order, once the group is crowded | The bound that works is near a third of an average balance, so it refuses honest orders. |
| A quota by the account's balance | The balance moves on to the next key, and the orders stay. |
| The same, and transfers may not dip below it | One trade between two of one's own keys moves it instead. |
| Count an order's own escrow as its stake | Fill all but one lot of it from another key. |
| A bond from the first order on | It changes every balance, and nobody could spend all that they have. |

So the stake has to be something that cannot be spent, and it is asked only past the old limits. Nothing that worked before changes, and a network that is already full gets 4 million more
places. One bond is a 200-millionth of what traders hold, so 1% of the asset pays for half of those.

Accounts and keys never end, so their bonds could never come back, and an attacker could then make every newcomer lose money. They come back after 30 days
instead. That makes the bound a rate: 1% of an asset adds 2 million a month.

Keys with no funds must still be able to grant a trading key, because a bot needs one in the group of an asset that it has yet to buy. They get the first 250,000 places for
settings, and remember two revocations each, not 64. Remembered revocations are dropped once no grant could overtake them.

The tests fill a group whose room is a handful of places. Nobody has filled a real one since the change.

Not solved: a trade or a fee can still create an account with no bond, since a fill cannot be refused for that. Reads and refused requests still go into history, and dust still lengthens its
receiver's.
