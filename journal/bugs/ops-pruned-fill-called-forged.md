# Python takes honest brokers for forgers when the other group has pruned a fill

**Found by** an independent test of the operator's tools (`ops-pruned-fill-called-forged`).

**How it showed.** `fetch_fill` for a sale whose other group had pruned its side logged every broker as `Forged`, and raised `Unavailable` at its timeout in place of `NotKept`.

**Cause.** `/v1/records` gives a record with as much of its proof as is kept. The client took an incomplete certificate for a forged one.

**Fix.** If some of the proof is left out, it asks that broker for `/v1/fills`, which gives the whole certificate or says why it cannot. Denials are then counted as for any other history.

**Cost.** One more call, only where the proof was incomplete.

**Test.** `test_pruned.py` `test_a_fill_whose_other_group_lacks_its_history_is_not_called_forged`.
