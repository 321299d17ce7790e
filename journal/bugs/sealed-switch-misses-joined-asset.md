# A sealed switch missed an asset that had joined

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** A Python watchdog with `seal=True` armed the switch for all assets, and died. The switch fired in the founders, but an offer of a newcomer stayed and traded.

**Cause.** A broker cannot tell that a seal holds more than a group of format 6 can decode. So Python left every optional extra off a sealed request. That suited `Quote`, but `AllAssets` carries a promise (L9).

**Fix.** Before it seals an arming, the client asks whether the group is behind, as it does for a cancel by client id. It keeps a good answer for life. The question goes plain, so it is now signed with a key made for that, and the hidden key does not show.

| Option | Why not |
|---|---|
| Always keep the extra | A group of format 6 would drop the arming. |
| Send it with the extra, and without if no answer comes | Each renewal in an old group would be late, and look like a bad seal. |
| Verify the format from signed locks, as Rust does | Better, since a lying broker can now have the extra left off, as it can for a plain arming. But Python gets its locks by a read, which shows no format. |

**Test.** Python's `test_a_dead_watchdogs_switch_ends_an_offer_of_an_asset_that_joined_since[True]`, which fails without the fix.
