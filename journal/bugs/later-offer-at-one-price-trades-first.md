# The later of two offers at one price traded first

**Fixed.** A tester found it on real peers, with `record7-later-offer-at-one-price-trades-first`. It needs no fault, and showed 1,444 times in 18 random runs.

**How it showed.** An edit held the first offer in a queue, so an ioc took the second. The edit then placed nothing. A trader with a second key could jump any queue so.

**Cause.** An order waited only for held or picked lots at a strictly better price. That spared the taker, and not the maker.

**Fix.** [The line](../1510-one-line-for-each-book.md), which also has the cost. An order passes nothing, even at its own price. [Sweeps are a case of their own](sweep-passes-an-older-offer-at-its-price.md).

**Test.** `an_edit_that_places_nothing_costs_no_maker_its_turn` in `market`.
