# Two lying brokers barred a client's orders, or ended its cancel

**Found by** an independent test of the clients (`clients-two-brokers-bar-a-sessions-orders`, `clients-two-brokers-stop-a-python-cancel`).

**How it showed.** One member in each of two groups called every order `overloaded`. A FIX session that had drawn those two had each order rejected, on an idle network.
Two that said `group_unreachable` made Python's `cancel_order` raise `CutOff` at once, beside six honest brokers, and the offer was filled.

**Cause.** Both clients believed any two brokers, though each group may have a liar.

**Fix.** Once in 2 s, the Rust client sends a refused request to a mate of its refuser, in place of the spare. If that gets the answer, the refuser is left, also while others speak of an overload.
Python believes two only after the time that it asked them to wait, in which it tries the rest. Before that it needs the word of all.

**Cost.** That one request may wait for a dial.

**Tried, and left.** Asking a third broker delayed word of a real overload, and added a copy to it.

**Test.** `client` `two_brokers_of_different_groups_that_call_all_orders_overloaded_are_left`, and Python's `test_two_brokers_that_call_a_group_unreachable_keep_no_cancel_from_the_others`.

**A second fix.** While that one request was under way, all others were still refused on the two liars' word: 19 of 20. The test had missed it, since its orders went as one request.
Now no overload is believed until two brokers of one group bear it out, by refusing or by calling the group crowded. Until then each refused request goes to such a mate. That third copy is now rare, since brokers say that a group is crowded long before they refuse anything.
