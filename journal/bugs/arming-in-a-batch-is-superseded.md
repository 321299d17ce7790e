# An arming in a batch stayed refused after another program's setting

**Found by** an independent tester's reading of the code, and then shown on real peers with Python.

**How it showed.** Another program set the switch. A batch of a quote and an arming then placed the quote, and the arming was refused as `superseded`. The quote rested without the switch that was asked for.

**Cause.** Python signed a request again only as a whole. Rust did so in `act`, and not in `send`.

**Fix.** Python signs a request's last setting of the switch again by itself, if that is an arming. Rust's `send` does so for each arming, whether or not its answer is awaited. Both keep its sequence number, so it cannot undo a later setting of the same client.

**Test.** `client` `repeats::an_arming_in_a_batch_is_signed_again_and_a_disarming_is_not`; Python `test_last_resorts.py`.
