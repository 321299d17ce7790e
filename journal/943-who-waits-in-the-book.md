# Who waits in the book

## The problem

An end waits for its fence, its delay, and earlier entries that concern its order. The model looked at every waiter after
every input. A group admits 262,144 ends under way, so that cannot be the real book.

## What we chose

A waiter is *parked* under the one thing that it was last found to need: a time, a fence, or the nearest earlier waiter in its
way. Nothing looks at it until that has happened. Waiters find each other by subject: an order, or an owner. With 60,000 cancels
waiting, an ioc costs two visits, as with none.

## Holes in the design

| Hole | Found by | Rule |
|---|---|---|
| A maker moves both quotes up by more than its spread. The bid's edit has no fence, so it always met the old ask: a post-only one died, and a gtc killed the ask's edit. | Reading | An order waits for earlier ends of its owner's offers in its way. |
| A self-trade needs no fence, so it was a way to cancel ahead of a replacement that held the offer. | Reading | It waits for that holder. |
| Sixteen replacements of one order each held the book, and only one could trade. | Reading | One whose old order is already being ended holds nothing. |
| The model voided every hold on an offer that was reduced, so a newcomer could pass the holders. | Reading | The latest holders lose theirs first. |
| A tipped-off cancel reaches the book before the edit that it saw. The fence let that edit in, but it then waited out its delay as a later entry. The liar won 3 of 3 races at a delay of 50 ms. | The simulator | An end also waits for orders that came before its fence passed. |

## What failed

**The first rule was too wide.** It held back any order, and one that waits holds what it would take. So a plain gtc could take
as of one moment and rest as of another, which only an edit may. That showed in 26 of 18,000 races against the instant exchange.
Now a plain order that would pick waits only for holders, and otherwise ends the own offer at once.

**The last rule has an entry wait for a later one,** which could close a ring through the first rule. Giving a fenced end its place
only when its fence passes is free of rings, but the maker's bid could then not wait for its ask. So an end waits for a later order
only while that waits for no entry. An edit that is queued behind its own last edit can still be passed.

**An end of an order that had yet to be placed had no owner,** so its owner's other orders did not wait for it. The naive exchange
found that, in about one seed in 300.
