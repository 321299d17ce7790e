# A request that is too new for its group holds up a mass cancel

**Fixed** for the upgrade from format 6 on.

**Found by** an independent test of the upgrade from format 5 to 6.

**How it showed.** A FIX gateway of format 6 ran a little before its groups switched. An order stayed Pending New. A later mass cancel got no answer, and in 4 runs of 8 an offer stayed live.

**Cause.** That gateway put a new kind of action in each order's request, and renewed it every 2 s. A peer that cannot decode a message hangs up, and loses what follows in the frame. The client took that for a lost connection, and sent the same messages together again. Only a new broker knew what an old group can read, and no client did.

**Fix.** Every kind of action, extra, form and query names its first format, in matches that do not compile without it. The client's core sends nothing newer than a group or a broker runs (V7). The FIX gateway, the command line and the HTTP API all send through that core.

| The request | What happens |
|---|---|
| Has only a mark that its ids do not cover, such as a quote's | It is signed again without. Python does so when a broker refuses it. |
| Is too new for its broker alone | It goes through a member of its own group, if an upgraded broker has shown the client that group's new locks. A client that has asked only old brokers cannot tell, and refuses it as below. |
| Is too new for its group | It ends at once as `NotUpgraded`, unsent. Its cancels still go. Its other actions do not, since an order may rest on its switch. |

How a client learns a format:

| Option | Verdict |
|---|---|
| A new query, or a field in an old reading | The old format cannot decode the one, nor old clients the other. |
| A second protocol name in the TLS handshake | It tells the broker's format, but not the group's. |
| The locks that brokers already offer (chosen) | Two members sign them for one format, so they prove an upgrade, and cost no round trip. A broker has its own group's format. |

Old locks prove nothing, since a liar can keep them. So a client refuses only once both brokers that it asked have answered, and asks again after 2 s. With no evidence either way it sends, which can cost a wait but no right answer.

**Test.** `what_a_format_cannot_decode_is_left_off_or_refused_and_holds_up_no_cancel`, and Python's `test_upgrade.py`. The tester's script went from format 5 to 6. Its copy `users7-new-gateway-wedges-in-format-6` goes from 6 to 7, with a session that marks its quotes, since that is what format 7 adds to an order.
