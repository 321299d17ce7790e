# Lying brokers had Python call kept history pruned

**Fixed.**

**Found by** reading the code, after [a related fix](clients-python-two-liars-outvote-slow-honest-broker.md).

**How it showed.** Three brokers, one of each group, denied history while the honest fourth was down, silent, or said that a keeper was away. The call raised `NotKept`, and a list was cut short as if for good.

**Cause.** Nothing signs a denial, and the word of most brokers was final.

**Fix.** `NotKept` takes every listed broker, or more of them than there are groups. Otherwise it is `HistoryAway`, and a list says that it may have more.

**Cost.** While a broker of a short list is down, a follower whose place has been pruned waits, and does not skip ahead.

**Test.** `test_a_liar_in_each_group_cannot_have_history_called_pruned` in test_brokers.py. Three tests there had expected `NotKept` of just this case, and now expect `HistoryAway` within the same time.

**A bug of this fix.** An independent test stopped one honest broker of four. A paid transfer's repeat was then `OutcomeUnknown`, and `fetch_last_trade` raised. The repeat again goes by the word of most brokers, since the group has certified that it ran.

**The last trade.** For a while `fetch_last_trade` went by that word too, and gave `None`. But a client cannot tell three honest brokers and one that is down from three liars and one that is down, and `None` is false in the second case. So it raises `HistoryAway` in both. That costs an error where the last trade is truly pruned, while a broker of a short list is down. CCXT's ticker does not fail for it. The test is `test_brokers_that_may_all_be_liars_cannot_hide_the_last_trade`.
