# Replacements, client ids and whole answers

## A replacement's size

Offer 1, let 0.4 fill, replace it with 1, and 1.4 was sold. As in FIX, the size is now the total. Two questions had no obvious answer.

**Size that a fill holds** may or may not come back. Waiting for it would be exact, but then either the old quote stays up while the
trader wants it gone, or it is closed and the new one may yet be refused. Holding that part back in the new order and handing it over later needs a link between two
offers and escrow twice. It simply counts as filled. If the fill aborts, the new order is smaller than it could be, and the answer says by how much.

**A chain.** If only the last order's fills count, a bot that moves "its order of 1" twice sells too much again. So the count is carried
along. A bot that wants to top its quote up would then dwindle to nothing, so it can ask for the full size.

## Where an answer says more

Old records must decode as they did, so `Completed` could not gain a field. A second form of it would have doubled every reader. Instead its list of
fills may end with an `Effects` record. Brokers already attach what that list cites, clients already fetch what is missing, and a
broker cannot drop it unnoticed. A replacement of an untouched order, which is nearly all of them, still has only its receipt.

An own offer is cancelled in the other group, which now tells the home in a note ahead of its grant. A fok used to cancel it at the grant, and
could be refused afterwards. It now only reserves it, as sweeps did.

The simulator found a case that I had missed, on seed 21. A take of one's own offer cancels that offer. A broker then had proof that the offer was gone and had
given the take nothing, and answered "refused" for an action that had changed something. The list of gone offers now counts such a take as one that was granted. Reading
that code again showed the same fault for client ids: a retry could be refused early because its own first copy had taken the offer. An action with a client id is now always ordered.

A replacement that arrived before its order used to be refused and also bar that order. Letting it run in the order's place looked
kinder, until a chain of three: the third bars the second, and the first stays in the book beside it. It is now refused, and bars nothing.

## Client ids

An action's id includes its admit-by time, which is what lets the ledger forget it. So a chosen id is a separate name, with a table of
its own that only named actions touch. I first had a refused action keep its name, so that a refusal would be final for every copy. Venues
free it, and a refusal should change nothing, so it is freed. A held copy can then still run, but only one ever does.

An id used again beside a fresh action used to get a second `Admitted` record with another limit. The request is signed as a
whole and cannot be cut, so such a record now lists the positions that were skipped.
