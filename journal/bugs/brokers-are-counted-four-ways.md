# One honest broker was not enough

**Fixed.**

**Found by** a tester, with `clients7-liars-outvote-an-honest-broker` and three scripts that begin `clients7-one-broker-down`.

**How it showed.** With one of three URLs down, recent trades and proofs timed out, and some started orders took 2 s. Three URLs that said `overloaded` kept every order from a fourth.

**Cause.** Each place counted URLs in its own way. A denial of history needed three, so two live brokers could never give one. More URLs than there are groups passed for an honest word, though one firm may have any number. A job remembered 8 brokers of 16, a search asked 4, and two could refuse an order room.

**Fix.** [One rule](../1566-one-rule-for-brokers-by-url.md): no number of URLs speaks for another. Each is asked, and what only some have said is told as unconfirmed. A started order takes its receipt from its answer, if that comes before a search ends.

**Cost.** In an overload, about one order a second goes to every URL. A read that ends in pruned history waits once in five minutes for a URL that is silent.

**Tests.** Python's `test_liars_do_not_keep_an_order_from_an_honest_broker`, `test_a_proof_is_made`, `test_a_started_orders_answer_waits_for_no_search`, and a new case of `test_liars_do_not_outvote_a_slow_broker`. Two cases of `test_history_is_called_pruned_only_on_an_honest_brokers_word` expected a timeout, and now expect `HistoryAway`.
