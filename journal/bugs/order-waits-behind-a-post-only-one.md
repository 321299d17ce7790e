# An order lost its turn behind a post-only order of its request

**Fixed.**

**Found by** an independent reading of the rules.

**How it showed.** A request had a post-only order that crossed, and then an ioc. Another trader's later ioc had the offer.

**Cause.** All later orders of a request waited behind one that waited, so as not to take its funds. The ioc was open meanwhile, with no place.

**Tried, and undone.** An order that can take went ahead of post-only ones, if the free balance covered them all. An independent test found that this broke the order of a FIX session's requests, which the gateway sends together. So the bug is open. A kept place would mend both, but any key could then hold up a line for nothing.

**Tests.** In `market` `turns`, `known_issue_an_order_passes_one_that_follows_a_post_only_order_in_its_request` is expected to fail. `a_gtc_rests_behind_a_post_only_order_of_its_request_that_had_to_wait` guards the order.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: both go to their book at once. Test in `market`: `turns::no_order_passes_one_that_follows_a_post_only_order_in_its_request`.
