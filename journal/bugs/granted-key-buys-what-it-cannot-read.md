# A granted key can buy an asset that it cannot read

**Open.** A tester saw it, and kept no script.

**How it shows.** A key with grants in BTC and EUR bought GOLD. Its reads of GOLD were then refused as `private`.

**Cause.** Each group keeps its own grants, and an order needs one only in the asset that pays.

**Why it stays.** There are two ways to end it, and each breaks a promise.

| Option | Why not |
|---|---|
| Let the key read the asset that it has bought | It could then read any asset of the account, by buying one step of it. The owner never granted that. |
| Refuse the order | The paying group does not know the other's grants, and an order must need only that group. A client could read first, but that shows a sealed order's key, and stops every bot in the markets of an asset that has just joined. |

The owner can read and sell what was bought, and the key's answer has its trades.

**Test.** Python's `known_issue_a_key_can_read_what_it_has_bought`.
