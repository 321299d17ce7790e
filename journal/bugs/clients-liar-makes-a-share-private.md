# One liar could make a maker's share look private

**Found by** an independent test of the clients, from reading.

**How it showed.** In a test with toy brokers, `Client::fill` failed as private for a maker of that fill.

**Cause.** The client asks for its share in place of the whole record. Any record of that commit is a valid answer to such a fetch, and one that was not the share counted as a refusal.

**Fix.** It then asks each member in turn.

**Cost.** None without a liar.

**Test.** `client` `a_broker_that_gives_another_record_for_a_share_does_not_make_it_private`.
