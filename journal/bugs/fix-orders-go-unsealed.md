# fix-orders-go-unsealed: one liar jumped every FIX order

**Who found it.** An independent test of the FIX gateway.

**How it showed.** The `jump` liar bought ahead of 24 of 24 FIX orders, and of none from the command line.

**Cause.** The gateway signs its requests itself, to journal them, and sent them with default options. Brokers seal no gtc order.

**Fix.** A request with any order that is not post-only is sealed in the gateway. Cancels are in requests of their own.

**Cost.** Such an order takes a sealed order's time and checks. A maker that wants neither marks its quotes post-only.

**Test.** `a_request_is_sealed_if_it_can_take`. A seal leaves no record, so only the script shows the race.
