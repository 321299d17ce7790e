# The book's exact rules

The audit's own book was written from this text, and not from the code. It has since been kept in step with both. [1010](1010-a-self-trade-is-a-cancel.md), [1011](1011-an-edit-counts-what-has-traded.md) and [1012](1012-hidden-lots-and-crosses.md) give the reasons for the later rules. D4 to D25 are the rules of [the design](940-one-book-with-one-keeper.md).

Ids are per side. An order has `size`, `picked` (both include `counted`, what its chain had picked), and `held`. Its *free* lots are size − picked − held. It is *on offer* while it has free lots and is not dead, aside or parked. It is *hidden* while it is live and a waiter holds, or a sweep has picked, any of it. A price is *far* if it is over 5% (price / 20, rounded down) worse than the best hidden offer's.

**Released** comes for every entry as it takes effect, and again for each further step of a large order. A nonsense entry gets only Done: another market, a Placing on the wrong side, zero lots or price, or an id that the book has or that a waiting entry will create.

**Dead.** An offer is dead from when the keeper's time reaches its expiry, or a Stop that covers it takes effect (its owner and side, `scope.covers`, and its entry *arrived* before the Stop did). Nothing meets a dead offer. A stopped one never gets a ruling.
An expired one gets Ended(Closed(Expired)) at some later time, unless it is also stopped, or fills in full first. The expiry of an ioc, fok or take is ignored. A Placing with `named` never rests.

**An order's step.** In this order: a gtc or post-only order that has expired gets Closed(Expired). While down, those two Rest and the others get Refused(reason). A post-only order that crosses any offer that it could meet, its owner's too, gets Refused(WouldTake), and Refused(Contended) if its price is far; otherwise it Rests.
A fok gets Refused(Contended) if its owner's foks that met 32 offers or more have met 1,000 at this time.
Otherwise it walks the offers on offer, and other owners' that stay, within its limit (a take: only the named one), by price and rank, until it has its lots. Unless it is a take, it stops at a far offer, or if it would rest at a far price, and gets Refused(Contended) after its picks.
- Another owner's: it picks its free lots. Its owner's: if it may end it (it is signed by the owner, or by the key that signed the offer, which has not been Revoked since the offer's entry arrived), that is set aside. If it may not, the walk stops, and the order gets Closed(SelfTrade) after its picks.
- One step has at most 1,024 picks and 1,024 own offers. If there are more, it goes on at its next Released. No other entry takes effect between, but lots may come back, and a gtc wants its own again.
- A fok that would not get all changes nothing: Refused(TooManyOffers) if one step is not enough or over 256 own offers are in its way, SelfTrade if the walk stopped, else NotEnoughOffered. A take that meets nothing: SelfTrade if the walk stopped, NotEnoughOffered if it could meet the offer (too dear, or too small for a fok), Contended if that is hidden, OfferGone if it is otherwise in the book, else WrongOffer. The keeper refines that last (D5).
- Events: Picked, then for each own offer Aside on that and Passed on the order, then Rests (also if wholly picked) or Ended(Ran) (also with no pick), then Done. Its rank is taken when it Rests. An order whose lots have all settled leaves with no ruling.

**Aside.** Sweeps of other owners can take such an offer. If an arriving order has passed it in a market with a delay, it *stays*: any other owner's arriving order can, and its holds are kept. Otherwise they are cut. A walk looks past at most 1,024 aside offers that it may not meet.
The keeper enters a Restore, which is an end with a fence. The sender enters a Displace, which waits while the offer is aside. If a Displace waits, the Restore ends the offer as Closed(SelfTrade), and otherwise puts it back. A later Displace still ends it.
An End, Reduce or Replace of it waits meanwhile, and its owner's Stop for up to 2 s. A Restore waits up to 2 s for holders that came before its fence passed.

**Ends.** End: Ended(Entry(n)) if the order is in the book and not dead (even if wholly picked). Reduce: as End if `lots <= picked` and `lots < size`; otherwise size = min(size, lots), and Sized{size − counted, counted}; holds past what is left are cut, the latest holder's first.
Replace: the old order, if live and of the same owner, ends first. Nothing is placed, with Refused and no Sized, in this order: NothingToReplace (no such old order, or it was wholly picked), AlreadyFilled (counts_picks and old.picked >= lots), InsufficientFunds (old.picked > most_picked), InDoubt (counts_picks, and a sweep has picks of old, or any are open while down), Expired, WouldTake, Contended, the down reason. Its group may then enter it again as a Place.
Otherwise Sized, and the order's step, with counted = old.picked, or 0 without counts_picks. For stops, the new order arrived when the Replace did.

**Who waits.** Only for *earlier* waiting entries, by arrival in the book:
- End, Reduce and Replace: for their Wait; for any entry that holds, ends, reduces or creates their order; and for a Stop of that order's owner and side.
- Stop (after its Wait) and Revoked: for any entry that places, ends, reduces or holds an order of that owner and side, or is its Stop or Revoked.
- A Place that would pick anything: only for an entry that HOLDS lots of an own offer that its walk would end, and not in a market with a delay.
- A Place or Replace, unless down: for the holders of the best held offer, if its worst pick or its price to rest at is far from that, or if it never rests and would meet nothing else. A take: for those of its offer, if it would pick nothing. A Place waits up to 2 s for LATER holders too, unless they wait for it or a later entry.
- Any other Place, and any Replace: for any entry that holds, ends or reduces an offer of its own owner's that its walk would end. Past 1,024 waiting Places, or while down, a Place does not wait.

**Holders** ([1400](1400-waiting-for-a-holder.md)). Unless down, or it has under 4.5 s to live, a Place or Replace waits for an EARLIER waiter that holds a live offer better than its worst pick or its price to rest at, or any within its limit if it never rests and is short. If that waiter is a Place, an offer at that price counts too, also for a post-only order that would rest. It looks at the best 256 held offers, and holds meanwhile.
Ends that let it in wait for it. From then on it waits only for holders that wait for no entry. When an order's own wait is over, the later Places that hold such offers let go, unless they wait for sweeps. Each has a Waits that holds nothing, and is then due.

**Holds.** A Replace that waits, or a Place that waits for sweeps, holds from its arrival the picks of the one step that it would make then (a fok too, even if short). Any other Place only *wants* them. It holds nothing if it is post-only, has under 4.5 s to live or is a Replace behind its owner's Stop, or the market is down, or it is a Replace that would place nothing, or whose old order an earlier waiting End or Replace names.
A Replace whose old order is still to be created by a waiting entry holds for its full signed size. When its own wait is over, or its old order has filled, it lets go; if it must then wait, it holds anew. One that began to wait while down holds anew once the book is up, no best bid and ask cross, and no parked order's turn is as early as its date. A hold ends with its offer. Held lots are not on offer, so later orders pass them, and may rest across them.

**Order of work,** after every input: a large order's next step; uncrossing, if any order is parked, or unless an edit, a sweep or an order that waits for sweeps is due that arrived before the cross's later order rested (if the first due order is a plain one, only those that wait for sweeps count); waiters whose wait is over, oldest first; new entries.

**Uncrossing** (not while down; each step is a `Move::Uncrosses`; [1200](1200-one-rule-for-crosses.md) has the reasons): an order's *turn* is a time, and then its rank. The time is that at which it rested. If the book was then down it is its date, but no later than that, and for a bid no earlier than the last Released of a bid while up.
If the best bid and ask on offer cross, the one with the later turn is parked. With no cross, the parked order with the earliest turn comes back. If it is then the later of a best bid and ask that cross, it is the taker, in the same step.
If the taker is post-only it gets Closed(WouldTake). If they have one owner, it sets the earlier aside if it may, and else itself gets Closed(SelfTrade). Otherwise it picks at the earlier's price;
consecutive picks of one taker are one Picked, up to 1,024.

## Sweeps (D15)

`Move::Waits`: a Place or Replace begins to wait, or lets go and waits on, and says whether it holds by the rules above. It happens when its own wait is over and it must still wait, and for one that waits for sweeps, whenever any sweep ends. A waiter that has met 16,384 dead offers in its walk holds nothing for a moment, and then has a Waits or a Released.

`Entry::Sweep` is one attempt's legs on one side (`side`, not the ticket's, which is always Sell) of one market. It gets no ruling and no Done. Its **Released** is the moment at which it picks, dies or is refused; no Bound follows. `Move::SweepEnded{ticket, has_settled}` follows for every Entered sweep, also one that failed or still waited.
If it has settled, its picks are spent, and the own offers that it passed end as Closed(SelfTrade), with no Passed, if they are still live. Otherwise its picks come back. The keeper may end one at once that has picked (a debtor's, or one that cedes).

**Picking.** Not while down. Each leg *reaches* the offers that a walk (as above, named ones by price and rank) would pick for the sum of ALL these legs' lots, plus every named offer, and every offer of which a sweep has picked lots (the best 256 of sweeps' shares), that is live, within its limit and another owner's.
It passes own offers that it may end, and its walk stops at one that it may not. An offer gives its free lots, less those that OLDER waiting sweeps want of it (age = (escrowed_at, id)). Legs choose in order, best first, and one gives up lots only for a later leg that has no others (a maximum flow, as today: C4).
With one leg that is simply the best offers. It passed the own offers that rank before a leg's worst pick in that leg's walk. Over 1,024 picks or 256 own offers is TooManyOffers.
If they do not fit, but would with the picks of YOUNGER sweeps, it waits, for up to waits_ms. It holds nothing; it *wants* the shares of that second fit, and works them out anew each time that a sweep ends (no move shows that). One that `is_alone` counts any sweep's picks, and also waits rather than pass better ones.
Otherwise it dies or is refused. One that would pass an own offer waits for the market's delay. Due sweeps run after all other due waiters.

