# A key kept its owner from setting sessions' switches for good

**Fixed**, before its release.

**Found by** an independent test of the core, on real peers.

**How it showed.** A trading key set 128 switches for a far time, and was revoked. Every later order that began with a setting got `too_many_open`. By the code, a key could also put off another program's switch for good.

**Cause.** A switch had no bound on its time and no signer, and nothing disarms it.

**Fix.** A time over a day ahead is refused as `malformed`. Only the key that set a switch may put it off. A revoked key's switches still fire, but do not count among the 128.

**Limit.** An account has 512 in all. So four keys that each use up the room can bar it for a day.

**Cost.** 32 bytes for a switch.

**Test.** `market` `session_switches::a_key_neither_puts_off_anothers_switch_nor_keeps_its_room_once_revoked`.
