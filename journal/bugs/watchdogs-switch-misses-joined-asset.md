# Another program's switch misses an asset that has joined since

**Open.**

**Found by** reading [entry 393](../393-calls-over-all-assets.md), and then shown on real peers.

**How it shows.** A watchdog arms the switch in all assets. An asset joins, another program of the account offers some, and the watchdog dies before its next renewal. That offer stays.

**Cause.** Each group has its own switch, and the new group was never asked to arm one.

**Why it is open.** No fix was built, since each fails on paper. The watchdog is dead, so the word must come from the founding groups. But an arming in all assets and one in just the founding assets are the same bytes.

| Option | Why not |
|---|---|
| The program that offers reads the founders' switches, and copies them | It would cancel orders that their owner had left out, and a watchdog that names its assets would never renew the copy. |
| The founders hand their switches to the newcomer | The same, and it shows private accounts to another group. |
| An arming says that it is for all assets, and either of the above acts on that | It would work, but needs a new form of arming, a new read, and a read before each program's orders in a joined asset. A signer that skips that read is still not covered. |

FIX's `cancel_on_disconnect` does not have this gap: each request of orders sets its own switch.

**Test.** `known_issue_another_programs_switch_misses_an_asset_that_has_joined_since`, on real peers.
