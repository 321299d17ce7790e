# The page keeps one outbox

A tester made the page pay twice in four ways, each through a gap between three records of what was under way ([the bug](bugs/page-pays-twice-in-an-outage.md)). Two earlier fixes of this kind had each added a record.

Now one entry stands for each order or payment, from the press of its button until its end has been seen. It has a client id, the words that the trader saw, and the id of each action that was signed for it. The page's signer refuses any order or payment whose id it cannot first add to an entry.

| Question | Options | Choice |
|---|---|---|
| Where | The client's journal has an action only once it is signed, and a fresh tab in an outage signs nothing for many seconds. `localStorage` has no transactions between tabs, and makes no promise to be on disk. IndexedDB has both. | IndexedDB, with strict durability. These were judged from their specifications, and not timed. |
| When | After the price check, or before it | Before. Else two tabs that both wait for the book go on together, and the second finds the first already answered and seen. |
| Whether its sender still lives | A heartbeat would take a slow tab for a closed one. A Web Lock ends just when its tab does. | A lock for each entry. Every tab queues for it, and the holder alone writes the entry. |
| An entry whose tab has gone | Send it again under its client id, or only find out | Only find out. The trader may have acted elsewhere since. With no signed id, it is certain that nothing was sent. |
| What is asked about | Only entries with the same terms, or all | All whose end may have been missed. People who try again often change the price. |

The client id ties the core's several tries to one entry. It does not stop a trader who answers "Send it too", and two browsers share nothing.

An answer within 3 s of the trader's last press, in a visible tab, counts as seen. That limit only decides whether the page asks.

**A wrong guess.** A resting answer was taken to mean that the order had met the book, and `pending` to mark one that had not. A sender that is alone answers as resting too, so the page has to read the other side ([the bug](bugs/page-calls-a-saved-order-booked.md)).

Release 0.7.0's notices and unfinished actions become entries at the first visit.
