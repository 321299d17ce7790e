# A viewer of two makers in one fill gets one share at a time

**No bug.**

**This is no fault, and no code changed.**

**Found by** reading [the fix for viewers](lead-viewer-is-refused-a-fill-it-lists.md), which serves a fetch as the first owner that has granted the key.

**What was tried.** On a private network, one key viewed both makers of a fill, and asked `/v1/fills/PLACE` for each place.

| Place | Pass | Gets |
|---|---|---|
| That which a maker's fills list, in either asset | Names no account | That maker's share |
| The whole fill's, as public trades give it | Names a maker | That maker's share |
| The same | Names no account | The first maker's share, at its own place |
| The same, once the taker has granted the key too | Names no account | The whole fill |

So both shares can be had. An answer is one certificate, and a share's is for one account, so the third row cannot give both. [Privacy](../../docs/privacy.md#viewing-keys) says how to choose.

**Test.** `test_founded.py` `test_a_viewer_of_two_makers_gets_each_share_at_the_place_that_it_lists`.
