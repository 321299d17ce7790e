# What testers found in the last fixes

Two testers each had half an hour with the fixes that follow `d631d1ef`. **They found ten bugs, each in one of those fixes.** So a fix of the book or a watch should be taken to have a bug until somebody has tried it. Eight are fixed, and those fixes have had no tester.

Three recorded loads with faults, of about 50,000 actions, failed no check on money or on a sweep's priority. Three upgrades from 0.7.0 under load and cuts left no escrow over.

## Leads that are open

The other two are among these.

- **Sweeps are refused for long after a step in latency.** After a step to 400 ms each way, over half were `overloaded` for the whole 25 s, at five requests a second. 0.7.0 refused none. A link's distance grows by only 1 ms a second, so that may last minutes. `finds/book11_far.py 400` shows it.
- **A reduction that has waited in a cut leaves out what it freed meanwhile.** One from 10 lots to 4 said that it had released none. Its size and the balances were right.
- **The last sale's lower fee goes by the free balance.** So a seller who keeps its other funds in escrow, or elsewhere, can avoid about a step of size in fees with each sale. That is by reading.
- **A switch goes by a round trip that one stall can leave too long,** and may then count as short. That is by reading.
- **In the last quarter of a reserve, a batch of cancels is let in whole or not at all.** With twelve orders that had filled and one that was open, the open one stayed, and the call ended in `NeverRan`. `finds/clients11-dire-group-refuses-a-batchs-open-order` shows it. The cause is in `peer`'s `last_room.rs`.
- **Over FIX, a reduction that waits in a cut is reported as another program's,** and is rejected if the fill then settles. `finds/clients11-fix-waiting-reduction-is-called-anothers` shows it. The gateway does not know the step that frees lots meanwhile for its own.
- **A watch of orders can go on listing a fill as in doubt,** after a reduction has waited for it and it has aborted.
- **`edit_order` by the id of a retry that arrived raises `OrderNotFound`,** where a cancel follows that id.
- **The fixes of the last sale's fee and of resumed watches leave four gaps,** which are by reading and are in [their](bugs/last-sale-is-told-a-fee-it-never-paid.md) bugs' files. A proof of an ioc or fok edit of a sale can give its fee as unknown. A resumed watch of orders leaves out an unfilled fok's end if its receipt is no longer kept. A resumed watch of a balance tells of a doubt's end only with the next change. An order that is signed while a switch of over a day awaits its refusal can be refused too.

## Seen in the tests

- **The checker called a sound take a broken limit.** A take that has no claim stands as the offer in its keeper's fill, and the checker compared it with itself. It now compares the other order, and the failed record passes. That has no test, and no second reader.
- **`every_kind_of_action_gets_its_certified_answer` once got `catching_up`** from a member's broker, on a machine with a load of over 100. It is not traced.
