# A short setting of the switch undid a later one

**Found by** an independent test of the ledger's fixes (`ledger-delayed-switch-undoes-later-setting`). Format 3 fails too, under the default delay for cancels.

**How it showed.** One request set the switch for 0 ms and then for 1,500. Both were acknowledged, the switch was left unarmed, and a quote traded after it was due. With 20 ms and 60,000 it fired at once.

**Cause.** A setting shorter than the delay waits. The longer one did not, so the two ran in the wrong order.

**Fix.** The same as for [a grant and its revocation](ledger-waiting-grant-undoes-revocation.md): the later waits for the earlier.

**Cost.** The later setting is answered with the earlier one.

**Test.** `market` `delays::a_setting_of_the_switch_that_waits_does_not_undo_a_later_one_of_its_request`.
