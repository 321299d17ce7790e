# Python showed a broker the key behind each seal

## Found

By an independent test of the Python client, with the script `python-sealed-order-shows-key`. An independent check of clients' records found it too, with `record-python-seal-shows-key`.

## How it showed

With `seal=True` on a private network, each post of a seal had the trader's key in its `Authorization` header.

## Cause

A broker could not fetch a seal's private answer without a pass, so the client sent one. Two more calls gave the key away: the read of a balance that told the group's time just before signing, and the read of the action's fate, which a broker could provoke by giving no answer.

## Fix

A broker now gets a seal's answer once its group has opened it, so the post needs no pass. A fate is read without one, and a pass is shown for the answer's record only once the fate says that there is one. With `seal=True` the time comes from the group's locks, which are public.

## Cost

One more read when an answer has to be found through its fate. A broker can still link a seal to reads of an account from the same address.

## Test

`test_a_hidden_key_is_in_no_call_before_its_order_has_a_place` and `test_a_private_answer_is_found_through_its_fate` in `clients/python/tests/test_founded.py`.
