# A large maker's cancel-alls froze every book of the group

**Found by** an independent test of the ledger (`ledger-cancel-alls-freeze-books`), and one under load (`stress-cancel-all-starves-books`).

**How it showed.** With 400,000 offers and 59 cancel-alls in one request, no book of the group could be read for 15 s, and others' iocs were aborted. Ten cancel-alls a second in a market with one bid did the same for as long as they went on.

**Cause.** Each stop walked all of its owner's offers in all markets, at an equal share of the commit's work. Every book read waited while any stop was withdrawing.

**Fix.** `Rule::MarketPurges`. An account's offers are indexed by market, and by whether a stop has withdrawn them. A stop visits only its own market, and none withdraws an offer twice. A read waits only while its own book may list a stopped offer. Accounts share the work equally, and then their stops.

**Cost.** Listing an account's offers merges one run for each market. A withdrawal moves an entry in the index.

**Test.** `market` `crowds::stops_in_one_market_do_not_visit_the_offers_of_another` and the two after it.

**Not chosen.** One shared walk for each owner. Stops that keep coming would each start it again over the same withdrawn offers, and starve that book's reads.
