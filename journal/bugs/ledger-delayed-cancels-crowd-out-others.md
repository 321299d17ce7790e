# One maker's cancels got everyone else's refused

**Found by** an independent test of the ledger (`ledger-delayed-cancels-crowd-out-others`).

**How it showed.** A maker cancelled 25,600 quotes within one delay. 9,216 of those, and another trader's cancel and cancel-all, were refused as `overloaded`. A key with no funds could do the same with cancels of another's offer.

**Cause.** Delayed actions shared the group's room for 16,384 actions that wait for funds or prices. Owner and key were checked only after the delay.

**Fix.** `Rule::OwnDelays`. A delayed action is limited only by its own account's 32,768, and takes none of the shared room. A delay ends within a second, so the rate of commits bounds the whole. A stranger or an ungranted key is refused before it waits. A cancel also no longer looks through all of its owner's waiting actions, unless its order is among them. That had made 10,000 single cancels stall the group, as an independent test of the core found (`core-cancels-scan-waiting-requests`).

**Cost.** A key's request that overtakes its grant is refused, as it always was in a market with no delay.

**Test.** `market` `delays::no_flood_of_delayed_cancels_gets_anything_refused` and the two after it.

**Not chosen.** A limit of 262,144. A stop, and a cancel of an order that waits, look through all of their owner's line, so one account could have stalled its group for seconds.
