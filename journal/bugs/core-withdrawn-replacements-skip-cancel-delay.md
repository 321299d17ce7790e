# A maker skipped the cancel delay with replacements that it withdrew

**Found by** an independent test of the core (`core-withdrawn-replacements-skip-cancel-delay`).

**How it showed.** With a delay of 1,000 ms, a maker sent a replacement every 100 ms and cancelled each after 850 ms. It pulled its offer within 300 ms of deciding to, by letting one run.

**Cause.** A cancel of an order that waits ended it at once, and that left the old offer.

**Fix.** Under `Rule::OwnDelays`, a cancel of a replacement that is in its delay waits too. The replacement runs on time, and the cancel closes the new order a delay after its own admission.

**Cost.** The new order rests until then.

**Test.** `market` `delays::a_cancel_does_not_withdraw_a_replacement_during_its_delay`.

**Open in format 4.** A maker could void a delayed action by making it fail: by revoking its key, by moving its funds, or by stopping the undelayed market that it moves to. With several on their way, it leaves by letting the next one run.
`known_issue_a_maker_can_withdraw_a_delayed_replacement_by_making_it_fail` was expected to fail.

A fix must keep the action from failing, have its failure close the offer, or hold up the next one. Each breaks a promise that matters more:

| Way | What it breaks |
|---|---|
| What was admitted runs, whatever comes after | A revoked key would place orders, and a stop would not end them (O7, O8) |
| A failed replacement closes the old offer | A refusal changes nothing (O10) |
| A failure refuses the offer's other replacements | Nothing, but it stops nothing either: cancels by 16 keys are withdrawn the same way, by revoking each |
| A failure restarts the delay of the owner's other actions | An honest maker's post-only replacements often fail, and its cancels would never run. Restarting only once just makes a cheat start earlier |

**Tried.** The first two were built, and dropped.

- A revocation waited for its key's delayed actions. The replacement then ran, and the revoked key's new order was left in the book. It also left the way round open: a replacement that lacked funds, and was given them from another account just before its delay ended, still pulled the offer at once. That takes no action by the offer's owner, so no wait of its actions can stop it.
- A failed replacement closed the old offer. The audit then failed the history: the order "is refused, but has closed the order that it replaces". Released clients would tell their users that the old order still rests.

Nor would it bind a maker to stay. One that quotes with an expiry of 100 ms, again and again, is out within 100 ms, and expiries are exact. Withdrawing gains only a kept place in the queue.
No fill that has been granted is undone by any of this.

**Fixed in format 5.** A replacement is checked at once, and its old offer then [ends whatever comes after](../245-hold-the-end-not-the-action.md). If the new order may no longer be placed, it completes with nothing resting.
The tests are `delays::nor_does_the_revocation_of_its_key`, `endings::a_replacement_that_cannot_be_funded_is_refused_at_once_and_gives_no_head_start` and a race of `sim --fairness`.
