# A broker that is down is heard out

[Entry 1332](1332-hearing-out-the-other-urls.md) gave a slow broker most of the call's timeout to serve what others had denied, but only 5 s to one that was down. So two liars had an account called private while the honest broker restarted.

## Is that within the promise?

Yes. The two liars can be members of different groups, and the broker that restarts can be of a third. The promise is that one honest broker is enough until the timeout. Python's own client had waited that long.

Reading the callers showed a worse case. A look-up by client id passes over an added asset that is private to the key, since a key with no grant there has no order there. So the same two liars made `fetch_open_order` raise `OrderNotFound` for an order that was open.

## What cannot be had

These two look the same to a client: two liars and an honest broker that stays down, and two honest brokers and a third that stays down. A denial is not certified, and nothing shows who is behind a URL. So no wait tells them apart, and the answer can only be "don't know".

| Option | Verdict |
|---|---|
| Wait the whole time at every call | Each read that is truly private would take 24 s for as long as one listed broker is down. A key with no grant in an added asset makes such a read in every `fetch_balance`. |
| Fail as `unavailable` unless all deny it | That same `fetch_balance` would fail whenever a broker is down. |
| Have the group certify a denial | Any stranger could then make a group order and sign something for each question. It is also a change of the protocol. |
| **Wait the whole time once, and mark a denial that some have not given** | Built. |

## The rule

A broker that is down gets the same time as a slow one. Once it has been waited for in vain, it holds up no call for five minutes, or until it connects again.

Unless every URL has denied it, the error is `Unserved::CalledPrivate`. In Python and JavaScript that is still `private`, which in Python is a kind of `Unavailable`, with the reason `unconfirmed` and a message that says so. A caller that would turn it into a "no" passes it on. A read over all assets still leaves such an asset out, since it names what it has left out.

The cost: the first private read beside a dead broker takes 24 s where it took 5. So does the first walk into pruned history, if no more brokers deny that than there are groups.

## Tests

These fail without the change: `test_nor_one_that_is_down_for_seven_seconds` and `test_liars_cannot_hide_an_order_in_a_new_asset_while_the_honest_broker_is_down`.

`test_a_silent_broker_does_not_hold_up_word_that_an_account_is_private` demanded the 5 s, and so the fault. It is now a case of `test_a_broker_that_does_not_answer_is_waited_out_only_once_and_leaves_doubt`, which is what Python's own client was held to.
