# Another program's switch misses an asset that has joined since

**Open.**

**Found by** reading [entry 393](../393-calls-over-all-assets.md), and then shown on real peers.

**How it shows.** A watchdog arms the switch in all assets. An asset joins, another program of the account offers some, and the watchdog dies before its next renewal. That offer stays.

**Cause.** Each group has its own switch, and the new group was never asked to arm one.

**Why it is open.** The watchdog is dead, so the word must come from the founding groups. But an arming in all assets and one in just the founding assets are the same bytes.

| Option | Why not |
|---|---|
| The program that offers reads the founders' switches, and copies them | It would cancel orders that their owner had left out, and a watchdog that names its assets would never renew the copy. |
| The founders hand their switches to the newcomer | The same, and it shows private accounts to another group. |
| An arming says that it is for all assets, and either of the above acts on that | It would work, but needs a new form of arming, a new read, and a read before each program's orders in a joined asset. A signer that skips that read is still not covered. |

**Tried.** The first was [built in Python](../trials/copying-a-switch.patch), and run on real peers with a switch of 5 s. It closed the offer after a dead watchdog. But it also closed it while a watchdog renewed every second, both when that named its assets and when its key had no grant in the newcomer.
The last is a key [ending offers where it has no grant](key-ends-offers-in-another-asset.md). A grant cannot precede its asset, so for a watchdog with a granted key any fix would break O7. For one with the owner's key, the third option remains, and has not been built.

FIX's `cancel_on_disconnect` does not have this gap: each request of orders sets its own switch.

**Test.** `known_issue_another_programs_switch_misses_an_asset_that_has_joined_since`, on real peers.
