# The audit fails a sound history when a fence lapses behind a Displace

**Fixed.** The case at the end is left.

**Found by** two runs of the outside checker on an overloaded machine.

**How it showed.** As "is ruled Ended(Closed(SelfTrade)), and not Ended(Entry(160))", and as "Displace passes what is due before it".

**Cause.** The audit was wrong, and the book followed [the rule](../946-the-books-exact-rules.md): a `Restore` ends the offer if a `Displace` waits. The sender's `Displace` came too late for its answer to count, in the commit in which the fence lapsed. It began to wait, and the lapse then released the `Restore`. No move shows either step. The audit takes an entry to be waiting from the next input that it sees, such as `Heard`. It saw none, so it put the offer back. A waiting cancel then ended that, or it crossed the ask that had passed it.

**Fix.** A waiter that goes on with its question unanswered shows a lapse, which counts as such an input for a `Displace` whose offer is aside.

It would be wrong to count the newest `Displace` as waiting at every `Restore`. The time wakes waiters *before* a new entry is looked at, so a `Restore` whose delay ends in that commit rightly puts the offer back.

**What is left.** This is an inference. It errs if a fence lapsed earlier, its waiter was held up further until some time, and that time ends just as the `Displace` comes. That was reasoned, and not seen. Only a `Move::Waits` for a `Displace` tells the two apart.

**Tests.** The two `a_displace_comes_as_the_fence_lapses_*`. Each failed with one of those messages.

## In format 8

There is no `Displace`, since [a self-trade now ends the newer order](../1511-a-self-trade-ends-the-newer-order.md). The audit's copy of format 7's book is unchanged, so the reasoned case stays possible in history of that format. The two tests went with the code that made such histories.
