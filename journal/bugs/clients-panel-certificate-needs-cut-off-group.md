# A certificate by the panel needed the group that was cut off

**Found by** an independent test of the clients (`clients-panel-certificate-needs-cut-off-group`). Format 3 has it too.

**How it showed.** The panel decided a fill of two groups while its home was cut off, and the other group settled it. Until the cut ended, `/v1/fills/PLACE` and `.../certificate` gave 503 or 504,
and Python's `fetch_fill` raised `Unavailable`. The fill itself stood.

**Cause.** The `Filled` record only cited the home's `Open`, and no other group's history had that. The HTTP API also fetched each of the panel's votes from its author, though the Decided encloses them.

**Fix.** Under `EnclosedPledges` a group keeps its partner's signed pledge while the fill is open, as it does in wider fills, and its Decided encloses that. Clients read the settling group's own records first,
and fetch only what those lack. The HTTP API does so through the client, and Python takes its evidence from there.

**Cost.** Each open fill holds one more extract, and each such Decided is larger by that.
The simulator's count of allocations for an action is now 6% above its last recorded figure on a quiet network and 11% on a busy one, so that figure in `crates/sim/tests/costs.rs` was raised. This fix's share of it was not measured alone.
In three alternating pairs against `dd38be1`, a taker's p50 and p99 at `ee82e49b` were 61 and 104 ms in one room (47 and 84), and 697 and 998 between sites (519 and 598). That is about [what they were before](../219-what-the-right-answers-cost.md#format-4-against-format-3-as-the-manual-had-it). The runs took 7% more processor time than `dd38be1`'s.

**Test.** `a_certificate_by_the_panel_needs_no_record_from_the_group_that_is_cut_off` in `crates/peer/tests/peers/panel.rs`. The three HTTP calls were tried by hand on real peers, with the home paused.

**What is left.** A fetch needs the group that wrote the record, as it does for any certificate of Readys. So a group that learnt its partner's pledge only from the panel, or before the upgrade, has none to enclose.