**Orders wait for sweeps.** A Place or Replace that can take waits while a sweep that picked before its arrival, less than awaited_ms ago, has picked a live offer of another owner's that has a better price than the order's worst pick, or any within its limit if the order would be short (a take: only its offer; a fok: only if they would make it whole).
It holds as above, and *wants* those offers. For ends and stops, to want an offer counts as holding it.

**Records.** The group whose offers they are writes Claimed(Reserved) once per offer as the picks come, in a sender possibly BEFORE that fill's Open or with none ever. If it frees them without having granted, it writes PairAborted{fill, with}, also in a fill of two groups, and Aborted only if it had funded or granted too.
On refusing it writes Claimed(Refused) on each named offer, and never Queued. Reply::Swept carries a sell leg's picks, and Reply::Unswept follows unless they settle.

## The fence lets orders in

An end with a fence (End, Reduce, Replace, Stop) also waits for a LATER waiting order or sweep that arrived before that fence passed and holds or wants its offer (a Stop: any of its owner's), unless that order itself waits for another entry.
A sweep's fit does not count if its unnamed legs' worst pick is over 5% (price / 20, rounded down) worse than a live offer that is held, or of which a sweep that it does not count has picked lots. It then waits or dies.

## An edit waits for sweeps that have picked its order

Once nothing else holds it, a Replace waits while any sweep has picks of its old order, until the last of those that it first found lapses (awaited_ms). So does a Reduce, if those picks alone would make it a cancel.
