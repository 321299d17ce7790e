# Own offers in a match, and a maker's view of a sweep

## Own offers

A bid across 100 of its owner's older asks kept a book crossed for 21 s after a partition. The home claims for up to 64 offers, but the other group stopped at the first that had to give
way, and its refusal could name only that one. Post-only offers that proved to cross had the same fault.

The other group now goes on to the next leg, and lists those that give way in a message of its own. The existing note could list ids but no cause, and a post-only offer may give way for
either. Sending the crossing bid's owner and price would clear any number at once, but the home would then judge a book that it cannot see. So it is 64 for each round trip, and 2
trips in place of 100.

Going on past a leg showed a case that stopping had hidden: a leg gave way to an own offer that the legs before it had just used up. It now passes over that offer.

## Tallies

A client calls balances whole if their tallies cancel out. The groups of each pair cancelled out between themselves, so the maker of two legs could see one and not the other. A pair's
settlement does not know the other legs, but the certificate before it does. Each group now adds its link in a ring over that maker's groups when the fill is certified.

That alone cancels out while all groups are certified and only one pair has settled. A read that has waited for an older fill can land there. So certifying also adds a share that settling takes off.

Always reading twice would have needed no change to the ledger, but a busy maker's tallies never stand still.
