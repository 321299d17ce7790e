# One silent broker kept Python from sending an expired key's cancel

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** One of eight brokers was paused. `cancel_order` by a key whose grant had expired raised `Unavailable` after 9 s, with nothing signed. A key with no grant in an added asset waited as long for `cancel_all_orders`, and over 45 s for `fetch_balance`.

**Cause.** Signing needs the group's time. That was read with the balance, and by a public read only once every broker had called the balance private. Any private read waited out `timeout` for a silent broker.

**Fix.** A broker that calls the balance private gets the public read at once. On real peers a cancel and a cancel-all then took 0.1 s, as the command line's cancel already did. And a broker that has been waited out once gets only a last word before `Private`, as it does before the end of history.

**Left.** The first such read still waits out `timeout`, and so does one after every ten timeouts. Believing more denials than there are groups gave `Private` in 2.1 s. But seven liars then outvoted a slow honest broker, and `test_liars_do_not_outvote_a_slow_broker` failed.

**Test.** `test_a_key_that_may_not_read_still_cancels` and `test_it_holds_up_word_that_an_account_is_private_only_once`.
