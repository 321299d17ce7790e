# Python calls an order not found, and it then trades

**Found by** an independent tester of format 4.

**How it shows.** A broker pauses for 10 s with an order inside it. After `CutOff`, the bot asks another broker with `fetch_order(error.id)`, gets `OrderNotFound`, and signs
anew. The first order then runs too. A bot that meant to buy 10 BTC bought 16, in three runs of three.

**Cause.** `fetch_order` waited for an action that was `Pending`, but took `NotYet` for "no". It also gave up without reading history again after the fate.

**Fix.** It waits while the order may yet be placed, and reads history once more after a fate that cannot change. Past its timeout it says that the order still may be placed.
An error of its own for `NotYet` was the other option, but a program that follows the manual would not know it. The wait is at most the request's 15 s.

**Test.** `test_an_order_that_is_still_on_its_way_is_not_called_not_found`. The tester's bot now buys 10.
