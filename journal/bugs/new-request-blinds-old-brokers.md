# One request of format 7 kept every older broker from serving its account

**Obsolete.** The wrong answers were fixed in 0.7.0, and one read still failed at brokers of 0.6.0. From format 8 on, a network of format 6 upgrades with a stop, so no such broker serves beside an upgraded group. The tests below went with that.

**Found by** an independent test of the upgrade from format 6, on real peers.

**How it showed.** A maker placed one marked quote in an upgraded group. Brokers of release 0.6.0 then failed that account's reads as `overloaded`, said that history showed no request, or ended a page before that commit. Python's `prove` raised `NotKept`.

**Cause.** The client marked a request once its group and its own broker had upgraded. But the request stays in history, and any broker may be asked for that. An older one decodes the records that it serves. An inherited id did the same. A switch for all assets, which is the default, and a cancel by client id are as undecodable, but were not shown to fail a read: the Rust test passed without its fix while it used such a cancel. A citation's mark does not, since it is written as a height.

**Fix.** [Entry 902](../902-history-beside-older-brokers.md) has the options.

- Optional marks are left off while any group shows locks of format 6. A broker refuses them as `not_upgraded` for that time, and Python signs again.
- That refusal is now the 409 that the manual gives. It had been a 200 with `might_run` for each action, which Python never understood: the first form of this fix left a quote waiting until `CutOff`.
- The Rust client does not count an older broker's `overloaded` or denial of a fetch, and asks a member of the group.
- A new broker's `not_found` names its format. Without that, Python takes a denial of a request, receipt or proof as `HistoryAway`, and never as `NotKept`.

**The false "no".** A cancel or reduction by client id, or an edit that inherits one, runs as soon as its group has upgraded. An older broker passed over its request wherever the same commit had another record of the order, and said 404. An order that shares a request with a cancel by client id showed that.
Now an upgraded member or broker says that it is busy, in place of sending such a request to an older program, which then fails as `overloaded`. A fetch's token shows who asks: programs of format 7 count from 2^52, and older ones only echo it.

| Option | Verdict |
|---|---|
| Sign none of these until every group has upgraded | CCXT's edits would [lose their names](ccxt-edit-drops-the-name.md) meanwhile, which is a wrong answer in plain use. |
| Write an inherited id as a memo, which format 6 decodes | A memo has no semicolon, and a cancel by client id would still blind. |
| Go by the locks of the asker's group | A member may not have them, and a broker with no seat has no group. |

**What is open.** A caller that has only brokers of format 6 gets no history of that account past that commit. It is told so: `overloaded`, or in Python `Unavailable`. Such a caller cannot have signed the request itself.

**Tests.** `history_that_an_older_broker_cannot_read_is_had_from_its_group`, the end of `what_a_format_cannot_decode_is_left_off_or_refused_and_holds_up_no_cancel`, and Python's `test_staggered.py`, which has the expected failure `test_known_issue_old_brokers_serve_an_order_that_inherits`. Its `test_nor_is_it_denied_over_bare_http` got `not_found` without the fix.
