# A `Network` could not go to a worker, nor a refusal come back

**Found by** two independent tests with process pools.

**How it showed.** `Network` could not be pickled. A refusal could not be unpickled, which ended the pool's thread for results, so a later payment was made and never reported.

**Cause.** The genesis file had become a Rust object. An exception is rebuilt by calling its class with its message, which most of ours do not take.

**Fix.** The genesis is pickled as its text, and the network with the assets and markets that it has learnt. An error is rebuilt without its constructor.

**Test.** `test_every_error_can_come_back_from_a_worker`, and `test_a_network_goes_to_a_worker_and_an_order_comes_back`.
