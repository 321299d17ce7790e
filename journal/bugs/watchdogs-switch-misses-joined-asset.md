# Another program's switch misses an asset that has joined since

**Partly fixed.** The cases at the end are left.

**Found by** reading [entry 393](../393-calls-over-all-assets.md), and then shown on real peers.

**How it showed.** A watchdog arms the switch in all assets. An asset joins, another program of the account offers some, and the watchdog dies before its next renewal. That offer stays.

**Cause.** Each group has its own switch, and the new group was never asked to arm one.

**Fix.** The watchdog is dead, so the word must come from the founders. An arming now says that it is for all assets, and they tell the newcomer when it fires (L9).

| Option | Why not |
|---|---|
| The program that offers copies the founders' switch | Built in Python. It also closed the offer while a watchdog that named its assets was renewing. With a mark it would work, but a signer that skips the read is not covered. |
| The founders hand over their switches at the joining | It shows accounts that never use the newcomer, and each renewal would have to follow. |
| One founder's word is enough | A failed founder could then end offers in an asset that it has no part in. |

The newcomer's history shows only the firing. So its audit allows one for an account that never set a switch there, and the audit of all groups checks that over half of the founders told of it.

**An asset that joined during the first arming.** A founder told only those that it had admitted since, so one that the signer had just missed was never told. It now tells every newcomer.
Having the arming say how many assets it knew was weighed. That changes three clients and the audit, a count is no set where founders admit in different orders, and it misses an arming that was sent to the newcomer and lost. Telling all was thought to show newcomers the accounts that never use them, but an arming for all assets goes to each of them anyway. It costs a message to each newcomer at a firing.

**A second firing.** A newcomer counted each founder's word once for good, so a watchdog that again failed to reach it was not covered. The count now starts afresh. `Fired` says when the switch was armed, so that the late half's word of one firing does not count for the next. The audit demands over half of the founders' word for each.

**An arming beside format 6.** While any group or the broker was behind, the client left the mark off, [so that older brokers can serve the account](../902-history-beside-older-brokers.md). Founders that had upgraded then took it for one that names its assets. The Rust client now puts the mark among the request's citations, as a group that cannot exist. Format 6 decodes that and passes over it, as it does a header's mark.
Refusing to arm unmarked was weighed, but it leaves a trader with no switch at all for as long as an upgrade lasts. The test is `an_arming_that_is_signed_for_an_older_broker_covers_a_newcomer_only_if_it_was_to`. `Extra::AllAssets` now says the same thing a second way. Python runs on the same client, and has `test_an_arming_beside_format_6_says_whether_it_covers_an_asset_that_joins`.

**Half of the founders are down.** The newcomer waited for them, however long. It now calls them, and fires if the switch has lapsed in all that answer, and those are more than may be over-faulted. So one of those is sound, and the arming is real. With fewer the newcomer could decide no fill either. The audit wants to see the calls repeated. Handing over each arming was weighed again, but every renewal would have to follow it. The cost is one call of each founder in 2 s, while such firings are undecided. A program that lives, is cut off from those few founders and has never heard of the newcomer loses its offers there. The tests are `a_switch_covers_a_newcomer_while_half_of_the_founders_are_cut_off` and the one before it.

**What is left.**

- A key with no grant in the newcomer ends nothing there. No fix exists: O7 says that a key ends only what it could cancel, and [breaking that was a bug](key-ends-offers-in-another-asset.md). The owner can grant it there at any time before the firing. Calls over all assets warn of each asset that they leave out. The expected failure is `known_issue_a_keys_switch_covers_a_newcomer_where_it_has_no_grant`.
- An arming that a client of format 6 signed, or that ran in a group of format 6. No fix exists. That client signs the same bytes whether or not it names its assets, and that group's rows keep no mark. A switch that names its assets must spare the others. The first renewal by a new client after the upgrade ends this. The expected failure is `known_issue_a_switch_that_format_6_has_armed_covers_a_newcomer`.

FIX's `cancel_on_disconnect` never had this gap: each request of orders sets its own switch.

**Tests.** In `newcomers`, `a_switch_for_all_assets_covers_one_that_joins_before_it_fires` and the next six. On real peers, `another_programs_switch_covers_an_asset_that_has_joined_since`.
