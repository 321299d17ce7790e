# A transfer's client id ends with its key

**Open.** It needs no fault.

**Found by** following the brokerage guide on real peers.

**How it showed.** A teller key deposited 10,000 EUR under the client id `sepa-4711`, and was then revoked. The same command with the next teller key paid again.

**Cause.** A client id belongs to the owner and the signing key together (O9). So a transfer's id holds for good only against the key that signed it.

**Until it is fixed,** look in the payer's statement before you repeat a transfer with another key.

**Test.** `market` `transfer_ids::a_deposit_pays_once_though_its_key_is_replaced`, which is expected to fail.
