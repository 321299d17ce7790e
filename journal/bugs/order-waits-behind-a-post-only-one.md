# An order lost its turn behind a post-only order of its request

**Found by** an independent reading of the rules.

**How it showed.** A request had a post-only order that crossed, and then an ioc. Another trader's later ioc had the offer.

**Cause.** All later orders of a request waited behind one that waited, so as not to take its funds. The ioc was open meanwhile, with no place.

**Fix.** An order that can take goes ahead of post-only ones, if the free balance covers them all. A place would have let any key hold up a line for nothing.

**Tests.** In `market`: `turns::no_order_passes_one_that_follows_a_post_only_order_in_its_request`.
