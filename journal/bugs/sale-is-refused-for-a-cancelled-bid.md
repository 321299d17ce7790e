# A sale was refused for a bid that had been cancelled

**Fixed.** A tester found it with `record9-sale-is-refused-for-a-cancelled-bid`.

**How it showed.** A sender that was cut off cancelled a bid alone. In a quiet market the keeper never noticed the cut. For as long as that lasted, the owner's sales were refused as `self_trade`, and anyone's post-only ask as `would_take`.

**Cause.** The sender checks a pick, but those refusals make none.

**Fix.** Such an ask first waits for a fence, unless one was answered in the last 1.5 s. In a cut that puts the book down, and the ask rests.

**Cost.** In a quiet market those refusals take one round trip more. No fill does.

**The script** took only a bare receipt for "rests". An ask that has waited is answered by a later record, so its port accepts both.

**Test.** `no_ask_is_refused_for_a_bid_that_was_cancelled_in_a_cut_which_its_keeper_has_not_noticed`, in `market`.
