# With `seal=True`, Python showed its broker its key

**Fixed.**

**Found by** [an earlier tester's script](../1450-the-earlier-testers-scripts.md#for-python-on-the-core), `record-python-seal-shows-key`.

**How it showed.** After each sealed order that traded, the client fetched a record with a pass, which has its key in the clear. The broker then knew whose that order was, and every later one in the session.

**Cause.** Python gives an order's `timestamp` as the time of its receipt. When the client moved onto the Rust core, it began to read that receipt, which is private.

**Fix.** With `seal`, the client does not read it.

Our first fix read the commit's public part, with no pass, for every client. But a commit with only private records has no such part. So orders lost their time, and with a URL down each bid waited 3 s for that denial. `clients7-one-broker-down-delays-started-orders` showed it, and `test_an_order_has_the_time_of_its_receipt` now would.

**Cost.** A sealed order's `timestamp` may be that of its answer, which is a few commits later.

**What a broker still learns.** The client sends no key, but an order's answer names its account, and passes through the broker in the clear. So your own broker knows whose an order was once it has run, as [Privacy](../../docs/privacy.md) says, and can guess that later ones in that session are the same account's. Hiding that would take answers that members encrypt for the client.

**Test.** Python's `test_nor_after_its_orders_have_traded`.

That was weighed again for format 8, and not built. A broker checks each answer to judge its routes, so it would need a second, public proof that an answer has come, and members of formats 7 and 8 would have to agree on both. It would also hide nothing from a broker that is one of the asset's custodians, or through which the client reads its balance.
