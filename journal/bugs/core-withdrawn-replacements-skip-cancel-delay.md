# A maker skipped the cancel delay with replacements that it withdrew

**Found by** an independent test of the core (`core-withdrawn-replacements-skip-cancel-delay`).

**How it showed.** With a delay of 1,000 ms, a maker sent a replacement every 100 ms and cancelled each after 850 ms. It pulled its offer within 300 ms of deciding to, by letting one run.

**Cause.** A cancel of an order that waits ended it at once, and that left the old offer.

**Fix.** Under `Rule::OwnDelays`, a cancel of a replacement that is in its delay waits too. The replacement runs on time, and the cancel closes the new order a delay after its own admission.

**Cost.** The new order rests until then. A maker can still void a delayed action in ways that cannot wait or cannot be told from honest ones: by revoking its key, by moving its funds, or by stopping the undelayed market that it moves to. That gives no more than a switch which is renewed at the last moment, and switches must not be delayed.

**Test.** `market` `delays::a_cancel_does_not_withdraw_a_replacement_during_its_delay`. `known_issue_a_maker_can_withdraw_a_delayed_replacement_by_making_it_fail` is expected to fail.

**Not chosen.** Closing the old offer even if its replacement is refused. A refusal must change nothing.
